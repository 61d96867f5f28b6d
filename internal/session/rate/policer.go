package rate

import (
	"math"
	"time"
)

const (
	// overshoot is the extra share of packets lost that the alarm listens for.
	overshoot = 0.12
	// testShare is how far under the rate that seemed to pass a test runs.
	testShare   = 0.85
	testPackets = 100
	// firstPackets set the first estimate of background loss.
	firstPackets = 30
)

// policer tells loss that the sender causes from loss that it cannot help.
//
// It keeps an estimate of the background loss and a cumulative sum (CUSUM) of
// the evidence that loss has risen above it. When that sounds the alarm, it
// runs a test: send less for a while. If the loss falls, the link was full. If
// it stays, the background has changed, and the rate is restored.
type policer struct {
	background Mean

	evidence float64 // log-likelihood ratio of the current run
	run      Mean    // the packets since evidence was last zero, or those of the test
	since    time.Duration

	testing bool
	alarmed float64 // the loss that sounded the alarm
	before  float64 // the rate then
}

func (p *policer) restart() { p.evidence, p.run, p.testing = 0, Mean{}, false }

// Resolved takes a packet's fate.
func (c *Controller) Resolved(now time.Duration, s Stamp, lost bool) {
	c.Loss.Count(s.Sequence, lost)
	p := &c.policer
	if s.At < c.drainTo {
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
	if p.testing {
		if p.run.Weight >= testPackets && s.At-p.since >= c.round/2 {
			c.conclude(now)
		}
		return
	}

	burst := c.Loss.Burst()
	usual := min(max(p.background.Value+deviation(p.background, burst), 0.005), 0.9)
	if lost {
		p.evidence += math.Log(1+overshoot*(1-usual)/usual) / burst
	} else {
		p.evidence += math.Log(1-overshoot) / burst
	}
	perRound := float64(c.Bytes(c.round)) / packet
	switch {
	case p.evidence <= 0:
		p.background.Add(p.run.Value, p.run.Weight, max(2000, 50*perRound))
		p.restart()
	case p.evidence > c.alarmLevel(now, perRound) && s.At-p.since >= c.round/2:
		p.alarmed, p.before = p.run.Value, c.rate
		passing := min(float64(s.rate), c.rate) * (1 - p.alarmed) / (1 - min(p.background.Value, p.alarmed))
		c.test(now, max(passing, 0.3*c.rate))
	}
}

// alarmLevel keeps false alarms rare a round, however many packets that is,
// and rarer still on a link that has lately shown its limit by queueing.
func (c *Controller) alarmLevel(now time.Duration, perRound float64) float64 {
	level := 4 + math.Log1p(perRound/10)
	if now-c.cutAt < 30*c.round {
		level += 4
	}
	return level
}

func (c *Controller) test(now time.Duration, rate float64) {
	c.settle(testShare * rate)
	c.drainTo = now
	c.policer.restart()
	c.policer.testing = true
}

func (c *Controller) conclude(now time.Duration) {
	p := &c.policer
	seen, usual := p.run, p.background.Value
	doubt := deviation(Mean{max(usual, seen.Value), seen.Weight}, c.Loss.Burst())
	switch {
	case seen.Value < usual-1.5*doubt:
		// Some of what passed for background was ours. There may be more.
		p.background, p.alarmed = seen, usual
		p.before = c.rate
		c.test(now, c.rate)
		return
	case seen.Value > max(usual+2*doubt, (usual+p.alarmed)/2):
		p.background = seen
		c.rate, c.gain = p.before, maxGain/4
	default:
		p.background.Add(seen.Value, seen.Weight, p.background.Weight+seen.Weight)
		c.rate *= resumeShare / testShare
	}
	c.drainTo = now
	p.restart()
}

// deviation returns the standard error of a measured share of lost packets.
func deviation(m Mean, burst float64) float64 {
	return math.Sqrt(m.Value * (1 - m.Value) * burst / m.Weight)
}
