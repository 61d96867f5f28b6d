package tls

import (
	"sync/atomic"
	"time"
)

const (
	vouchEvery = 300 * time.Millisecond
	// vouchFor is the longest wait behind one hole. A longer one may never end, as on a path that has narrowed.
	vouchFor = 6 * time.Second
)

// A voucher tells the client that TCP is making round trips. Its pings and their
// pongs can wait behind holes for longer than it takes to give a carrier up. It says
// nothing with no sign of a hole or a queue, or while a proxy may be what answers.
type voucher struct {
	worked func(ago time.Duration) // nil at a relay, and behind a proxy
	readAt atomic.Int64            // by clock, of the last bundle
	route  route

	// These are the writer's.
	seen                    reading
	seenAt, ackedAt, heldTo time.Duration
}

// vouch takes the governor's latest reading.
func (v *voucher) vouch(at time.Duration, r reading) {
	if v.worked == nil || at-v.seenAt < vouchEvery {
		return
	}
	if r.acked != v.seen.acked {
		v.ackedAt = at
	}
	if r.lost != v.seen.lost || r.early != v.seen.early || r.rtt > 2*r.minRTT+slowQueue {
		v.heldTo = at + vouchFor
	}
	moving := at-min(v.ackedAt, time.Duration(v.readAt.Load())) < vouchFor
	if moving && at < v.heldTo && v.seenAt > 0 && r.delivered > v.seen.delivered && r.arrived > v.seen.arrived && v.route.whole(r.minRTT) {
		v.worked(clock() - v.seenAt + r.rtt)
	}
	v.seen, v.seenAt = r, at
}
