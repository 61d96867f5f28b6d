package rate

import (
	"math"
	"time"
)

const (
	// overshoot is the extra share of packets lost that the alarm listens for.
	overshoot = 0.12
	// samplePackets are enough to measure independent loss to within a few points.
	samplePackets = 100
	// Below slowRate, in bytes a second, a sample may end after longestSample.
	slowRate, longestSample = 30 * packet, 3 * time.Second
	// So many losses in a row on one path are more likely an outage than a limit.
	outageStreak = 10
	// Even a limit of 64 kbit/s passes a packet more often than this.
	outageSpan = 300 * time.Millisecond
	// More loss than this is never taken for background.
	maxBackground = 0.55
	// The first packets of a session are taken to show the background.
	firstPackets, youngPackets = 30, 200
	// A background that has crept so far above the proven one may be a policer's doing, and is tested by a dip.
	// Above floodedBackground that does not wait for a sample, since resends leave room for few new packets.
	mostCreep, floodedBackground = 0.1, 0.47
	// A link counts as policed until so long after a limit was last believed.
	policedMemory = 2 * time.Minute
)

var evidenceOfArrival = math.Log(1 - overshoot)

type phase uint8

const (
	listening  phase = iota
	confirming       // the rate is held
	doubting         // a dip will follow, whatever the sample shows
	dipping
)

// policer tells loss that the sender causes from loss that it cannot help.
//
// It keeps an estimate of the background loss, and a cumulative sum (CUSUM) of
// the evidence that loss has risen above it. An alarm picks out an unlucky run,
// so it is only a reason to measure afresh. If that confirms it, the sender
// dips: it sends less for a while, and takes the loss that remains as the
// background. The new rate is what was being delivered, plus that much. So if
// sending less lost no less, the old rate is restored.
type policer struct {
	background Mean
	unhurried  int  // of its first packets, those that left a sender with little to say
	agreed     bool // the last dip confirmed the background
	// proven is the background as the first packets or the last dip showed it.
	proven float64
	// The share of packets that are lost, and that begin a streak of losses.
	losses, streaks Mean
	burst           float64
	// When the first packet of the latest streak was sent, and the last of the latest outage.
	streakFrom, outageTo time.Duration

	phase    phase
	evidence float64 // log-likelihood ratio of the sample
	sample   sample  // since evidence was last zero, or since the phase began
	high     sample  // the one that sounded the alarm, and then the one that confirmed it
	before   float64 // the capacity before the dip
	deeper   bool    // this dip follows one that was over the limit too

	limit   float64       // on the rate, or zero
	from    time.Duration // packets sent before then say nothing about it
	floodTo time.Duration // packets sent before then were lost by our own doing
	// The rate that the last dip found is believed until foundTo.
	found   float64
	foundTo time.Duration

	resends bool          // a relay has sent bytes of its own
	owed    time.Duration // see Controller.Owed
}

// cap returns the rate, or the limit if that is lower.
func (p *policer) cap(rate float64) float64 {
	if p.limit > 0 {
		return min(rate, p.limit)
	}
	return rate
}

// Policed reports that a policer has been found of late.
func (c *Controller) Policed(now time.Duration) bool {
	return c.policer.found > 0 && now < c.policer.foundTo+policedMemory
}

// sample is the loss over a stretch of sending.
type sample struct {
	loss, pace Mean // pace is in seconds a byte
	first      Stamp
}

func (s *sample) add(stamp Stamp, lost bool) {
	if s.loss.Weight == 0 {
		s.first = stamp
	}
	s.loss.Count(lost, math.Inf(1))
	s.pace.Add(1/float64(stamp.Rate), 1, math.Inf(1))
}

func (s *sample) delivered() float64 { return (1 - s.loss.Value) / s.pace.Value }

func (p *policer) enter(phase phase) { p.phase, p.evidence, p.sample = phase, 0, sample{} }

// usual returns the share of packets that are lost whatever the rate.
func (p *policer) usual() float64 { return min(p.background.Value, maxBackground) }

