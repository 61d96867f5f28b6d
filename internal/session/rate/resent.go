package rate

import "time"

// floodLasts is about how long relays go on resending what a flood has lost.
const floodLasts = 2 * time.Second

// mostOwed is under maxDebt. A packet that may pass all that the pacer remembers is not paced at all.
const mostOwed = maxDebt * 4 / 5

// Resent accounts for bytes that a relay has sent on its own, such as the resends of its TCP.
func (c *Controller) Resent(now time.Duration, size int) {
	c.policer.resends = true
	debt := c.pacer.Debt(now)
	c.pacer.Spend(now, size, max(c.rate, c.capacity.rate))
	c.policer.owed = min(c.policer.owed, debt) + c.pacer.Debt(now) - debt
	c.pacer.Forgive(now, maxDebt)
	c.flight.sent(now, size, false, c.last.delay)
}

// Unpaced returns the stamp of a packet that is not charged. Its arrival still shows that the link holds none of those before it.
func (c *Controller) Unpaced(now time.Duration) Stamp { return Stamp{At: now, Total: c.flight.total} }

// Owed returns how much of the pacer's debt is for such bytes. A short flight gains nothing by waiting
// for that, since they have already left: a policer has dropped them, or a queue holds it up as long.
func (c *Controller) Owed(now time.Duration) time.Duration {
	c.policer.owed = min(c.policer.owed, c.pacer.Debt(now))
	return min(c.policer.owed, mostOwed)
}

// Misled starts afresh, since a relay's reports were false. Any flood that they caused
// may last a little longer, so losses do not count meanwhile.
func (c *Controller) Misled(now, rtt time.Duration) {
	c.capacity.rate = minRate
	c.Forget(now, rtt)
	c.policer.floodTo, c.loss = now+floodLasts, Loss{}
}
