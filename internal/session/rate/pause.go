package rate

import (
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/pacing"
)

const (
	// A delay is tested once the rate has fallen below testedShare of the link's, and then every pauseRounds.
	testedShare, pauseRounds = 0.95, 3
	// A pause would shorten a queue by leastFall, and by fallNoises times the noise.
	leastFall, fallNoises = 4 * time.Millisecond, 4
	// So many readings on each side of it are compared.
	pauseReadings = 2
	// A route delivers at least steadyYield of the usual, and its delay moves by under steadyStretch of the time.
	steadyYield, steadyStretch = 0.9, 0.03
)

// A pause tests whether a short delay is a queue at all. A queue, whoever's it is, shrinks
// by the bytes that we hold back, since nobody can react within a round trip. A route's delay
// does not. So a route that wanders is followed before the sender has yielded much to it.
type pause struct {
	fall   time.Duration // that a queue would show, or zero between tests
	total  uint64        // bytes sent before it
	after  int           // readings since
	nextAt time.Duration
	delays [2 * pauseReadings]time.Duration // the latest
}

// testDelay takes each reading outside a competition.
func (c *Controller) testDelay(now time.Duration, r reading) {
	p := &c.pause
	p.delays[copy(p.delays[:], p.delays[1:])] = r.delay
	if p.fall == 0 {
		c.pauseIfDue(now, r)
	} else if r.Total > p.total {
		p.after++
		if p.after == pauseReadings {
			c.judgePause()
		}
	}
}

// pauseIfDue pauses for a delay that has lasted a round, if a short pause would show through the noise.
func (c *Controller) pauseIfDue(now time.Duration, r reading) {
	p, whole := &c.pause, c.link.rate(0)
	fall := leastFall + fallNoises*c.noise + c.Time(packet)
	if r.queue < fall || !r.Full {
		p.nextAt = max(p.nextAt, now+c.round)
	}
	if now < p.nextAt || c.capacity.rate >= testedShare*whole || c.link.uneven() {
		return
	}
	if length := scale(fall, whole/c.capacity.rate) + pacing.Slack; length < c.round/4 {
		c.sleepTo = max(c.sleepTo, now+c.pacer.Debt(now)+length)
		c.heldTo = c.sleepTo + pacing.Slack
		p.fall, p.total, p.after, p.nextAt = fall, c.flight.total, 0, now+pauseRounds*c.round
	}
}

// judgePause takes a delay that has not moved for the route's, and takes back what was yielded to it.
func (c *Controller) judgePause() {
	p, k := &c.pause, &c.capacity
	before, after := slices.Min(p.delays[:pauseReadings]), slices.Min(p.delays[pauseReadings:])
	// A queue that overflows or grows fast would make up for the pause.
	steady := c.yield() > steadyYield && math.Abs(k.stretch) < steadyStretch
	if steady && (before-after).Abs() < p.fall/4 && min(before, after) > p.fall*3/4 {
		k.rate = max(k.rate, min(testedShare*c.link.rate(0), max(k.usual, c.standing.before)))
		k.calm, c.rerouted = calmRounds, true
	}
	p.fall = 0
}
