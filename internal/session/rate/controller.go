// Package rate finds how fast a session may send, on links where loss alone
// says nothing about congestion.
//
// The controller sets the rate at which bytes enter the link, lost ones
// included. It raises that rate until a queue appears, then measures how fast
// the queue was passing bytes, drains it, and carries on from just under that
// figure. One-way delay is its signal, so loss does not blur it. A policer or a
// shallow buffer never shows a queue; policer.go catches those by asking
// whether sending less loses less.
package rate

import (
	"math"
	"time"
)

const (
	packet = 1280 // bytes on the wire, for the constants that count packets

	minRate = 4 * packet // bytes a second
	maxRate = 5e9
	// Tolerance and gain scale with the rate, and are stated for this one.
	referenceRate = 2.5e6
	maxTolerance  = 25 * time.Millisecond

	// A session starts with this many packets a round trip, within limits.
	startPackets               = 32
	minStartRate, maxStartRate = 200e3, 2.5e6

	// Answers do not wait for the pacer, and at a crawl can outrun it for good.
	maxDebt = 500 * time.Millisecond

	// maxLead is more than a sender goes ahead of the pacer by choice, once it knows the link.
	maxLead = 20 * time.Millisecond

	// minRound keeps decisions from following scheduler noise on short paths.
	minRound = 5 * time.Millisecond

	// Growth a round trip: gentle near the rate that last built a queue, and
	// faster for each round that builds none.
	fastGain   = 0.25
	freeGain   = 0.7 // once the rate has left the last queue far behind; a policer is noticed too late for that
	gainStep   = 1.8
	calmRounds = 5

	resumeShare = 0.96 // of the measured capacity, after a drain
	drainShare  = 0.6  // of it, during a drain
	deepDrain   = 0.3  // after a fall to a crawl, where the queue holds seconds
	maxDrain    = 4    // rounds
)

// Stamp is what the controller needs back when a packet's fate is known.
type Stamp struct {
	At       time.Duration
	total    uint64 // bytes sent up to and including it
	rate     float32
	spread   float32 // for a Limit: the seconds over which those ahead of it left
	Sequence uint32
	paced    bool // the pacer was what held the sender back
	small    bool
	close    bool   // it left within closeGap of the one before
	lead     uint16 // in leadUnits
}

const leadUnit = 16 * time.Microsecond

// Lead returns how far ahead of the pacer the packet left. It may have queued for
// that long behind its own sender's burst, on a link that keeps up with the rate.
func (s Stamp) Lead() time.Duration { return time.Duration(s.lead) * leadUnit }

// point is the packet that met the least queue in a short interval.
type point struct {
	Stamp
	queue time.Duration
	// Bytes that were known by then to have arrived, and to be missing.
	arrived, missed uint64
}

func (c *Controller) point(s Stamp, queue time.Duration) point {
	return point{s, queue, c.overrun.arrived, c.overrun.missed}
}

// growth is a rate and how fast it is rising.
type growth struct {
	rate     float64 // bytes a second
	gain     float64 // a round
	calm     float64 // rounds since the last sign of a queue
	settled  float64 // the rate after the last cut
	starting bool    // doubling every round, until the first sign of congestion
}

// Controller paces one session. Make one with NewController.
type Controller struct {
	Loss Loss

	growth
	pacer    Pacer
	total    uint64
	sequence uint32
	sentAt   time.Duration
	sleepTo  time.Duration
	pacedTo  time.Duration // packets sent until then were held back by the pacer

	round time.Duration // the least round trip, or minRound
	rtt   time.Duration // smoothed
	noise time.Duration

	grownTo uint64 // the total up to which growth was granted

	// After a cut the rate is lower until drainTo, and packets sent before then
	// say nothing about the new rate.
	drainTo time.Duration
	drain   float64       // the share of the rate until then
	cutAt   time.Duration // of the last cut for delay

	best    point // of the interval being collected
	since   time.Duration
	samples int
	points  [8]point // the latest intervals, newest first

	policer     policer
	competition competition
	overrun     overrun
	step        step
	brake       brake
	ease        ease
	burst       burstLimit
	depth       depth
}

// NewController returns a controller for a path with about that round trip.
func NewController(rtt time.Duration) Controller {
	c := Controller{growth: growth{starting: true, gain: 1}, cutAt: math.MinInt64 / 2, burst: burstLimit{length: firstBurst}}
	c.Start(rtt)
	return c
}

// Start sets the first rate from the first round trip measured.
func (c *Controller) Start(rtt time.Duration) {
	c.round = max(rtt, minRound)
	c.rate = min(max(startPackets*packet/c.round.Seconds(), minStartRate), maxStartRate)
}

// Forget starts afresh, if the rate has fallen below a new session's.
func (c *Controller) Forget(now, rtt time.Duration) {
	fresh := NewController(rtt)
	if c.rate >= fresh.rate {
		return
	}
	c.growth, c.round, c.drainTo, c.sleepTo = fresh.growth, fresh.round, now, now
	c.pacer, c.competition, c.policer, c.points = Pacer{}, competition{}, policer{}, fresh.points
	c.ease = ease{from: now, to: now + easeFor, credit: 2 * firstCredit} // the link may be as slow as it was
}

