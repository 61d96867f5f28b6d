package rate

import "time"

// A throttle's queue fills in an instant, and the news of it may then wait in a
// second queue on its way back. Meanwhile the window is no help, since packets
// that time out leave it. So a sender whose receipts suddenly fall far behind
// slows to a crawl until they catch up.

const (
	// brakeLag is how much later than usual receipts may be.
	brakeLag = 500 * time.Millisecond
	// brakeBytes are too many to have all been lost by chance.
	brakeBytes = 8 * packet
	brakeRate  = 2 * packet // bytes a second
	// The usual round trip rises by a second in this many. A delay that
	// outlasts the brake is a neighbour's queue, or a longer route.
	usualRise = 5
)

type brake struct {
	on bool

	through   Stamp         // the latest packet known to have arrived
	throughAt time.Duration // when that became known
	usual     time.Duration // round trip

	askedAt time.Duration
	since   time.Duration // asking has had no long pause since then
}

// caughtUp takes each packet that is receipted.
func (c *Controller) caughtUp(now time.Duration, s Stamp) {
	b := &c.brake
	if s.total <= b.through.total {
		return
	}
	usual := now - s.At
	if b.through.total > 0 {
		usual = min(usual, b.usual+min(now-b.throughAt, time.Second)/usualRise)
	}
	b.through, b.throughAt, b.usual = s, now, usual
	if b.on && !b.behind(now) {
		c.release(now, firstCredit)
	}
}

// asked takes each packet that needs a receipt.
func (c *Controller) asked(now time.Duration) {
	b := &c.brake
	if now-b.askedAt > brakeLag && !b.on {
		b.since = now
	}
	b.askedAt = now
	if b.through.total > 0 && c.total-b.through.total > brakeBytes && b.behind(now) {
		b.on = true
	} else if b.on {
		c.release(now, firstCredit)
	}
}

func (b *brake) behind(now time.Duration) bool {
	return now-max(b.through.At, b.since) > b.usual+brakeLag
}

// Joined takes the round trip of a new path's handshake. If that was prompt, and
// nothing has been receipted for long, the old paths are dead and not behind a
// queue. The new one then gets its first credit without waiting for a receipt.
func (c *Controller) Joined(now, rtt time.Duration) {
	b := &c.brake
	if b.through.total == 0 || now-b.throughAt < brakeLag || rtt > b.usual+brakeLag/2 {
		return
	}
	if b.since = now; b.on {
		c.release(now, 2*firstCredit)
	}
}

func (c *Controller) release(now time.Duration, credit int) {
	c.brake.on, c.pacer, c.sleepTo = false, Pacer{}, now
	c.ease = ease{from: now, to: now + easeFor, credit: credit}
}

// Braking reports whether receipts are so far behind that the sender crawls.
func (c *Controller) Braking() bool { return c.brake.on && !c.competition.on }
