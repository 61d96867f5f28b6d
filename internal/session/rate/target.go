package rate

import (
	"math"
	"time"

	"larchway.example/larchway/internal/base/pacing"
)

const (
	// steadyTarget is the queue kept on a steady link of the reference rate. maxTarget trades
	// a varying link's download against its call; see journal/a-window-clocked-by-receipts.md.
	steadyTarget, maxTarget = 2200 * time.Microsecond, 28 * time.Millisecond
	// Between them, the target is overshootGain times the mean overshoot beyond steadyOvershoot.
	overshootGain, steadyOvershoot, overshootMemory = 3, time.Millisecond, 4 * time.Second
	// Jitter that passes for a queue costs many rounds, so a route beyond longRoute keeps a margin.
	longRoute = 200 * time.Millisecond
	// Short flights and calls slow down only behind a queue of urgentQueue.
	urgentQueue = 40 * time.Millisecond
	// The queue is emptied this often, so that it never passes for the route's own delay.
	drainEvery = 3 * time.Second
)

// target is how long a queue the sender keeps. A steady link needs next to none.
// One that varies needs enough to have bytes at hand when it speeds up, and how far the
// queue overshoots when it slows down is a measure of that.
type target struct {
	overshoot time.Duration

	emptyAt            time.Duration // when the link was last idle, or a drain began
	drainFrom, drainTo time.Duration
}

func (t *target) draining(now time.Duration) bool { return now >= t.drainFrom && now < t.drainTo }

// leastTarget is higher for slower sessions, so where two share a link the faster yields.
func (c *Controller) leastTarget() time.Duration {
	margin := min(max(c.round-longRoute, 0)/20, maxTarget)
	return c.jitterAllowance() + margin + scale(steadyTarget, min(max(math.Sqrt(referenceRate/c.Rate()), 0.4), 5))
}

func (c *Controller) queueTarget() time.Duration {
	least := c.leastTarget()
	return max(min(least+overshootGain*(c.target.overshoot-steadyOvershoot), maxTarget), least)
}

// emptyQueue returns the queue that is as good as none.
func (c *Controller) emptyQueue() time.Duration { return (c.jitterAllowance() + c.leastTarget()) / 2 }

// Tolerance returns the longest queue that is no surprise.
func (c *Controller) Tolerance() time.Duration { return c.queueTarget() + c.leastTarget()*3/2 }

// adjustTarget takes a reading, while any queue is our own.
func (c *Controller) adjustTarget(now time.Duration, r reading) {
	t, target := &c.target, c.queueTarget()
	if r.Full {
		over := min(max(r.queue-target-c.noise-c.Time(packet), 0), 2*target)
		// Sessions that share a link would otherwise drive each other's targets up.
		over = scale(over, min(1.3*c.share(now), 1))
		t.overshoot += scale(over-t.overshoot, min(r.At-c.last.At, longestGap).Seconds()/overshootMemory.Seconds())
	}
	c.measureJitter(r)
	if !r.Full || c.capacity.calm > 1 && t.overshoot > steadyOvershoot {
		t.emptyAt = now
	} else if now > t.emptyAt+drainEvery {
		t.emptyAt, t.drainFrom, t.drainTo = now, now, now+2*c.steerTime()+2*c.flight.gap
	}
}

// steerTime returns the time in which the queue is brought to its target.
func (c *Controller) steerTime() time.Duration { return max(c.round/2, 2*c.queueTarget()) }

// hurriedRate returns the rate for short flights. Bulk may have yielded nearly all of the link to others, and they need not.
func (c *Controller) hurriedRate() float64 {
	if d := &c.link; !c.competition.on && d.even() && c.flight.readAt < d.at+LongQueue+c.rtt {
		return max(c.Rate(), fairShare/2*d.rate(0))
	}
	return c.Rate()
}

// steer sets the pacing rates after a reading.
func (c *Controller) steer(now time.Duration, r reading) {
	c.rate, c.urgentRate = c.capacity.rate, c.hurriedRate()
	if c.competition.on {
		return
	}
	// The queue has moved on since that packet met it.
	added := pacing.Transmit(float64(c.flight.total-r.Total), c.rate) - c.pacer.Debt(now)
	queue, target := max(r.delay-c.Time(packet)+added-(now-r.At), 0), c.queueTarget()
	if c.target.draining(now) {
		target = -c.leastTarget()/2 - c.Time(2*packet)
	}
	c.rate = c.policer.cap(c.rate * max(1+(target-queue).Seconds()/c.steerTime().Seconds(), 0.25))
	c.urgentRate *= min(max(1+(urgentQueue-queue).Seconds()/(c.round+LongQueue).Seconds(), 0.3), 1)
	if !c.capacity.settled {
		// Most links are far faster than the start.
		c.urgentRate = max(c.urgentRate, 2*min(startRate(c.flight.usualTrip), c.capacity.rate))
	}
}