// Rate returns the sending rate in bytes a second.
func (c *Controller) Rate() float64 { return c.rate }

// Capacity returns the rate that the link is known to sustain. A sender of short
// bursts can raise Rate to twice that before it meets a queue.
func (c *Controller) Capacity(now time.Duration) float64 {
	if c.queues(now) {
		return min(c.rate, max(1.1*c.settled, 0.6*c.rate))
	}
	return c.rate
}

// Bytes returns how much is sent in d.
func (c *Controller) Bytes(d time.Duration) int { return int(min(c.rate*d.Seconds(), 1<<30)) }

// Window returns how many bytes may be in flight. It binds only when receipts
// stall or the link's rate falls suddenly.
func (c *Controller) Window() int {
	span := c.round*3/2 + 2*c.Tolerance() + min(c.round/2, 60*time.Millisecond) // and a few receipts
	if c.competition.on {
		span = c.rtt * 3 / 2
	}
	return c.Bytes(span) + 16*packet
}

// Tolerance returns the queue delay above which the controller backs off. It
// is higher for slower sessions, so where two share a link the faster yields.
func (c *Controller) Tolerance() time.Duration {
	const atReference = 10 * time.Millisecond
	scaled := time.Duration(float64(atReference) * math.Sqrt(referenceRate/c.rate))
	if c.depth.queue > 0 {
		scaled = min(scaled, c.depth.queue/3)
	}
	// On a slow link, a packet's own length passes for a queue.
	return max(min(max(scaled, 3*time.Millisecond), maxTolerance)+2*c.noise, transmit(1.5*packet, c.rate))
}

// Time returns how long n bytes take to send.
func (c *Controller) Time(n int) time.Duration { return transmit(float64(n), c.rate) }

// Within reports whether a packet that left now would be at most so far ahead of its time.
func (c *Controller) Within(now, ahead time.Duration) bool {
	return c.pacer.Ready(now) || !c.held(now) && c.pacer.Ready(now+ahead)
}

// Ready reports whether the pacer lets such a packet leave, and if not, when to
// ask again. Call it only with a packet to send.
func (c *Controller) Ready(now, ahead time.Duration) (ok bool, wake time.Duration) {
	if c.held(now) {
		ahead = 0
	}
	if now+ahead < c.sleepTo {
		return false, c.sleepTo - ahead
	}
	if c.pacer.Ready(now + ahead) {
		return true, now
	}
	// Waking early, as every arrival would have it, breaks up the batch.
	c.sleepTo = c.pacer.Wake(now + ahead)
	c.pacedTo = c.sleepTo - ahead + slack
	return false, c.sleepTo - ahead
}

// Sent accounts for a packet of size bytes on the wire, which may ask for a receipt.
func (c *Controller) Sent(now time.Duration, size int, asks bool) Stamp {
	rate := c.rate
	if now < c.drainTo {
		rate *= c.drain
	}
	if asks {
		c.asked(now)
	}
	lead := uint16(min(c.pacer.Debt(now), maxLead) / leadUnit)
	if c.ease.credit = max(c.ease.credit-size, -packet); c.held(now) {
		c.pacer.Spend(now, size, min(rate, brakeRate))
	} else {
		c.pacer.Spend(now, size, rate)
	}
	c.pacer.Forgive(now, maxDebt)
	c.total += uint64(size)
	c.sequence++
	gap := now - c.sentAt
	c.sentAt = now
	return Stamp{
		close: gap < closeGap,
		At:    now, total: c.total, rate: float32(rate), Sequence: c.sequence, paced: (now <= c.pacedTo || lead > 0) && !c.Braking(), small: size < packet/2, lead: lead,
	}
}

// Delayed takes the delay that a packet met, as measured by its path's meter.
// least is the least round trip of the paths in use. It reports whether the
// route has changed, so that every meter needs a new base.
func (c *Controller) Delayed(now time.Duration, s Stamp, d *Delay, least time.Duration) (rerouted bool) {
	s.At += d.Excused
	c.round = max(least, minRound)
	c.rtt = max(d.Smoothed, minRound)
	// Our own batches account for the first millisecond.
	noise := max(2*d.Noise-time.Millisecond, 0)
	if c.noise += (noise - c.noise) / 8; c.starting {
		c.noise = max(c.noise, noise/2)
	}
	c.grow(s, d.Queue)

	// The least of a few samples ignores jitter, and a queue at one relay only.
	if c.samples == 0 {
		c.since = s.At
	}
	if c.samples == 0 || d.Queue <= c.best.queue {
		c.best = c.point(s, d.Queue)
	}
	if c.samples++; c.samples >= 4 && s.At-c.since >= c.round/10 {
		c.samples = 0
		copy(c.points[1:], c.points[:])
		c.points[0] = c.best
		if c.measureDepth(now); c.rerouted(now) {
			return true
		}
		c.judge(now)
	}
	return false
}

