package rate

import (
	"math"
	"time"
)

const (
	// A queue stands while it is over suspectQueue, or over the target although we have yielded to it.
	suspectQueue = 40 * time.Millisecond
	// With less than starvedShare of the link, we have.
	starvedShare = 0.4
	// With over ownShare, nobody else can be filling it.
	ownShare = 0.75
	// peerQueue is as much as other senders like us may keep between them.
	peerQueue = 65 * time.Millisecond
	// A long or overflowing queue is judged after promptRounds, and any other after patientRounds.
	promptRounds, patientRounds = 2, 6
	// Among senders like us, the first to compete makes all do so. Each waits peerRounds for the queue to go.
	peerRounds = 40
	// They drain a queue that is longer than peerQueue within drainRounds, and leave us peerShare of a fair rate.
	drainRounds, peerShare = 4, 0.125
	// Where trains get through whole, more noise than sharedNoise comes of others' packets between ours.
	sharedNoise = time.Millisecond
	// Beside a known rival, the sender yields only down to yieldedShare of a fair rate.
	yieldedShare = 0.85
	// Beyond slowRound, patientRounds would take seconds.
	slowRound = 250 * time.Millisecond
	// HopelessLoss is the loss above which no stock TCP keeps a queue.
	HopelessLoss = 0.15
)

// standing decides whose the queue is.
//
// A queue of our own is gone a round trip after we have seen it. One that stands for several,
// while most of the link goes to others, is theirs, and yielding to it would only starve us.
type standing struct {
	rounds int           // in which the queue has stood
	long   int           // the last so many, in which it was over peerQueue throughout
	first  time.Duration // the queue when they began
	round  round
	// The capacity and the target's overshoot before them.
	before    float64
	settled   bool
	overshoot time.Duration
	previous  time.Duration // the lowest delay in the last of them
	highest   time.Duration // delay of late
}

// A round ends when a packet that was sent in it is receipted.
type round struct {
	began           time.Duration
	lowest, highest time.Duration // delay
	queue           time.Duration // the longest
	loss            Mean
}

// Backlogged reports whether a queue stands that may be our own.
func (c *Controller) Backlogged() bool { return c.standing.rounds > 0 && !c.competition.on }

// Standing returns the queue that has stood for the last few rounds, whoever's it is.
func (c *Controller) Standing() time.Duration {
	if c.standing.rounds <= promptRounds {
		return 0
	}
	return min(c.standing.previous, c.last.delay)
}

// judgeQueue takes each reading, and begins or ends a competition.
func (c *Controller) judgeQueue(now time.Duration, r reading) {
	s, k := &c.standing, &c.capacity
	if !c.competition.on && r.queue < max(suspectQueue, 2*c.queueTarget()) {
		over := r.queue > c.queueTarget()
		if !over {
			s.before, s.settled, s.overshoot = max(k.expected(), 0.994*s.before), k.settled, c.target.overshoot
		}
		if !over || !c.yielded() && c.share(now) > starvedShare {
			s.rounds, s.round = 0, round{}
			return
		}
		if !c.yielded() {
			s.rounds = min(s.rounds, 1) // we only watch for an overflow
		}
	}
	if s.rounds == 0 {
		s.first, s.long = r.queue, 0
	}
	o := &s.round
	o.lowest, o.highest, o.queue = min(o.lowest, r.delay), max(o.highest, r.delay), max(o.queue, r.queue)
	s.highest = max(s.highest-s.highest/1024, r.delay)
	if !c.competition.on && c.foreign(now, r) {
		c.beginCompeting(now)
	} else if r.At < o.began {
		return
	}
	s.long++
	if o.lowest < peerQueue {
		s.long = 0
	}
	s.rounds++
	if c.competition.on {
		c.compete(now)
	}
	s.previous, *o = o.lowest, round{began: now, lowest: r.delay}
}

