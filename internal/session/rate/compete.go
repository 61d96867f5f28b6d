package rate

import "time"

const (
	// fairShare is under a half, so that two senders like us still drain the queue.
	fairShare = 0.49
	// pushGain times what arrives is sent in the next round. Less would yield
	// to BBR, which keeps a short buffer overflowing.
	pushGain = 1.45
	// No TCP does that to a deep buffer, or drops crowdDrops for long. That takes a crowd.
	crowdGain, crowdDrops = 1.12, 0.22
	// A retreat begins below retreatYield, and keeps retreatShare of the rate for retreatRounds.
	retreatYield, retreatShare, retreatRounds, retreatEvery = 0.85, 0.6, 4, 10 * time.Second

	// Where relays resend, they take what little a retreat leaves, so retreats are further apart by resendsPatience.
	resendsPatience = 30 * time.Second

	// adjustFor is how long BBR goes on as if it had the link to itself.
	adjustFor = 4 * time.Second
	// calmFor outlasts the pauses that TCP makes.
	calmFor = time.Second
	// fullMemory outlasts the time that TCP takes to fill a deep buffer again.
	fullMemory = time.Minute
	// A delay that is level for so many rounds, and so long, is a longer route.
	levelRounds, levelFor = 4, time.Second
)

// competition is how the sender holds its own against TCP. It takes up to half of
// the link, whatever the queue. If that was ours after all, half drains it too.
//
// Three senders that did so would keep the queue full for each other. But all see it overflow
// at the same time, so each then retreats, and stops competing if that empties it.
type competition struct {
	on bool
	// A short queue may be that of senders like us. The rate is then only held, to test for a longer route.
	tentative bool
	since     time.Duration
	first     time.Duration // the delay then
	queuedAt  time.Duration // when the last round with a queue ended
	fullAt    time.Duration // and the last in which it overflowed

	dropped     float64 // the share of packets that the queue has dropped of late
	retreat     int     // rounds left
	resume      float64 // the rate after them
	nextRetreat time.Duration
	crowd       bool          // the last retreat was from what looked like a crowd
	peersTo     time.Duration // the others retreated too, and are taken for senders like us until then
	rivalsTo    time.Duration // the others kept their queue up against us, and are taken for TCP until then

	level, levelAt time.Duration // the delay has been about level since then
	levels         int           // in so many rounds
}

// againstTCP reports a competition for a queue that has overflowed, and so is no longer route.
func (m *competition) againstTCP(now time.Duration) bool {
	return m.on && m.fullAt > 0 && now < m.fullAt+fullMemory
}

// Competing reports that someone else keeps a queue on the link.
func (c *Controller) Competing() bool { return c.competition.on }

func (c *Controller) beginCompeting(now time.Duration) {
	m, k, s := &c.competition, &c.capacity, &c.standing
	m.on, m.since, m.queuedAt, m.levels, m.levelAt = true, now, now, 0, now
	m.first = min(s.round.highest, LongQueue)
	m.tentative = m.first < peerQueue && !m.againstTCP(now)
	if fair := fairShare * c.link.rate(0); k.rate < peerShare*fair {
		k.rate = max(k.rate, min(s.before, fair/2)) // we have yielded in vain
	}
	k.rate, k.settled, c.target.overshoot = k.expected(), true, min(c.target.overshoot, s.overshoot)
	if c.young() {
		k.rate = max(k.rate, fairShare/4*c.link.rate(0))
	}
	if !m.againstTCP(now) && !c.overflowed(3) {
		s.highest = s.round.highest
	}
}

// holdShare takes a reading during a competition, and keeps the rate within bounds.
func (c *Controller) holdShare(now time.Duration, r reading, v interval) {
	k, before := &c.capacity, c.standing.before
	fair := fairShare * c.link.rate(before)
	if !c.link.even() && r.delay < c.competition.first+2*c.Tolerance()+2*c.noise && c.competition.dropped < crowdDrops/2 {
		fair = max(fair, min(fairShare*before, 8*fair))
	}
	k.rate, k.usual = min(max(k.rate, min(fair/8, minStartRate)), fair), fair
	if k.stretch > 0.5 {
		k.rate = follow(k.rate, v.sent, v.took, capacityMemory) // the link has slowed, and trains will soon say so
	}
}

