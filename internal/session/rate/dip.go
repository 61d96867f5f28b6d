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
	// resumeShare of a limit is sent once it is found.
	resumeShare = 0.97
	// A limit that took long to find is believed for longer.
	longBelief = 15 * time.Second
)

// setLimit sends at that rate from now on, and starts a phase.
func (c *Controller) setLimit(now time.Duration, rate float64, next phase) {
	p := &c.policer
	p.limit, p.from = max(rate, minRate), now
	c.rate, c.capacity.rate, c.capacity.calm = p.limit, p.limit, 0
	c.flight.missing = p.usual()
	p.enter(next)
}

// dip lowers the rate to below what seems to be passing, to see what is lost even so.
func (c *Controller) dip(now time.Duration, passing float64) {
	p, rate, depth := &c.policer, c.capacity.rate, deepDip
	if p.agreed {
		depth = shallowDip
	}
	least := 0.4 // unless a limit is likely, one bad sample must not wreck the rate
	if p.deeper || !c.queues() && p.high.first.Paced {
		least = 0.25
	}
	if p.high.loss.Value > maxBackground {
		p.floodTo, c.loss = now, Loss{}
	}
	c.setLimit(now, depth*min(max(passing, least*rate), rate), dipping)
}

// dipAtOnce dips with no sample of the present rate. What has lately arrived stands in for one.
func (c *Controller) dipAtOnce(now time.Duration, s Stamp) {
	p := &c.policer
	p.high = sample{loss: Mean{p.usual(), samplePackets}, pace: Mean{1 / max(c.capacity.carried, minRate), 1}, first: s}
	p.before, p.deeper, p.background = c.capacity.rate, false, Mean{p.proven, firstPackets}
	c.dip(now, p.high.delivered()/(1-p.proven))
}

// endDip restores the rate, dips again, or settles under the limit that it found.
func (c *Controller) endDip(now time.Duration) {
	p := &c.policer
	low := p.sample
	if low.loss.Value > maxBackground+0.1 && p.limit > 2*minRate {
		p.high, p.before, p.deeper, p.floodTo = low, p.limit, true, now
		c.setLimit(now, deepDip*min(low.delivered()/(1-p.usual()), p.limit), dipping)
		return
	}
	p.agreed = math.Abs(p.above(low.loss, p.background)) <= 2 && low.loss.Value < 0.5
	if p.agreed {
		p.background.Add(low.loss.Value, low.loss.Weight, p.background.Weight+low.loss.Weight)
	} else {
		p.background = low.loss
	}
	p.proven = p.usual()
	passing := max(p.high.delivered(), low.delivered()) / (1 - p.usual())
	// No limit passes more for being offered less, so then it was a brief outage.
	outage := p.agreed && p.limit >= slowRate && low.delivered() > 1.2*p.high.delivered()
	switch {
	case !p.deeper && (outage || p.above(p.high.loss, p.background) < dipEvidence && low.loss.Value < maxBackground):
		c.setLimit(now, p.before, listening)
	case !p.agreed && low.loss.Value > 0.05 && passing < 1.2*p.limit && p.limit > minRate:
		// The dip delivered as much as before, so it was over the limit too.
		p.high, p.before, p.deeper = low, p.limit, true
		c.dip(now, passing)
		return
	default:
		again := now < p.foundTo+longBelief && passing > p.found/sameLimit && passing < p.found*sameLimit
		first := p.resends && !c.Policed(now)
		c.capacity.settled = true
		p.found, p.foundTo = passing, now+min(max(80*c.round, 4*time.Second), 10*time.Second)
		switch {
		case first:
			p.foundTo = now + 4*c.round // bulk now takes more flows, which may each have such a limit
		case p.deeper || passing < 2*slowRate:
			p.foundTo = max(p.foundTo, now+longBelief)
		case !again && p.above(p.high.loss, low.loss) < sureEvidence || c.queues():
			p.foundTo = now + 8*c.round // a real limit is soon met again, and by more
		}
		c.setLimit(now, min(resumeShare*passing, p.before), listening)
	}
	if now >= p.foundTo {
		p.limit = 0
	}
}

// raiseLimit takes so many rounds' worth of bytes that met no queue. Near a policer's
// rate the limit must rise slowly enough for the alarm, which needs many packets, to keep up.
func (c *Controller) raiseLimit(now time.Duration, rounds float64) {
	p := &c.policer
	if p.limit == 0 || p.phase != listening {
		return
	}
	if c.capacity.rate >= p.limit {
		c.capacity.calm = min(c.capacity.calm, calmRounds)
	}
	switch {
	case p.limit > 1.6*p.found && p.limit > slowRate || now > p.foundTo:
		p.limit = 0
	case p.limit < slowRate:
		p.limit *= 1 + 0.02*rounds // overshooting costs little, or a few losses sound the alarm
	default:
		p.limit *= 1 + rounds*min(max(0.0001*float64(c.Bytes(c.round))/packet, 0.004), 0.01)
	}
}

// gainLimit returns how fast the rate may grow. Just above a limit that is no
// longer believed, a slow sender has few packets by which to notice that it still holds.
func (c *Controller) gainLimit(now time.Duration) float64 {
	p, rate := &c.policer, c.capacity.rate
	if now >= p.foundTo+longBelief || rate >= 4*p.found {
		return maxGain
	}
	return min(0.04+rate*c.round.Seconds()/yieldBytes, 0.25)
}
