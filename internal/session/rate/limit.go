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
)

// Limit is how many bytes a path that keeps their order may hold, so that whatever
// follows them still arrives in time. Nothing can be taken back from such a path,
// so only what it has done raises the limit. The zero value is ready to use.
type Limit struct {
	bytes     int
	delivered uint64
	dropped   bool // since the last receipt
	quickTo   time.Duration
	leftAt    time.Duration // when the packet left that was delivered last
}

// Bytes returns the limit.
func (l *Limit) Bytes() int { return cmp.Or(l.bytes, firstLimit) }

// Follow lowers a new path's limit to that of another, which may share its link.
func (l *Limit) Follow(other *Limit) { l.bytes = min(l.Bytes(), other.Bytes()) }

// Sent returns the stamp of a packet that leaves now. empty says that the path holds no other.
func (l *Limit) Sent(now time.Duration, empty bool) Stamp {
	if empty {
		l.leftAt = now
	}
	return Stamp{At: now, total: l.delivered, spread: float32((now - l.leftAt).Seconds())}
}

// Delivered takes a packet's receipt. All that was delivered since it left was
// ahead of it, which tells how much can be for a packet to take no longer than budget.
// window is the path's other bound.
func (l *Limit) Delivered(now time.Duration, sent Stamp, size, window int, budget time.Duration) {
	l.delivered, l.leftAt = l.delivered+uint64(size), max(l.leftAt, sent.At)
	ahead, took := int(l.delivered-sent.total), max(now-sent.At, time.Millisecond)
	// What waited behind a hole comes all at once, and is no sign of speed.
	seconds := max(took.Seconds(), float64(sent.spread))
	fits := int(min(float64(ahead)*budget.Seconds()/seconds, maxWindow))
	if ahead >= 2*packet && float64(ahead) > quickLink*seconds {
		l.quickTo = now + quickFor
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
func (l *Limit) Dropped() { l.dropped = true }
