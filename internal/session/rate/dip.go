package rate

import (
	"math"
	"time"
)

const (
	// A dip runs at this share of the rate that seems to pass: deep while the
	// background is in doubt, shallow once dips agree on it.
	deepDip, shallowDip = 0.6, 0.85
	// dipEvidence is by how many standard errors a dip must lose less, for a limit to be believed.
	dipEvidence = 2.2
	// A session makes so many tests that chance passes one now and then. So growth slows only
	// for a limit that is this sure, or within a factor of sameLimit of the one before.
	sureEvidence, sameLimit = 4, 1.25
	// A limit that took long to find is believed for longer.
	longCeiling = 15 * time.Second
)

// distrust takes a sample that no background can explain. It dips to what was
// delivered, which the link surely passes, and learns the background anew.
func (c *Controller) distrust(now time.Duration, high sample) {
	p := &c.policer
	*p = policer{high: high, before: c.growth, deeper: true}
	c.settle(min(high.delivered(), c.rate))
	c.drainTo = now
	p.enter(dipping)
}

// dip lowers the rate to below what seems to be passing, to see what is lost even so.
func (c *Controller) dip(now time.Duration, passing float64) {
	depth := deepDip
	if c.policer.agreed {
		depth = shallowDip
	}
	least := 0.4 // unless a limit is likely, one bad sample must not wreck the rate
	if c.policer.deeper || !c.queues(now) && c.policer.high.first.paced {
		least = 0.1
	}
	c.settle(depth * min(max(passing, least*c.rate), c.rate))
	c.drainTo = now
	c.policer.enter(dipping)
}

// endDip restores the rate, dips again, or settles under the limit that it found.
func (c *Controller) endDip(now time.Duration) {
	p := &c.policer
	low := p.sample
	if p.agreed = math.Abs(p.above(low.loss, p.background)) <= 2 && low.loss.Value < 0.5; p.agreed {
		p.background.Add(low.loss.Value, low.loss.Weight, p.background.Weight+low.loss.Weight)
	} else {
		p.background = low.loss
	}
	passing := max(p.high.delivered(), low.delivered()) / (1 - p.usual())
	// No limit passes more for being offered less, so then it was a brief outage.
	outage := p.agreed && c.rate >= slowRate && low.delivered() > 1.2*p.high.delivered()
	switch {
	case !p.deeper && (outage || p.above(p.high.loss, p.background) < dipEvidence && low.loss.Value < maxBackground):
		c.growth = p.before
	case !p.agreed && low.loss.Value > 0.05 && passing < 1.2*c.rate && c.rate > minRate:
		// The dip delivered as much as before, so it was over the limit too.
		p.high, p.before, p.deeper = low, c.growth, true
		c.dip(now, passing)
		return
	default:
		again := now < p.ceilingTo+longCeiling && passing > p.ceiling/sameLimit && passing < p.ceiling*sameLimit
		p.ceiling, p.ceilingTo = passing, now+max(80*c.round, 4*time.Second)
		if p.deeper || passing < 2*slowRate {
			p.ceilingTo = max(p.ceilingTo, now+longCeiling)
		} else if !again && p.above(p.high.loss, low.loss) < sureEvidence {
			p.ceilingTo = now // a real limit is soon met again, and by more
		}
		c.settle(min(resumeShare*passing, p.before.rate))
	}
	c.drainTo = now
	p.enter(listening)
}

// maxGain returns how fast the rate may grow. Near a policer's limit it must
// grow slowly enough for the alarm, which needs many packets, to keep up.
func (c *Controller) maxGain() float64 {
	p := &c.policer
	switch {
	case c.rate > 1.6*p.ceiling || c.points[0].At > p.ceilingTo:
		if c.rate > 1.6*c.settled && p.ceiling == 0 {
			return freeGain
		}
		return fastGain
	case c.rate < slowRate:
		return 0.02 // overshooting costs little there, and a throttle may have ended
	case p.clean():
		return min(max(c.minGain(), 0.02), 0.04) // there a few losses sound it
	}
	return min(max(0.0003*float64(c.Bytes(c.round))/packet, 0.004), 0.03)
}
