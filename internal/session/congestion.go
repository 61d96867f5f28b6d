package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// Repair, repeated receipts and dense probes all answer loss with more packets.
// Under load the controller keeps those within the link's rate. A session that
// only trickles never meets its controller, and many such behind one full
// queue would answer its drops by filling it further. Such a session therefore
// takes loss that comes with a queue for congestion: it goes on sizing its
// redundancy by the loss that it saw before, and waits for each answer.

const (
	// congestedQueue is more than a radio's wake-up usually adds.
	congestedQueue = 100 * time.Millisecond
	// It is over only below drainedQueue. If those of a crowd that see a little less
	// went back to their copies, they would keep the queue full for all.
	drainedQueue = congestedQueue / 4
	// A full queue dips whenever a few of its senders pause.
	// One that has lasted is remembered for longer, or its drops would count as loss in each dip.
	queueMemory, longQueueMemory = 8 * time.Second, 25 * time.Second
	// A delay that lasts for one or two of these is taken for a new route.
	bareMemory = 2 * time.Minute
	// The exit's word that it is overloaded stands until it is heard this much later without it.
	overloadedMemory = 3 * time.Second
	// longestRestraint bounds how late a session finds that its exit has caught up.
	longestRestraint = 8 * time.Second
	// Beyond slowTrip, answers gather. The peer measures nothing by one that has waited a second.
	slowTrip, longestGathering = time.Second, 900 * time.Millisecond
	// A session trickles while it carries under trickleBytes in a trickleSpan.
	trickleBytes, trickleSpan = 8 << 10, 10 * time.Second
)

// congestion is what a session knows of the queue that all its paths share.
type congestion struct {
	bare         rate.Floor    // the round trip with no queue
	queue        time.Duration // by how much even the quickest path exceeds that, beyond jitter
	queuedFrom   Time
	queuedTo     Time
	backoff      time.Duration // see Session.BackOff
	trip         time.Duration // the latest round trip, on any path
	spells       spells
	overloadedTo Time
	backlogTo    Time // the exit has more to send than it may

	// The session's total payload when the last two spans began.
	turnAt        Time
	start, latest uint64
}

// measureCongestion takes p's latest round trip.
func (s *Session) measureCongestion(p *path) {
	s.congestion.trip = p.lastTrip
	if p.SelfPaced {
		return
	}
	c, quickest := &s.congestion, p.lastTrip
	c.bare.Add(s.now, p.lastTrip, bareMemory)
	for _, o := range s.paths {
		if !o.SelfPaced && o.lastTrip > 0 && s.standing(o) != standingNone {
			quickest = min(quickest, o.lastTrip)
		}
	}
	c.spells.add(s.now, quickest)
	s.NoteQueue(s.now, max(quickest-c.bare.Value()-2*p.delay.Noise, 0))
}

// NoteQueue takes how long even the quickest path has waited, beyond jitter.
func (s *Session) NoteQueue(now Time, queue time.Duration) {
	c := &s.congestion
	c.queue = queue
	if queue <= congestedQueue && (now >= c.queuedTo || queue <= drainedQueue) {
		return
	}
	if c.queuedTo == 0 || now > c.queuedTo+queueMemory {
		c.queuedFrom = now
	}
	c.queuedTo = now + min(queueMemory+now-c.queuedFrom, longQueueMemory)
}

// Congested reports whether loss is more likely caused by congestion than cured by copies.
func (s *Session) Congested() bool {
	trickles := s.trickles()
	return s.congestion.backoff > 0 || s.now < s.congestion.queuedTo && trickles
}

// trickles reports whether the session has carried almost nothing of late.
func (s *Session) trickles() bool {
	c, total := &s.congestion, s.stats.PayloadSent+s.stats.PayloadReceived
	if s.now >= c.turnAt {
		c.start, c.latest, c.turnAt = c.latest, total, s.now+trickleSpan
	}
	return total-c.start < 2*trickleBytes && total-c.latest < trickleBytes
}

// BackOff tells the session of congestion that it cannot see, or with zero that there
// is none. A path that owes an answer is then asked again only after about gap.
// It is still abandoned on time. An exit's end passes the word on to its client.
func (s *Session) BackOff(gap time.Duration) { s.congestion.backoff = gap }

// restraint returns how long an answer may take while the session backs off, or else zero.
// A slow exit's round trips are too late to be believed of any path, but what is
// repeated sooner only waits behind its first copy, and keeps that queue full.
func (s *Session) restraint() time.Duration {
	if c := &s.congestion; c.backoff > 0 {
		return max(c.backoff, min(c.trip, longestRestraint))
	}
	return 0
}

// gathering returns how long receipts and lazy signals wait for each other.
// Each packet takes a place in a slow exit's queue or a choked link's, beside which this wait is short.
func (s *Session) gathering() time.Duration {
	if c := &s.congestion; c.backoff > 0 && s.config.Role == Client && c.trip > slowTrip {
		return min(c.trip/4, longestGathering)
	}
	if s.turns.proxied {
		return s.proxiedGathering()
	}
	if s.choked() && !s.receiptsQueue() {
		return chokedGathering
	}
	if s.late() {
		return lateGathering
	}
	return 0
}

// ExitOverloaded reports whether the exit has said of late that it is short of CPU.
// Silence does not undo that.
func (s *Session) ExitOverloaded() bool { return s.heardAt < s.congestion.overloadedTo }

// Backlogged reports whether either end has had more to send of late than the link takes.
func (s *Session) Backlogged() bool { return s.now < s.congestion.backlogTo || s.turns.peek() != nil }

// backedOff puts off a probe of p that would be due at the given time.
func (s *Session) backedOff(p *path, at Time) Time {
	gap := s.restraint()
	if gap == 0 || !p.health.Silent() {
		return at
	}
	// The low bits of the time are as good a jitter as any.
	return max(at, p.askedAt+gap/2+p.askedAt.Abs()*997%time.Second*(gap/time.Millisecond)/1000)
}
