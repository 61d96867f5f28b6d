package tls

import (
	"math"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

const (
	lossMemory = 400 // segments
	// maxLoss is the most that is ever put down to the link and not to us.
	maxLoss     = 0.55
	leastShare  = 0.4  // that a cut leaves
	firstCalm   = 0.12 // how far above a background that no dip has measured the loss may be, for growth
	leastMargin = 0.03
	staleShare  = 0.7 // of its weight, that the background keeps in a round that cannot measure it
	// A policer adds to the loss of every round. Chance and fades do not, and each
	// cut for them would make the next more likely, by leaving fewer samples.
	// So a connection waits for so many, unless the link loses little.
	lastingLoss, littleLoss = 5, 0.08

	fadeTime, fadeRun, fadeChance = 40 * time.Millisecond, 8, 1e-7
	fadesFor                      = 10 * time.Second
	maxFadeLoss                   = 0.47 // beyond it, runs of losses are taken for overload
	maxScatter                    = 9

	// One round can miss every fade, however many segments it has.
	leastRound, mostRound = 15, 50
)

// A lossMeter tells the loss that a sender causes, at a policer or a short
// buffer, from the background that the link has anyway.
type lossMeter struct {
	loss, background rate.Mean
	lasting          rate.Mean // loss, over many fades
	run              int       // segments lost since a reading last showed one delivered
	deliveredAt      time.Duration
	scatter          rate.Mean // the variance of the background, over what independent loss would give
	worse            int       // rounds in a row that lost more than the background
	margin           float64   // how far above the background the loss may stray by chance

	policed  bool          // loss, and not a queue, is what last limited the sender
	waryTo   time.Duration // growth is slow for a while after a cut
	queuesTo time.Duration // for a while after a queue, the link is taken for no policer
	fadesTo  time.Duration // nor after a fade, whose losses say less than their number
	steadyAt time.Duration // rounds that began before decide nothing

	// Repeats hide some losses, and a background that is too low would make the link pass for a policer.
	repeatedAt time.Duration

	dipSchedule
	dipped bool // a dip has measured the background
}

func (m *lossMeter) wary(now time.Duration) bool { return now < m.waryTo }

func (m *lossMeter) fading(now time.Duration) bool {
	return now < m.fadesTo && m.lasting.Value < maxFadeLoss
}

// watchRuns takes the segments that were lost and delivered between two readings, gap apart.
// A fade is a run of losses that lasts, and is too long for chance. A policer
// always lets some through.
func (m *lossMeter) watchRuns(now, gap time.Duration, lost, delivered int) {
	m.run += max(lost, 0)
	if delivered == 0 {
		return
	}
	if gap >= fadeTime {
		m.run -= delivered // nobody watched, and they may have come between the losses
	}
	if now-m.deliveredAt >= fadeTime && m.run >= fadeRun && math.Pow(m.loss.Value, float64(m.run)) < fadeChance {
		// A cut just before was probably for a fade too.
		m.fadesTo, m.waryTo = now+fadesFor, min(m.waryTo, now+fadesFor/4)
	}
	m.run, m.deliveredAt = 0, now
}

// count takes a round, and reports whether it is one to act on.
func (m *lossMeter) count(now time.Duration, t tally, rtt time.Duration, light bool) bool {
	sent := t.lost + t.delivered
	if m.dipping {
		if m.inDip(t, rtt) {
			if !m.dipped && m.repeatedAt <= t.since {
				// What was measured before may have been the siblings' excess.
				m.dipped, m.background.Weight = true, min(m.background.Weight, leastRound)
			}
			m.sampleBackground(t, leastRound)
		}
		if now >= m.dipTo-rtt/2 {
			m.dipping, m.steadyAt = false, now+rtt
		}
		return false
	}
	if t.delivered == 0 && t.lost >= fadeRun/2 && m.lasting.Value < rate.HopelessLoss && m.lasting.Weight > lossMemory/2 {
		m.steadyAt = now + rtt // the link has paused, which a policer never does, and TCP's probes pass for losses
	}
	if t.since < m.steadyAt {
		return false
	}
	m.loss.Add(t.lost/sent, sent, lossMemory)
	m.lasting.Add(t.lost/sent, sent, 8*lossMemory)
	m.worse++
	if t.lost <= min(m.background.Value, maxLoss)*sent {
		m.worse = 0
	}
	if light {
		m.sampleBackground(t, 0)
	}
	return true
}

func (m *lossMeter) sampleBackground(t tally, least float64) {
	if m.repeatedAt > t.since {
		if !m.dipped {
			m.background.Weight *= staleShare // or a few lucky segments at the start would speak for the link
		}
		return
	}
	sent := t.lost + t.delivered
	if p := m.background.Value; lossyUntil < p && p < 1 {
		off := t.lost - p*sent
		m.scatter.Add(off*off/(sent*p*(1-p)), 1, 50)
	}
	m.background.Add(t.lost/sent, min(max(sent, least), mostRound), lossMemory/2)
}

func (m *lossMeter) sawQueue(now, rtt time.Duration) {
	m.queuesTo, m.policed = now+2*dipGap(rtt), false
}

func (m *lossMeter) overflowing() bool {
	return m.loss.Value > min(m.background.Value, maxLoss)+m.margin
}

// exceeds reports whether so many losses among so many segments are more than the background explains.
func (m *lossMeter) exceeds(lost, sent float64) bool {
	usual := min(m.background.Value, maxLoss) * sent
	return lost > usual+2*math.Sqrt(usual)+leastMargin*sent
}

// judge returns the share of its rate that a sender at its limit may keep.
// slow says that a round has few segments.
func (m *lossMeter) judge(now, rtt time.Duration, slow bool) (share float64) {
	background := min(m.background.Value, maxLoss)
	fading, runs := m.fading(now), 0.0
	if fading {
		// Only then: the others' overload of a policer scatters our losses too.
		runs = min(max(m.scatter.Value, 1), maxScatter) - 1
	}
	// Outside a dip, a fade takes more segments.
	variance := (1+runs/dipShare)/m.loss.Weight + (1+runs)/max(m.background.Weight, 1)
	m.margin = max(2*math.Sqrt(background*(1-background)*variance), leastMargin)
	switch p := (background + m.loss.Value) / 2; {
	case !m.dipped:
		// A few segments can all be lucky.
		m.margin = max(min(3*math.Sqrt(p*(1-p)*variance), maxLoss-background), leastMargin)
	case now < m.queuesTo:
		m.margin *= 2
	case m.policed && !fading:
		m.margin *= 0.7 // a policer that was found once needs less proof
	}
	if !m.overflowing() || m.worse < lastingLoss && m.lasting.Value < maxLoss && (background >= littleLoss || slow || fading) {
		return 1
	}
	// By more than our own excess, since others may be adding to it.
	share = max(math.Pow((1-m.loss.Value)/(1-background), 1.5), leastShare)
	m.loss, m.policed = rate.Mean{Value: background, Weight: mostRound}, true
	m.waryTo, m.steadyAt = now+4*dipGap(rtt), now+rtt
	return share
}

// mayGrow reports that the loss is no higher than the background, for all that can be told.
func (m *lossMeter) mayGrow(now time.Duration, starting bool) bool {
	background, calm := min(m.background.Value, maxLoss), m.margin
	if m.wary(now) {
		calm = 0
	} else if now > max(m.queuesTo, m.fadesTo) && !starting {
		calm = 0.02
	}
	if !m.dipped {
		calm = min(calm, firstCalm)
	}
	return !m.dipping && m.loss.Value <= background+calm
}
