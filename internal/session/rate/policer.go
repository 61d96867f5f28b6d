package rate

import (
	"math"
	"time"
)

const (
	// overshoot is the extra share of packets lost that the alarm listens for.
	overshoot = 0.12
	// A dip runs at this share of the rate that seems to pass: deep while the
	// background is in doubt, shallow once dips agree on it.
	deepDip, shallowDip = 0.6, 0.85
	dipPackets          = 100
	// The first packets of a session are taken to show the background.
	firstPackets, youngPackets = 30, 200
)

// policer tells loss that the sender causes from loss that it cannot help.
//
// It keeps an estimate of the background loss, and a cumulative sum (CUSUM) of
// the evidence that loss has risen above it. When that sounds the alarm, the
// sender dips: it sends less for a while, and takes the loss that remains as
// the background. The new rate is what was being delivered, plus that much. So
// if sending less lost no less, the old rate is restored.
type policer struct {
	background Mean
	agreed     bool // the last dip confirmed the background

	evidence  float64 // log-likelihood ratio of the run
	run, pace Mean    // loss and seconds a byte since evidence was last zero, or in the dip
	since     time.Duration

	ceiling   float64       // the rate that the last dip found, until it is disproved
	ceilingTo time.Duration // or until then

	dipping   bool
	delivered float64 // bytes a second, when the alarm sounded
	before    growth
}

func (p *policer) restart() { p.evidence, p.run, p.pace, p.dipping = 0, Mean{}, Mean{}, false }

// Resolved takes a packet's fate. streak is how many packets in a row, up to
// this one, its path has lost.
func (c *Controller) Resolved(now time.Duration, s Stamp, streak int) {
	lost := streak > 0
	c.Loss.Count(s.Sequence, lost)
	p := &c.policer
	// Where the link shows its limit by queueing, loss is very likely not ours,
	// and a long streak of it is a fade.
	queues := now-c.cutAt < max(100*c.round, 10*time.Second)
	if s.At < c.drainTo || queues && streak > 3 {
		return
	}
	if c.contest.on && p.clean() {
		if lost {
			c.contestLost(now, s)
		}
		return
	}
	if p.background.Weight < firstPackets {
		p.background.Count(lost, firstPackets)
		return
	}
	if p.run.Weight == 0 {
		p.since = s.At
	}
	p.run.Count(lost, math.Inf(1))
	p.pace.Add(1/float64(s.rate), 1, math.Inf(1))
	burst, lasted := c.Loss.Burst(), s.At-p.since >= c.round/2
	if p.dipping {
		if lasted && (p.run.Weight >= dipPackets*math.Sqrt(burst) || p.run.Weight >= dipPackets/5 && p.run.Value == 0) {
			c.endDip(now)
		}
		return
	}

	usual := min(max(p.background.Value+deviation(p.background, burst), 0.005), 0.6)
	if lost {
		p.evidence += math.Log(1+overshoot*(1-usual)/usual) / burst
	} else {
		p.evidence += math.Log(1-overshoot) / burst
	}
	perRound := float64(c.Bytes(c.round)) / packet
	alarm := 3 + math.Log1p(perRound/10)
	if queues {
		alarm += 4
	}
	switch {
	case p.evidence <= 0:
		// Otherwise a slow climb past a policer would pass for background.
		if queues || !s.paced || p.background.Weight < youngPackets || p.run.Value < p.background.Value && p.run.Weight > 50 {
			p.background.Add(p.run.Value, p.run.Weight, max(2000, 50*perRound))
		}
		p.restart()
	case p.evidence > alarm && lasted:
		p.before, p.delivered = c.growth, min(1/p.pace.Value, c.rate)*(1-p.run.Value)
		c.dip(now, p.delivered/(1-min(p.background.Value, p.run.Value, 0.6)))
	}
}

func (c *Controller) dip(now time.Duration, passing float64) {
	p, depth := &c.policer, deepDip
	if p.agreed {
		depth = shallowDip
	}
	c.settle(depth * max(passing, 0.2*c.rate))
	c.drainTo = now
	p.restart()
	p.dipping = true
}

func (c *Controller) endDip(now time.Duration) {
	p := &c.policer
	seen, burst := p.run, c.Loss.Burst()
	doubt := math.Hypot(deviation(seen, burst), deviation(p.background, burst))
	if p.agreed = math.Abs(seen.Value-p.background.Value) <= 2*doubt && seen.Value < 0.5; p.agreed {
		p.background.Add(seen.Value, seen.Weight, p.background.Weight+seen.Weight)
	} else {
		p.background = seen
	}
	passing := p.delivered / (1 - min(p.background.Value, 0.9))
	if !p.agreed && seen.Value > 0.05 && passing < 1.2*c.rate && c.rate > minRate {
		// The dip delivered as much as before, so it was over the limit too.
		c.dip(now, c.rate)
		return
	}
	if passing > 0.9*p.before.rate {
		c.growth = p.before
	} else {
		p.ceiling, p.ceilingTo = passing, now+max(80*c.round, 4*time.Second)
		c.settle(resumeShare * passing)
	}
	c.drainTo = now
	p.restart()
}

// maxGain returns how fast the rate may grow. Near a policer's limit it must
// grow slowly enough for the alarm, which needs many packets, to keep up.
func (c *Controller) maxGain() float64 {
	if c.rate > 1.6*c.policer.ceiling || c.points[0].At > c.policer.ceilingTo {
		return fastGain
	}
	if c.policer.clean() {
		return min(max(c.minGain(), 0.02), 0.04) // there a few losses sound it
	}
	return min(max(0.0003*float64(c.Bytes(c.round))/packet, 0.004), 0.03)
}

// clean reports a link with next to no background loss.
func (p *policer) clean() bool { return p.background.Value < 0.02 }

// deviation returns the standard error of a measured share of lost packets.
func deviation(m Mean, burst float64) float64 {
	return math.Sqrt(m.Value * (1 - m.Value) * burst / m.Weight)
}