// crept reports a background that needs a test. A relay's resends come in bursts, which hide a policer from the alarm.
func (p *policer) crept() bool { return p.resends && p.usual() > p.proven+mostCreep }

// clean reports a link with next to no background loss.
func (p *policer) clean() bool { return p.background.Value < 0.02 }

// measureBurst sets how many packets count as one independent trial. Our own
// overshoot makes loss look bursty too, but a policer drops evenly, so only
// long streaks are believed.
func (p *policer) measureBurst(overall float64) {
	p.burst = 1
	if p.streaks.Value > 0 {
		streak := p.losses.Value / p.streaks.Value * (1 - p.losses.Value)
		if streak > 1.15 {
			p.burst = min(max(2*streak-1, overall), 30)
		}
	}
}

// above returns by how many standard errors a's loss exceeds b's.
func (p *policer) above(a, b Mean) float64 {
	pooled := max((a.Value*a.Weight+b.Value*b.Weight)/(a.Weight+b.Weight), 0.005)
	return (a.Value - b.Value) / math.Sqrt(pooled*(1.001-pooled)*p.burst*(1/a.Weight+1/b.Weight))
}

// Resolved takes a packet's fate. streak is how many packets in a row, up to
// this one, its path has lost.
func (c *Controller) Resolved(now time.Duration, s Stamp, streak int) {
	p, lost := &c.policer, streak > 0
	if s.At < p.floodTo {
		return
	}
	c.loss.Count(s, lost)
	c.standing.round.loss.Count(lost, math.Inf(1))
	p.losses.Count(lost, 1000)
	p.streaks.Count(streak == 1, 1000)
	p.measureBurst(c.loss.Burst())
	c.judgeBurst(now, s, lost)
	if streak == 1 {
		p.streakFrom = s.At
	}
	switch {
	case s.At < p.from && p.phase == dipping && s.At > p.high.first.At && streak < outageStreak/2:
		// The sample was picked for its bad luck. What was then on its way was not.
		p.high.add(s, lost)
	case s.At < p.from, s.At < p.outageTo:
	case s.Small && s.Paced && c.rate < referenceRate/4 && !c.queues():
		// It slips through where a limit in bytes drops the rest.
	case !c.competition.on && c.last.delay > LongQueue/2:
		// A policer keeps no queue, so these were lost to an overflow. But a radio link can have
		// both, and where relays resend, the flood that would follow its fade costs seconds.
		if !p.resends {
			p.limit = 0
		}
		p.enter(listening)
	case !c.competition.on && p.resends && p.phase != dipping && c.standing.rounds > 0 && c.last.delay > peerQueue:
		p.enter(listening) // a short buffer overflows too
	case c.competition.on:
		if c.last.delay < c.standing.highest*2/3 {
			p.background.Count(lost, 5000)
		}
		p.limit = 0
		p.enter(listening)
	case p.phase != dipping && p.background.Weight >= firstPackets && p.usual() > floodedBackground && p.crept():
		c.dipAtOnce(now, s)
	case p.background.Weight < firstPackets, p.background.Weight < youngPackets && p.phase == listening && !s.Paced:
		// Later it takes only stretches that raised no alarm, which would drag a young estimate low.
		p.background.Count(lost, youngPackets)
		if !s.Paced {
			p.unhurried++
		}
		if p.background.Weight <= firstPackets {
			p.proven = p.background.Value
		}
	default:
		c.test(now, s, streak)
	}
}