// grow raises the rate by gain for each round's worth of bytes that the pacer
// held back. A sender with little to say learns nothing about the link. Growth
// goes on through a short drain, or a slow session beside a fast one would never grow.
func (c *Controller) grow(s Stamp, queue time.Duration) {
	if s.total <= c.grownTo {
		return
	}
	round := c.rate * c.round.Seconds()
	if queue > c.Tolerance()/2 && !c.starting {
		// On a short, slow link the next verdict is several round trips away.
		round = max(round, 24*packet)
	}
	rounds := min(float64(s.total-c.grownTo)/round, 0.5)
	flooding := c.flooding(s, s.total-c.grownTo)
	c.grownTo = s.total
	// A slow sender's samples are few, so it does not wait for them to be judged.
	if flooding || c.rate < 2*slowRate && queue > c.Tolerance() {
		return
	}
	if !s.paced || s.At < max(c.cutAt, c.drainTo-2*c.round) || c.policer.phase != listening && !c.starting || c.competition.on {
		return
	}
	c.rate = min(c.rate*(1+c.gain*rounds), maxRate)
	if c.calm += rounds; !c.starting && c.calm > calmRounds {
		c.gain = min(c.gain*math.Pow(gainStep, rounds), c.maxGain())
	}
}

// judge reacts to the newest point.
func (c *Controller) judge(now time.Duration) {
	p, tolerance := c.points[0], c.Tolerance()
	c.competition.lowest = min(c.competition.lowest, p.queue)
	if p.At > c.cutAt && p.queue < tolerance && c.drainTo > now+maxDrain*c.round {
		c.drainTo = now // after a fall, the queue's length was a guess
	}
	if p.At < c.drainTo {
		return
	}
	if c.competition.on && c.policer.phase != dipping {
		c.compete(now, p)
		return
	}
	if !c.starting && p.queue > tolerance/3+c.noise {
		c.gain, c.calm = min(c.minGain(), c.maxGain()), 0
	}
	if p.queue <= tolerance {
		return
	}
	capacity := c.passed(tolerance / 4)
	least := 0.5
	paused := paused(c.points[1], p)
	switch {
	case p.paced && paused && c.points[1].queue <= tolerance:
		return // the next point will tell
	case !p.paced && float64(c.total-p.total) < 8*packet:
		return // too little is in flight for the queue to be ours
	case !p.paced && p.queue < c.points[len(c.points)/2].queue+tolerance/2:
		return // a queue that a light load is not raising would not fall for a cut
	case !p.paced || paused:
		least = 0.8
	case c.starting:
		least = 0.1
	}
	capacity = min(max(capacity, least*float64(p.rate), minRate), c.rate)

	// The queue went on growing while the news travelled.
	excess := p.queue + max(0, transmit(float64(c.total-p.total), capacity)-(now-p.At))
	drain := min(time.Duration(float64(excess)/(1-drainShare)), maxDrain*c.round)
	c.cutAt = now
	if c.mustCompete(now, p.queue, time.Duration(float64(drain)*(1-drainShare))-(excess-p.queue)) {
		return
	}
	c.drainTo, c.drain, c.policer.ceiling = now+drain, drainShare, 0
	c.settle(resumeShare * capacity)
	c.policer.enter(listening)
}

// fall cuts the rate to a capacity, however far below that is.
func (c *Controller) fall(now time.Duration, newest point, capacity float64) {
	// All that is in flight waits in that queue, or is lost.
	queued := min(max(transmit(float64(c.total-newest.total), capacity), newest.queue), 2*time.Second)
	if c.drain = drainShare; capacity < 2*slowRate {
		c.drain = deepDrain
	}
	c.drainTo, c.cutAt = now+time.Duration(float64(queued)/(1-c.drain)), now
	c.competition = competition{}
	c.settle(resumeShare * capacity)
	c.policer.enter(listening)
}

// passed returns the rate at which the link passed our bytes while it had a
// queue. Counting bytes sent, not bytes received, keeps random loss out of it.
func (c *Controller) passed(busy time.Duration) float64 {
	newest, oldest := c.points[0], c.points[1]
	for _, p := range c.points[2:] {
		if p.queue < busy || p.At < c.drainTo || newest.At-p.At > c.round || paused(p, oldest) {
			break
		}
		oldest = p
	}
	took := newest.At + newest.queue - oldest.At - oldest.queue
	if took <= 0 || newest.total <= oldest.total {
		return c.rate
	}
	return float64(newest.total-oldest.total) / took.Seconds()
}

// paused reports whether the sender let the link run dry between two points.
// Across such a pause the link only seems to have passed little.
func paused(from, to point) bool {
	return to.At-from.At > 2*transmit(float64(to.total-min(to.total, from.total)), float64(to.rate))+from.queue
}

func (c *Controller) settle(rate float64) {
	c.rate, c.settled, c.starting = max(rate, minRate), rate, false
	c.gain, c.calm = min(c.minGain(), c.maxGain()), 0
}

// minGain is higher for slower sessions, so that two on one link converge.
func (c *Controller) minGain() float64 {
	if c.rate > referenceRate {
		return max(0.01*referenceRate/c.rate, 0.003)
	}
	return 0.01 + 0.035*math.Log(referenceRate/c.rate)
}