// foreign reports whether a queue that stands is sure enough to be someone else's.
func (c *Controller) foreign(now time.Duration, r reading) bool {
	k, rounds, long := &c.capacity, c.standing.rounds, r.queue > peerQueue*4/3
	fair, timed := fairShare*c.link.rate(0), now < c.link.at+trainEvery
	switch {
	case c.link.even() && k.carried > ownShare*c.link.rate(maxRate):
		return false // short flights and answers pass the window, and can keep a queue of our own
	case c.link.rate(maxRate) < thinRate:
		return false // pongs and handshakes, which no controller counts, keep a queue there
	case c.link.rate(0) == 0 && k.rate < thinRate && c.yield() < poorYield:
		return false // such a link's full queue lets no train through, and drops more than a neighbour's would
	case now < c.competition.peersTo && c.canOutwait(fair):
		return false
	case now < c.competition.rivalsTo && now < c.link.at+2*c.rtt+trainEvery && rounds > 0 && k.rate < yieldedShare*fair && k.stretch < 0.3:
		return true // the TCP that we competed with has only paused
	case c.round > slowRound && c.link.even() && timed && rounds >= promptRounds && r.queue > suspectQueue && k.expected() < fair/2 && k.stretch < 0.3:
		return true // most of such a round trip may be a queue that was there before us
	case c.young() && long && !c.startsExplain(fair) && timed && k.expected() < fair && k.stretch < 0.3:
		return true // it was there before us
	case r.queue > c.Tolerance() && c.overflowed(3) && timed && k.expected() < fair && k.stretch < 0.3:
		return true // senders like us do not fill a buffer
	case c.mayBePeers(now, fair), (!long || c.standing.previous < peerQueue) && rounds <= patientRounds:
		return false
	case now > c.link.at+2*c.rtt+trainEvery:
		return rounds > patientRounds && k.stretch < 0.3 // there may be too little to make trains of, or the peer may not time them
	}
	return timed && (k.rate < fair && rounds > promptRounds || !r.Full && rounds > patientRounds || c.link.uneven() && rounds > 2*patientRounds)
}

// startsExplain reports a queue that we saw grow, on a link that a few new sessions overrun.
func (c *Controller) startsExplain(fair float64) bool {
	return c.standing.first <= peerQueue && startRate(c.flight.usualTrip) >= fair/2
}

// mayBePeers reports whether senders like us would explain the queue. They keep a short one for good,
// and a long one for a few rounds after one of them has started.
func (c *Controller) mayBePeers(now time.Duration, fair float64) bool {
	switch s := &c.standing; {
	case now < c.competition.rivalsTo, c.capacity.rate < peerShare*fair:
		return false
	case s.round.highest >= peerQueue:
		return s.long < drainRounds
	}
	return !c.link.uneven() && c.noise > sharedNoise && !c.lossFitsTCP() // a quiet delay may be a longer route
}

// lossFitsTCP reports whether a TCP that keeps a short buffer full would lose as much as we do.
func (c *Controller) lossFitsTCP() bool {
	lasting := c.loss.rare.Value
	return lasting >= rareFloor && (c.young() || min(lasting, c.loss.Measured()) <= HopelessLoss)
}

// canOutwait reports whether a queue may still be left to senders like us: they do not keep it full, and leave us a little of that fair rate.
func (c *Controller) canOutwait(fair float64) bool {
	rounds := c.standing.rounds
	return rounds <= patientRounds || rounds <= peerRounds && !c.overflowed(3) && c.capacity.rate > max(fair/12, minStartRate/2)
}

// yielded reports whether the capacity has fallen since the queue was last on target.
func (c *Controller) yielded() bool {
	before := c.standing.before
	if c.link.even() {
		before = min(before, c.link.rate(before))
	}
	return c.capacity.rate <= 0.8*before
}

// overflowed reports whether the queue has dropped packets in this round, by so many standard errors.
func (c *Controller) overflowed(errors float64) bool {
	o, usual := &c.standing.round, c.policer.usual()
	chance := math.Sqrt(usual * c.policer.burst * (1/(o.loss.Weight+1) + 1/(c.policer.background.Weight+1)))
	return o.highest > c.standing.highest*7/8 && o.loss.Value > usual+errors*chance
}

// nearlyFull reports whether someone else's queue may overflow before we can hear of it.
func (c *Controller) nearlyFull(now time.Duration, r reading) bool {
	return c.competition.on && r.delay > c.standing.highest*3/4 ||
		c.young() && r.queue > peerQueue && c.capacity.stretch < 0.2 && c.share(now) < 0.6
}

// ageBase sets how soon a path's least delay is forgotten. It must outlast a queue
// that stands, but follow a drifting clock while our own drains keep showing it.
func (c *Controller) ageBase(now time.Duration, s Stamp, base *Floor) {
	switch m := &c.competition; {
	case m.on && now < max(m.since, m.fullAt)+fullMemory:
		base.turnAt = max(base.turnAt, now+drainEvery)
	case s.Full && c.standing.rounds == 0 && c.capacity.settled && now > m.queuedAt+baseWindow && c.share(now) > 0.6:
		base.turnAt = min(base.turnAt, now+drainEvery*4/3)
	}
}
