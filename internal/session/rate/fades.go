package rate

import (
	"math"
	"time"
)

// A fade ends as suddenly as it began, so the capacity that was measured in it is soon wrong.
// The controller therefore remembers the link's lasting rate too. Short flights keep a share of that,
// and the capacity returns to it.

const (
	// A fade begins with a lateQueue, and ends when that is under fadeEndQueue.
	fadeEndQueue = 30 * time.Millisecond
	// A rate that stays under fadeShare of the lasting one for longestFade is a throttle, or a new link.
	fadeShare, longestFade = 1.0 / 3, 2 * time.Second

	// The lasting rate follows a busy sender's capacity up within riseMemory, and down within
	// fallMemory, or within throttleMemory after the longest fade.
	riseMemory, fallMemory, throttleMemory = 2 * time.Second, 8 * time.Second, 500 * time.Millisecond
	// It also follows over as many bytes as the link passes in lastingSpan, which is all that moves it under a light load.
	lastingSpan = 1500 * time.Millisecond
	// Short flights keep lastingShare of it through a fade.
	lastingShare = 0.6
	// A throttle's queue drains too, so the end of a fade raises the capacity by no more than regainStep.
	regainStep = 2
	// While the link is idle, the capacity returns to the lasting rate within idleMemory.
	idleMemory = time.Second
)

// fades is what the controller remembers of them.
type fades struct {
	lasting  float64       // the capacity over many seconds
	soundAt  time.Duration // when the capacity was last over fadeShare of that
	settled  bool          // it was taken after the start
	shared   bool          // several paths use the link
	underWay bool
}

// followFades takes each reading, after the capacity has.
func (c *Controller) followFades(now time.Duration, r reading, v interval) {
	f := &c.fades
	c.measureLasting(now, r, v)
	if !r.Full && r.queue <= c.emptyQueue() && !c.competition.on {
		c.returnToLasting(v.idle)
	}
	switch {
	case r.queue > lateQueue+c.jitter.mean:
		f.underWay = f.shared
	case f.underWay && r.queue < fadeEndQueue+c.jitter.mean:
		f.underWay = false
		c.regainRate(now)
	}
}

func (c *Controller) measureLasting(now time.Duration, r reading, v interval) {
	f, k := &c.fades, &c.capacity
	switch {
	case !k.settled:
		f.lasting = max(f.lasting, k.rate)
	case !f.settled:
		f.lasting = max(k.usual, minRate) // the start has overshot
	}
	f.settled = k.settled
	if k.rate > fadeShare*f.lasting {
		f.soundAt = now
	}

	took := max(v.took, 0)
	weight := min(v.sent/(f.lasting*lastingSpan.Seconds()), 0.5)
	switch step := min(took, LongQueue/2).Seconds(); {
	case now > f.soundAt+longestFade:
		weight = min(took.Seconds()/throttleMemory.Seconds(), 1)
	case r.Full && k.rate < f.lasting:
		weight = max(weight, step/fallMemory.Seconds())
	case r.Full:
		weight = max(weight, step/riseMemory.Seconds())
	}
	f.lasting += (k.rate - f.lasting) * weight
}

// returnToLasting takes a time in which the link was idle. What a flight met before it says ever less of the next.
func (c *Controller) returnToLasting(idle time.Duration) {
	k, weight := &c.capacity, 1-math.Exp(-idle.Seconds()/idleMemory.Seconds())
	k.rate += (c.fades.lasting - k.rate) * weight
	k.usual += (c.fades.lasting - k.usual) * weight
}

// regainRate ends a fade.
func (c *Controller) regainRate(now time.Duration) {
	k := &c.capacity
	least := min(c.leastHurriedRate(), regainStep*k.rate)
	if k.rate >= least || c.competition.on {
		return
	}
	k.rate, k.usual = least, max(k.usual, least)
	c.pacer.Forgive(now, 0)
	c.sleepTo = min(c.sleepTo, now)
}

// leastHurriedRate is the rate that short flights keep in a fade. They would wait as long
// here as in the link's queue, and would then leave a round trip after the fade had ended.
func (c *Controller) leastHurriedRate() float64 {
	if f := &c.fades; f.shared && f.settled {
		return c.policer.cap(lastingShare * f.lasting)
	}
	return 0
}