// test takes a packet's fate into the present phase's sample.
func (c *Controller) test(now time.Duration, s Stamp, streak int) {
	p := &c.policer
	p.background.Value = p.usual()
	p.sample.add(s, streak > 0)
	seen, lasted := p.sample.loss, s.At-p.sample.first.At
	// The rate cannot grow meanwhile, so a slow sender makes do with fewer packets.
	full := lasted >= c.round/2 && seen.Weight >= samplePackets*math.Sqrt(p.burst) ||
		c.rate < slowRate && seen.Weight >= samplePackets/10 && lasted >= longestSample
	early := lasted >= c.round/2 && seen.Weight >= samplePackets/5*p.burst
	switch {
	case p.phase == listening && s.Full && p.crept():
		p.enter(doubting)
	case p.phase == listening:
		c.listen(now, s, streak > 0)
	case p.phase == doubting:
		if full {
			p.high, p.before, p.deeper = p.sample, c.capacity.rate, false
			c.dip(now, p.high.delivered()/(1-p.proven))
		}
	case p.phase == dipping:
		if full || early && seen.Value == 0 && p.clean() {
			c.endDip(now)
		}
	case streak >= outageStreak:
		// An outage that benched no path would both sound the alarm and confirm
		// it. Only its length tells it from a limit, so the verdict waits for its end.
		if c.queues() || s.At-p.streakFrom >= outageSpan {
			p.outageTo = max(p.outageTo, s.At)
			p.enter(listening)
		}
	default:
		// Sending less is no experiment for a sender that has little to send.
		busy := p.clean() || s.Full
		// The first packets say little of the background, and a rate that doubles will soon lose far more to any limit.
		plausible := !c.capacity.settled && p.background.Weight < samplePackets && seen.Value < min(p.background.Value+0.2, 0.4)
		if above := p.above(seen, p.background); busy && !plausible && (full && above > 1.5 || early && above > 4) {
			p.high, p.before, p.deeper = p.sample, c.capacity.rate, false
			c.dip(now, p.high.delivered()/(1-p.usual()))
		} else if full || early && (above < 0 || plausible) {
			seen.Add(p.high.loss.Value, p.high.loss.Weight, math.Inf(1))
			p.background.Add(seen.Value, seen.Weight, max(p.background.Weight, youngPackets)+seen.Weight)
			p.enter(listening)
		}
	}
}

// queues reports whether the link has lately shown its limit by queueing. Loss
// is then very likely not ours.
func (c *Controller) queues() bool {
	return c.capacity.busy > 0.25 || c.last.At < c.capacity.busyTo
}

func (c *Controller) listen(now time.Duration, s Stamp, lost bool) {
	p := &c.policer
	// If loss comes in fades, no test is quick enough to be worth its errors.
	queues := c.queues()
	if queues && p.burst > 3 {
		p.background.Count(lost, 5000)
		p.enter(listening)
		return
	}
	usual := min(max(p.background.Value+1/p.background.Weight, 0.005), 0.6)
	if lost {
		p.evidence += math.Log(1+overshoot*(1-usual)/usual) / p.burst
	} else {
		p.evidence += evidenceOfArrival / p.burst
	}
	perRound := float64(c.Bytes(c.round)) / packet
	alarm := 2.5
	if queues {
		alarm += 4
	}
	// At other times a slow climb past a policer would pass for background.
	innocent, memory := queues || !s.Paced, max(2000, 50*perRound)
	switch seen := p.sample.loss; {
	case p.evidence > alarm && p.evidence > alarm+math.Log1p(perRound/10): // most packets are spared the logarithm
		p.high = p.sample
		if innocent && c.yield() > floodYield {
			// With only the quiet stretches, an estimate that is too low would stay so.
			p.background.Add(seen.Value, seen.Weight, memory)
			p.high.loss = Mean{}
		}
		p.enter(confirming)
	case p.evidence <= 0:
		if innocent || p.background.Weight < youngPackets {
			p.background.Add(seen.Value, seen.Weight, memory)
		}
		p.enter(listening)
	}
}

// noteOutage keeps the test from a stretch that was lost in one piece. A limit thins packets out evenly.
func (c *Controller) noteOutage(r reading, v interval) {
	if v.sending > outageSpan/3 && v.sent > 16*packet && v.arrived < v.sent/3 && c.yield() > poorYield {
		c.policer.outageTo = r.At
	}
}
