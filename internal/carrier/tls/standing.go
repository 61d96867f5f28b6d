package tls

import (
	"cmp"
	"time"
)

// A queue of our own shrinks with what we have in flight. A delay that stands while
// we halve that, or while we send next to nothing, is a neighbour's queue or a longer route.

const (
	// Jitter seldom explains a longer delay.
	standingQueue = 40 * time.Millisecond
	// Jitter lifts a busy connection's round trip by about jitterGain times its deviation, beyond what a queue gives that.
	jitterGain, queueDeviation = 6, 2 * time.Millisecond
	// A delay stands if, for so many laps and so long, it keeps standingShare of its peak.
	standingLaps, standingTime, standingShare = 3, time.Second, 0.85
	// With fewer segments in flight to begin with, there was too little to give up.
	yieldSegments = 8
	// On a slow link, so many segments of the session's other carriers explain a long delay.
	siblingSegments = 12
	// A delay that stood while we sent little is remembered for so long.
	sharedFor = 15 * time.Second
	// A longer delay is more likely a slow link's full buffer.
	longestForeign = 1500 * time.Millisecond
)

// A lap is one whole round trip. The governor's rounds are shorter when there is a queue.
type lap struct {
	since           time.Duration
	rtt, peak       time.Duration // the least of its second half, and the longest
	deviation       time.Duration // the least, since a queue that moves raises it only for a while
	rate            float64       // bytes a second that were delivered
	flight          float64       // the most bytes
	delivered, lost uint32        // TCP's counts when it began, and at its end its own
	held            bool          // the pace held the writer back
}

// A streak is a run of laps in which a delay has stood.
type streak struct {
	laps         int
	light        int // the last so many had little in flight
	since        time.Duration
	high         time.Duration // round trip
	flight, most float64       // the most bytes: in it, and since there was last no delay
}

// A standing watches for a delay that is not ours.
type standing struct {
	lap, lastLap lap
	best         float64       // rate of any lap
	lapDeviation time.Duration // the mean of recent laps
	streak       streak
	sharedTo     time.Duration // see sharedFor
}

// endsLap takes a reading, and returns the lap that it ends, if any.
func (s *standing) endsLap(now time.Duration, r reading) (l lap, ok bool) {
	s.lap.flight, s.lap.peak = max(s.lap.flight, float64(r.inFlight)), max(s.lap.peak, r.rtt)
	s.lap.deviation = min(cmp.Or(s.lap.deviation, r.deviation), r.deviation)
	if now-s.lap.since >= r.rtt/2 {
		s.lap.rtt = min(cmp.Or(s.lap.rtt, r.rtt), r.rtt)
	}
	if now-s.lap.since < r.rtt || r.delivered == s.lap.delivered {
		return l, false
	}
	l, s.lap = s.lap, lap{since: now, delivered: r.delivered, lost: r.lost}
	l.delivered, l.lost = r.delivered-l.delivered, uint32(max(int32(r.lost-l.lost), 0))
	l.rate = float64(l.delivered) * float64(r.segment) / (now - l.since).Seconds()
	s.lapDeviation += (l.deviation - s.lapDeviation) / 8
	s.lastLap, s.best = l, max(s.best, l.rate)
	return l, true
}

// jitterDelay returns the delay that jitter explains.
func (s *standing) jitterDelay() time.Duration {
	return jitterGain * max(s.lapDeviation-queueDeviation, 0)
}

// stands takes a lap, and reports whether the delay has proved not to be ours.
func (g *governor) stands(now time.Duration, l lap) bool {
	s, excess := &g.streak, l.rtt-g.last.minRTT
	// A buffer that we overflow has a steady delay too.
	if excess < targetQueue+g.jitterDelay() || excess > longestForeign || l.lost > l.delivered+1 {
		*s = streak{}
		return false
	}
	if s.laps == 0 || float64(excess+targetQueue) < standingShare*float64(s.high-g.last.minRTT) {
		*s = streak{since: now, most: s.most}
	}
	s.laps, s.high, s.flight, s.most = s.laps+1, max(s.high, l.rtt), max(s.flight, l.flight), max(s.most, l.flight)
	s.light++
	if l.held || l.flight > g.window/4 || excess < standingQueue+g.jitterDelay() {
		s.light = 0
	} else if s.light >= standingLaps && g.tcpCanFill() {
		g.sharedTo = now + sharedFor
	}
	segment, flight := float64(g.last.segment), max(g.limit(), l.flight)
	switch {
	case l.held && now < g.sharedTo && excess > standingQueue:
		return true
	case s.laps <= standingLaps || now < s.since+standingTime || g.best*excess.Seconds() < siblingSegments*segment:
		return false
	case excess > standingQueue+g.jitterDelay() && s.flight >= yieldSegments*segment && max(s.flight, g.best*g.last.minRTT.Seconds()) >= firstWindow*segment && flight <= s.flight/2:
		return true
	}
	// With weaker signs, the delay must outlast a dip of any sibling that competes.
	return now > s.since+dipSlot*3/2 && !g.dipping && s.most >= yieldSegments*segment && flight <= s.most/3
}
