package rate

import "time"

// A rate that was learned before a brake may be a hundred times what passes now.
// Going straight back to it would refill a throttle's queue before the first
// receipt came. So for a while the sender may send only what receipts earn it.

const (
	// firstCredit takes the slowest throttle a second.
	firstCredit = 6 * packet
	// A byte that arrives earns easeGain more, which is twice as many a round trip at 30% loss.
	easeGain = 3
	// It earns clearGain if it met no queue at all. Behind a throttle, one full packet makes one.
	clearGain = 12
	// easeFor bounds it where a neighbour or a longer route keeps the delay up.
	easeFor = 10 * time.Second
)

type ease struct {
	from, to time.Duration
	credit   int           // bytes
	earned   int           // of those, with no queue in sight
	queue    time.Duration // that the latest packet met
}

// earn takes each packet that is receipted.
func (c *Controller) earn(now time.Duration, s Stamp, size int) {
	e := &c.ease
	if now >= e.to || s.At < e.from {
		return
	}
	held := c.held(now)
	switch {
	case e.queue > LongQueue/2:
		e.credit += size
	case size < packet/4:
		e.credit += 2 * size // any throttle passes probes and receipts
	case e.queue > c.Tolerance():
		e.credit, e.earned = e.credit+easeGain*size, e.earned+easeGain*size
	default:
		e.credit, e.earned = e.credit+clearGain*size, e.earned+clearGain*size
	}
	if e.earned > c.Bytes(c.round) {
		e.to = now
	}
	if held && !c.held(now) {
		c.pacer, c.sleepTo = Pacer{}, now
	}
}

// held reports whether the sender crawls, whatever its rate.
func (c *Controller) held(now time.Duration) bool {
	return c.Braking() || now < c.ease.to && c.ease.credit <= 0 && !c.competition.on
}

// Pace returns the rate at which the sender may go just now.
func (c *Controller) Pace(now time.Duration) float64 {
	if c.held(now) {
		return min(c.rate, brakeRate)
	}
	return c.rate
}
