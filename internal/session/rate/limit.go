package rate

import (
	"cmp"
	"time"
)

const firstLimit, leastLimit = 12 * packet, 2 * packet

// Limit is how many bytes a path that keeps their order may hold, so that whatever
// follows them still arrives in time. Nothing can be taken back from such a path,
// so only what it has done raises the limit. The zero value is ready to use.
type Limit struct {
	bytes     int
	delivered uint64
}

// Bytes returns the limit.
func (l *Limit) Bytes() int { return cmp.Or(l.bytes, firstLimit) }

// Sent returns the stamp of a packet that leaves now.
func (l *Limit) Sent(now time.Duration) Stamp { return Stamp{At: now, total: l.delivered} }

// Delivered takes a packet's receipt. All that was delivered since it left was
// ahead of it, which tells how much can be for a packet to take no longer than budget.
func (l *Limit) Delivered(now time.Duration, sent Stamp, size int, budget time.Duration) {
	l.delivered += uint64(size)
	ahead, took := int(l.delivered-sent.total), max(now-sent.At, time.Millisecond)
	fits := int(min(float64(ahead)*budget.Seconds()/took.Seconds(), maxWindow))
	switch {
	case took <= budget:
		l.bytes = max(l.Bytes(), fits)
	case ahead > l.Bytes()/2: // with less ahead, it waited for something else
		l.bytes = max(min(l.Bytes(), fits), leastLimit)
	}
}
