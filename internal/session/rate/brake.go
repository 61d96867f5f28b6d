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
		b.on, c.pacer, c.sleepTo = false, Pacer{}, now
		c.ease = ease{from: now, to: now + easeFor, credit: firstCredit}
	}
}

// asked takes each packet that needs a receipt, and the bytes sent before it.
func (b *brake) asked(now time.Duration, total uint64) {
	if now-b.askedAt > brakeLag && !b.on {
		b.since = now
	}
	b.askedAt = now
	b.on = b.through.total > 0 && total-b.through.total > brakeBytes && b.behind(now)
}

func (b *brake) behind(now time.Duration) bool {
	return now-max(b.through.At, b.since) > b.usual+brakeLag
}

// Braking reports whether receipts are so far behind that the sender crawls.
func (c *Controller) Braking() bool { return c.brake.on && !c.competition.on }
