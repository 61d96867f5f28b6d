package rate

import (
	"cmp"
	"time"
)

const (
	firstLimit, leastLimit = 8 * packet, 2 * packet
	// A link that has lately shown so many bytes a second is not what holds firstLimit
	// up. Resends are, and TCP needs a few packets in flight to make them promptly.
	quickLink, quickFor = 20e3, 10 * time.Second
	// A carrier drops what has waited too long, whoever sent it and however urgent. For
	// a while after that, a path holds only this share of what it did, unless it has sped up.
	droppedShare, droppedFor = 0.5, 30 * time.Second
	// With less in flight the wait was for resends, which a lower limit would only slow.
	leastCeiling = 96 * packet
	// A packet that is missed sooner was lost on a trunk, or only overtaken.
	staleDrop = time.Second
)

// Limit is how many bytes a path that keeps their order may hold, so that whatever
// follows them still arrives in time. Nothing can be taken back from such a path,
// so only what it has done raises the limit. The zero value is ready to use.
type Limit struct {
	bytes     int
	delivered uint64
	dropped   bool // since the last receipt
	ceiling   int  // until droppedFor after cutAt
	cutAt     time.Duration
	quickTo   time.Duration
	everQuick bool
	leftAt    time.Duration // when the packet left that was delivered last
}

// Bytes returns the limit.
func (l *Limit) Bytes() int { return cmp.Or(l.bytes, firstLimit) }

// EverQuick reports whether the link has shown that it is not slow, over more bytes than one burst of receipts explains.
func (l *Limit) EverQuick() bool { return l.everQuick }

// Follow lowers a new path's limit to that of another, which may share its link.
func (l *Limit) Follow(other *Limit) { l.bytes = min(l.Bytes(), other.Bytes()) }

// Sent returns the stamp of a packet that leaves now. empty says that the path holds no other.
func (l *Limit) Sent(now time.Duration, empty bool) Stamp {
	if empty {
		l.leftAt = now
	}
	return Stamp{At: now, Total: l.delivered, spread: float32((now - l.leftAt).Seconds())}
}

// Ahead returns the bytes that were delivered before a packet that is now receipted, since it left, and how long they took.
func (l *Limit) Ahead(now time.Duration, sent Stamp) (bytes int, took time.Duration) {
	// What waited behind a hole comes all at once, and is no sign of speed.
	spread := time.Duration(float64(sent.spread) * float64(time.Second))
	return int(l.delivered - sent.Total), max(now-sent.At, spread, time.Millisecond)
}

// Delivered takes a packet's receipt. All that was delivered since it left was
// ahead of it, which tells how much can be for a packet to take no longer than budget.
// window is the path's other bound.
func (l *Limit) Delivered(now time.Duration, sent Stamp, size, window int, budget time.Duration) {
	l.delivered, l.leftAt = l.delivered+uint64(size), max(l.leftAt, sent.At)
	ahead, took := int(l.delivered-sent.Total), max(now-sent.At, time.Millisecond)
	// What waited behind a hole comes all at once, and is no sign of speed.
	seconds := max(took.Seconds(), float64(sent.spread))
	fits := int(min(float64(ahead)*budget.Seconds()/seconds, maxWindow))
	if l.ceiling > 0 && now < l.cutAt+droppedFor {
		fits = min(fits, max(l.ceiling, int(droppedShare*float64(fits))))
	}
	if ahead >= 2*packet && float64(ahead) > quickLink*seconds {
		l.quickTo, l.everQuick = now+quickFor, l.everQuick || ahead >= 2*firstLimit
	}
	if now < l.quickTo {
		fits = max(fits, firstLimit)
	}
	switch {
	case took <= budget && seconds > budget.Seconds():
		// It was quick only because it left as a stall was ending.
	case took <= budget:
		l.bytes = max(l.Bytes(), fits)
	case l.dropped || ahead > min(l.Bytes(), window)/2: // with less ahead, it waited for something else
		l.bytes = max(min(l.Bytes(), fits), leastLimit)
	}
	l.dropped = false
}

// Dropped notes that the carrier had no room for a packet. Little is then
// delivered ahead of the next, however much was sent.
func (l *Limit) Dropped(now time.Duration, sent Stamp) {
	l.dropped = true
	if sent.At >= l.cutAt && now-sent.At > staleDrop {
		l.ceiling, l.cutAt = max(int(droppedShare*float64(l.Bytes())), leastCeiling), now
		l.bytes = min(l.Bytes(), l.ceiling)
	}
}
