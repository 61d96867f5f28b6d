package tls

import "time"

// A radio link's rate changes within each round trip, and a rise is of use only to
// bytes that are already in its queue. So on a link that varies, the governor keeps a
// longer queue there, which is called the cushion. See journal/tls-on-varying-links.md.

const (
	// The swing is the mean of so many changes in the delay, and one counts for at most maxSwingStep.
	swingRounds, maxSwingStep = 24, 100 * time.Millisecond
	// On a steady link, the bursts of a session's other carriers move the delay by less than this.
	steadySwing = 7 * time.Millisecond
	// The cushion is cushionGain times the swing beyond that. One longer than maxCushion
	// adds little to a download, and makes much more of a call late.
	cushionGain, maxCushion = 8, 70 * time.Millisecond
	// A carrier of short flights bears up to so many cushions.
	maxCushions = 4
	// When a fade ends, the window heads for its mean over so many rounds, or so many times itself.
	usualRounds, regainGain = 64, 2.5
)

// A swingMeter measures how much a link's rate varies, by how far the delay moves from one round to the next.
type swingMeter struct {
	mean        time.Duration
	rounds      int
	rtt, endsAt time.Duration // of the last round
	emptyAt     time.Duration // when a round last met no queue
}

// add takes a round. grain is the time that one segment takes, by which any delay moves.
func (m *swingMeter) add(now time.Duration, t tally, minRTT, grain time.Duration) {
	if t.since == m.endsAt { // or a dip came between them
		m.rounds = min(max(m.rounds+1, swingRounds/2), swingRounds)
		m.mean += (min(max((t.rtt-m.rtt).Abs()-grain, 0), maxSwingStep) - m.mean) / time.Duration(m.rounds)
	}
	m.rtt, m.endsAt = t.rtt, now
	if t.rtt-minRTT < targetQueue {
		m.emptyAt = now
	}
}

func (m *swingMeter) cushion() time.Duration {
	return min(cushionGain*max(m.mean-steadySwing, 0), maxCushion)
}

// cushion returns how much longer than on a steady link the queue may be.
func (g *governor) cushion() time.Duration {
	// Under heavy loss a flight crosses the queue several times.
	share := max(1-2*g.lasting.Value, 0)
	// A carrier of short flights must not yield to the cushion that a sibling's bulk keeps.
	// Bulk has a small window only where many share the link, and their swings are then each other's.
	if !g.bulk() {
		share *= min(max(2*firstWindow*float64(g.last.segment)/g.window, 1), maxCushions)
	}
	return max(time.Duration(share*float64(g.swing.cushion()))-g.foreign, 0)
}

// fillsCushion reports that steering towards the cushion is the faster way to grow.
func (g *governor) fillsCushion(now, cushion time.Duration) bool {
	return !g.policed && !g.overflowing() && cushion.Seconds()/g.roundTrip().Seconds()/2 > g.gain(now)
}

// drainsByItself reports a link whose queue comes and goes, so that a dip would show nothing new.
func (g *governor) drainsByItself(now time.Duration) bool {
	return g.dipped && g.swing.cushion() > targetQueue && now < min(g.queuesTo, g.swing.emptyAt+2*dipSlot)
}
