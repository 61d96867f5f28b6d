package rate

import "time"

// A radio link fades for a second or two, and what was on its way then becomes a long queue.
// Every path is late at once. Copies, retries and receipts cannot pass that queue, and only lengthen
// it for the next short flight. The controller decides when that is so, and the session then sends few of them.
// See journal/a-late-link.md and journal/light-loads-and-late-links.md.

const (
	// lateQueue is several times what the controller keeps by choice.
	lateQueue = 120 * time.Millisecond
	// Beside a neighbour the queue is always long. Our own copies matter to it only below tightRate.
	tightRate = 250e3
	// A round trip lags once it is this much longer than usual.
	lag = 300 * time.Millisecond
)

// SetPaths says how many paths use the link. A lone path's delay may be its own, and says nothing of the link.
func (c *Controller) SetPaths(n int) {
	c.fades.shared = n > 1
	c.fades.underWay = c.fades.underWay && c.fades.shared
}

// Lags reports whether news of a packet sent now would most likely be slow, for a queue in either direction.
func (c *Controller) Lags(now time.Duration) bool {
	return c.flight.stalled(now) || c.last.delay > lag || c.rtt > c.flight.usualTrip+lag
}

// Late reports whether a packet sent now would most likely wait in a long queue, whichever path it took.
func (c *Controller) Late(now time.Duration) bool {
	switch f := &c.flight; {
	case !c.fades.shared:
		return false
	case f.stalled(now):
		return c.stopped(now)
	case c.competition.on && c.Rate() >= tightRate:
		return false
	default:
		return f.asked > f.through && c.last.delay > lateQueue+c.jitter.mean
	}
}

// stopped reports that receipts have stalled, and that it may be our own packets which are held up.
// If late receipts still come and tell of no queue, the fade is on their way only.
func (c *Controller) stopped(now time.Duration) bool {
	passing := now < c.flight.readAt+stallLag && c.last.delay < lateQueue+c.jitter.mean
	if passing && c.fades.shared {
		return false
	}
	return c.flight.stalled(now)
}
