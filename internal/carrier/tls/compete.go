package tls

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// Steering by delay yields to any delay, and that ends only if the delay is ours. Once one stands, the governor
// takes its window back. If the delay does not move for that either, it is the route's. Otherwise
// the governor competes: it adds to the round trip a little less than the others do, which wins
// it a little under half of the link.
//
// A relay cannot tell a neighbour from the session's other carriers. But all of those dip together,
// so what a dip leaves of the round trip is the neighbours' alone. See journal/tls-beside-a-neighbour.md.

const (
	// The round trip may grow to this multiple of the others' part.
	ceilingGain = 1.8
	// A lap that overflows the queue leaves this share of the window.
	overflowShare = 0.85
	// A lap may lengthen a queue that is nearly full by this share of the round trip.
	push = 0.1
	// A delay is a route's if it moves by under levelSpread of itself, for so many laps after the window is restored.
	levelSpread, levelLaps = 0.06, 3
	// A dip speaks against a neighbour if it shows that we have over mostShare of the link. TCP pauses
	// after a loss, so up to mostTrust such dips are outweighed by earlier ones.
	mostShare, mostTrust = 0.66, 2
)

// A competition is the governor's state beside a delay that is not ours. Its durations are round trips.
type competition struct {
	on        bool
	theirs    time.Duration // without the session's bytes
	full      time.Duration // at which the queue last overflowed, or zero
	low, high time.Duration // since the delay began to stand
	jitter    time.Duration // when it began
	laps      int           // since it began
	empty     int           // laps in a row with no queue
	trust     int           // dips that showed a neighbour, less those that did not

	// Before the latest dip, until that is judged: the round trip then, and the least ever.
	before, floor time.Duration
	// The least since that dip began, and in the one before.
	lowest, lastLowest time.Duration
}

// watchOthers takes each reading.
func (g *governor) watchOthers(now time.Duration) {
	c := &g.competition
	l, ended := g.endsLap(now, g.last)
	if c.on {
		g.measureTheirs(now)
	}
	if ended && c.on {
		g.compete(l)
	} else if ended && g.stands(now, l) {
		*c = competition{on: true, theirs: l.rtt, low: l.rtt, high: g.streak.high, jitter: g.last.deviation}
		g.window, g.dipping, g.policed = max(g.window, g.streak.flight*3/4), false, false
	}
}

// tcpCanFill reports that the link loses too little to keep a neighbour's TCP from filling its queue.
func (g *governor) tcpCanFill() bool { return g.lasting.Value < rate.HopelessLoss }

// measureTheirs dips for one round trip, along with the session's other carriers, and takes the result.
func (g *governor) measureTheirs(now time.Duration) {
	c := &g.competition
	g.dipping = g.dipping && now < g.dipTo
	if c.before == 0 {
		if at, ok := g.dipDue(now, g.last.rtt, 1); ok {
			c.before, c.lowest, c.floor = max(g.last.rtt, g.lastLap.rtt), g.last.rtt, g.last.minRTT
			g.dip(at, c.before)
			g.dipping = g.heavy()
			if g.dipping && !g.lastLap.held { // short flights only watch
				g.window = min(g.window, max(g.lastLap.flight, g.window/2))
			}
		}
		return
	}
	c.lowest = min(c.lowest, g.last.rtt)
	if now < g.dipAt+c.before*9/4 {
		return
	}
	share := min((1-c.lowest.Seconds()/c.before.Seconds())/(1-dipShare), 1)
	theirs := time.Duration((1 - share) * float64(c.before))
	if c.trust > 0 && g.lastLap.flight > 2*firstWindow*float64(g.last.segment) {
		theirs = max(theirs, c.theirs*3/4) // the neighbour may have paused just then
	}
	c.theirs, c.before = theirs, 0
	// A dip that empties the queue ends at the floor. Falling through that shows only that we began behind a neighbour.
	// Jitter lifts the floor of a busy connection, whose dips then all end at about the same height.
	if share > mostShare || (c.lowest-c.floor).Abs() < targetQueue || (c.lowest-c.lastLowest).Abs() < targetQueue+2*c.jitter {
		c.trust--
	} else {
		c.trust = min(c.trust+1, mostTrust)
	}
	c.lastLowest = c.lowest
	if c.trust < 0 {
		g.stopCompeting()
	}
}

// compete takes a lap, and sets the window for the next.
func (g *governor) compete(l lap) {
	c := &g.competition
	c.laps, c.theirs = c.laps+1, min(c.theirs, l.rtt)
	c.low, c.high = min(c.low, l.rtt), max(c.high, l.rtt)
	g.busy = max(g.busy-2, 0)
	if l.held {
		g.busy = min(g.busy+4, 2*bulkRounds)
	}
	c.empty++
	if l.rtt > g.last.minRTT+targetQueue+g.jitterDelay() {
		c.empty = 0
	}
	room := max(ceilingGain*c.theirs.Seconds(), (g.last.minRTT+standingQueue).Seconds()) / l.rtt.Seconds()
	switch {
	case c.laps == levelLaps && float64(c.high-c.low) < levelSpread*float64(c.low-g.last.minRTT):
		g.detour, g.last.minRTT = c.low, c.low
		g.stopCompeting()
		g.foreign, g.noise, g.lastExcess, g.tooMuch, g.swing = 0, 0, 0, 0, swingMeter{} // all were of the old route
	case c.empty >= standingLaps, c.laps >= levelLaps && !g.tcpCanFill():
		g.stopCompeting()
	case !g.bulk() && g.window < 2*firstWindow*float64(g.last.segment) && (room < 1 || !l.held): // short flights do no harm
	case g.exceeds(float64(l.lost), float64(l.lost+l.delivered)):
		g.window, c.full = g.window*min(overflowShare, (1+room)/2), max(l.peak, c.full-c.full/8)
	case room < 1 && l.flight > g.window/2:
		g.window *= (1 + room) / 2
	case room > 1 && l.held && !g.dipping && g.tcpCanFill():
		gain := (1 + 3*room) / 4
		if c.full > 0 {
			// Only our share of the queue grows with the window.
			gain = min(gain, 1+max(c.full.Seconds()/l.rtt.Seconds()-1, push)/max(1-c.theirs.Seconds()/l.rtt.Seconds(), 2*push))
		}
		g.window = max(g.window, min(g.window*gain, paceGain*l.rate*room*l.rtt.Seconds()))
	}
	g.window = max(g.window, minWindow*float64(g.last.segment))
}

// stopCompeting goes back to steering by delay.
func (g *governor) stopCompeting() {
	if g.bulk() { // or its siblings would take its queue for a neighbour's
		g.window *= min(max((g.last.minRTT+standingQueue).Seconds()/g.lastLap.rtt.Seconds(), dipShare), 1)
	}
	g.competition.on, g.streak, g.sharedTo, g.dipping = false, streak{}, 0, false
}