// compete takes a round of competition, and ends that or sets the rate for the next.
func (c *Controller) compete(now time.Duration) {
	m, k, o := &c.competition, &c.capacity, &c.standing.round
	calm := o.queue <= max(c.leastTarget(), min(peerQueue, c.standing.highest/2))
	if !calm {
		m.queuedAt = now
	}
	if calm && now >= m.queuedAt+c.patience() || c.levelled(now) {
		m.on, c.rerouted, c.standing.rounds = false, !calm, 0
		switch k.calm = calmRounds; {
		case m.retreat > 0:
			k.calm, k.usual, m.retreat = 0, k.rate, 0
			if m.crowd {
				m.peersTo, m.rivalsTo = now+fullMemory, 0
			}
		case c.rerouted && (!m.tentative || now > m.peersTo):
			k.rate, k.settled = max(k.rate, 0.9*c.standing.before), c.standing.settled
		}
		return
	}
	m.tentative = m.tentative && !c.overflowed(3)
	if m.tentative {
		if o.lowest > m.first+c.Tolerance() {
			m.on, c.standing.rounds, c.standing.before = false, 0, k.rate/2
		}
		return
	}
	if now > m.since+adjustFor {
		m.rivalsTo = now + fullMemory
	}
	yield := 1.0
	if c.overflowed(1) {
		yield = max((1-o.loss.Value)/(1-c.policer.usual()), 0.5)
	}
	if c.overflowed(3) {
		m.fullAt = now
	}
	m.dropped += (1 - yield - m.dropped) / 16
	// A relay's resends and repeats meet a full queue in bursts, and lose that much beside one BBR.
	crowd := o.highest > c.flight.trip*3/2 || m.dropped > crowdDrops && !c.policer.resends
	switch {
	case yield < retreatYield && m.fullAt == now && m.retreat == 0 && (crowd || now >= m.nextRetreat && k.rate > k.usual/4 && c.flight.total > learningBytes):
		m.retreat, m.resume, m.nextRetreat = retreatRounds, k.rate*yield, now+max(retreatEvery, 40*c.rtt)
		if c.policer.resends {
			m.nextRetreat += resendsPatience
		}
		k.rate, m.crowd = k.rate*retreatShare*yield, crowd
	case calm && (m.retreat > 0 || !m.againstTCP(now)):
	case m.retreat > 0 && o.lowest < c.standing.previous*7/8:
	case m.retreat > 1:
		m.retreat, k.rate = m.retreat-1, k.rate*yield
	case m.retreat == 1:
		m.retreat, k.rate = 0, m.resume
	case crowd && m.fullAt > 0 && now < m.fullAt+2*c.rtt:
		k.rate *= crowdGain * yield
	case crowd:
		k.rate *= crowdGain * crowdGain
	case now < m.since+adjustFor:
		k.rate, m.dropped = k.rate*max(pushGain*yield, 1), min(m.dropped, crowdDrops/2)
	default:
		k.rate *= pushGain * yield
	}
}

// patience returns how long the queue must stay short for the competition to end.
func (c *Controller) patience() time.Duration {
	m := &c.competition
	patience := min((m.queuedAt-m.since)/4, calmFor)
	if m.retreat == 0 && m.againstTCP(m.queuedAt) {
		patience = calmFor
	}
	if m.retreat == 0 && c.standing.round.queue > 2*c.Tolerance() {
		return 4 * patience // BBR takes seconds to build its queue again
	}
	return patience
}

// levelled takes a round of competition, and reports whether the delay is too level for a queue.
func (c *Controller) levelled(now time.Duration) bool {
	m, lowest := &c.competition, c.standing.round.lowest
	moved := (lowest - m.level).Abs() - max(c.emptyQueue(), c.noise)
	m.levels++
	if c.standing.highest < peerQueue && !m.againstTCP(now) {
		// A route may wander by that much, so only each round's step counts.
		m.level, m.levelAt = lowest, now
		if moved > c.rtt/50 {
			m.levels = 0
		}
		return m.levels >= levelRounds
	}
	if moved > time.Millisecond || m.fullAt > 0 && now < m.fullAt+2*c.rtt {
		m.level, m.levelAt, m.levels = lowest, now, 0
	}
	// A delay that has moved for long must be level for longer, since CUBIC lingers below a full buffer.
	return m.levels >= levelRounds && now >= m.levelAt+min(max(levelFor, 2*(m.levelAt-m.since)), baseWindow)
}
