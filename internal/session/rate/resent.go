package rate

import "time"

// Resent accounts for bytes that a relay has sent on its own, such as the resends of its TCP.
func (c *Controller) Resent(now time.Duration, size int) {
	c.pacer.Spend(now, size, max(c.rate, c.capacity.rate))
	c.pacer.Forgive(now, maxDebt)
	c.flight.sent(now, size, false, c.last.delay)
}
