package session

import (
	"time"

	"larchway.example/larchway/internal/session/health"
)

const (
	// idleAfter is how long after the last stream byte or datagram the client
	// stops relying on its carriers. A session counts as idle after 10 s; the
	// client probes a little longer, so that the exit hears from it as such.
	idleAfter = 10*time.Second + expiryMargin
	// It goes on until it has asked this long after that byte.
	watchFor = idleAfter - health.MinGap
	// Keep-alives stay under the 30 s after which a NAT may forget a flow.
	keepAliveMin, keepAliveMax = 23 * time.Second, KeepAlive
	// expiryMargin covers the gap between probes and the way to the exit.
	expiryMargin = 2 * time.Second

	// parkedProbes is the gap between questions on an abandoned path.
	parkedProbes = time.Second
	// A parked path is probed during an idle session's keep-alive round for this long.
	roundLength = 2 * time.Second
)

// cleanQuestions is how many bench a path on a link that loses nothing.
var cleanQuestions = time.Duration(health.QuestionsAt(0, 0).ToBench)

// Idle reports whether the session has carried nothing for so long that the
// client only keeps its carriers alive.
func (s *Session) Idle() bool { return s.now-s.activeAt >= idleAfter }

// Wake makes the client leave idleness and probe every path now, as it should
// after sleep or a change of network.
func (s *Session) Wake(now Time) {
	s.activeAt = now
	s.Probe(now)
}

// Probe is Wake for one round, after which an idle client is still idle.
func (s *Session) Probe(now Time) {
	s.now = now
	for _, p := range s.paths {
		p.probeAt, p.askedAt = now, now-keepAliveMax
	}
}

// LastHeard returns when the last packet arrived.
func (s *Session) LastHeard() Time { return s.heardAt }

// Worked returns when the latest round trip began, on any path.
func (s *Session) Worked() (t Time) {
	for _, p := range s.paths {
		t = max(t, p.health.Worked())
	}
	return t
}

// Expiry returns when the exit gives the session up unless it hears from the
// client. An idle client may have lost its carriers a whole keep-alive period
// after it was last heard.
func (s *Session) Expiry() Time {
	if s.heardIdle {
		return s.heardAt + keepAliveMax + ResumeWindow + expiryMargin
	}
	return s.heardAt + LongestAbsence
}

// probeAt returns when p should next be asked for an answer, if nothing else asks.
func (s *Session) probeAt(p *path) Time {
	client := s.config.Role == Client
	if p.health.State() == Abandoned {
		switch {
		case !client && (s.Delivering() || p.probeAt > s.heardAt+keepAliveMin):
			// It asks along with its answers. In total silence it also asks
			// unprompted for a while, since a packet from outside revives a
			// carrier at no cost to the client's dials.
			return Never
		case s.Idle() && s.Delivering() && s.now-s.roundAt > roundLength:
			return s.keepAliveAt
		}
		return p.probeAt
	}
	at := s.questionAt(p)
	if client && p.health.Awaiting() && s.watching(p) {
		at = min(at, s.insistAt(p))
	}
	return at
}

// insistAt returns when to ask a path that is relied on, if no round trip comes
// first. On a long route that is before the last question can be answered. And in
// a download, packets and receipts can both keep coming without proving one.
func (s *Session) insistAt(p *path) Time {
	gap := s.routineGap(p)
	if p.kind == Ordered {
		gap = health.MaxGap // the carrier resends the last
	}
	if p.health.Silent() {
		return p.askedAt + gap
	}
	return max(p.health.Worked()+gap+p.timeout(), p.probeAt)
}

// questionAt returns when a path that is not abandoned is next due a question.
func (s *Session) questionAt(p *path) Time {
	switch {
	case p.health.Silent():
		return s.retryAt(p)
	case p.clogged():
		return p.probeAt // the relay may have dropped the last of what it held
	case s.config.Role != Client:
		return Never
	case p.askedAt+health.MinGap < s.roundAt:
		return s.roundAt
	case s.watching(p) || p.receipted == 0:
		if p.kind == Unordered && s.Crowded() {
			return p.askedAt + s.routineGap(p)
		}
		return p.health.NextAsk(s.routineGap(p))
	case p.health.Awaiting():
		// What ended the silence was the answer to an earlier question.
		return p.askedAt + max(p.timeout(), health.MinGap)
	}
	return s.keepAliveAt
}

// routineGap returns how long a path that is relied on may go unasked.
func (s *Session) routineGap(p *path) time.Duration {
	gap := health.MaxGap
	if p.kind == Ordered {
		gap = health.MinGap // TCP's stalls need all the patience there is
	} else if !s.Crowded() {
		// Behind a long queue, answers must follow each other within what is left.
		gap = min(s.timing(p).Gap(), max((health.AbandonWithin-p.lastTrip)/2, 2*health.DenseGap))
	}
	// The low bits of the time are as good a jitter as any.
	return gap - p.askedAt.Abs()*997%(gap/8)
}

// watching reports whether the client will ask p again before its next keep-alive.
func (s *Session) watching(p *path) bool { return p.askedAt < s.activeAt+watchFor }

// retryAt returns when to ask p again while it owes an answer.
//
// Retries are dense when something may be waiting for them. Otherwise each gets
// the time to be answered, for as long as the 3 s allow. Most sessions are
// quiet, so that keeps a crowd from multiplying the load on a saturated link.
func (s *Session) retryAt(p *path) Time {
	client := s.config.Role == Client
	if p.receipted == 0 && client && p.next < 3 && !s.thrifty {
		return p.askedAt + maxReceiptDelay // the exit cannot use the join until it hears
	}
	t := s.timing(p)
	overdue := p.health.Overdue(t)
	switch {
	case s.Crowded():
		// One retry for each timeout on a link that was clean, and more by its usual loss.
		return max(overdue, p.probeAt, p.askedAt+t.Timeout*cleanQuestions/time.Duration(t.ToBench))
	case !client || p.kind == Ordered:
		return max(overdue, p.probeAt)
	}
	at, lastCall := overdue, p.health.LastCall(t)
	if s.activeAt < overdue-2*t.Timeout {
		at = max(at, min(p.askedAt+t.Timeout, lastCall))
	}
	if !s.thrifty && p.receipted > 0 {
		// A long round trip leaves no time to wait for an answer. As far as a
		// queue is the reason, asking more adds to it.
		at = min(at, max(lastCall, p.askedAt+p.health.RetryGap(p.askedAt, t))+s.crowd.queue/3)
	}
	return max(at, p.probeAt)
}

// keepAlive starts a round of probes on all paths at once when one is due, so
// that a phone's radio wakes once for them all.
func (s *Session) keepAlive() {
	if s.Idle() && s.now < s.keepAliveAt {
		return
	}
	if s.Idle() {
		s.roundAt = s.now
	}
	if s.keepAliveAt < s.now+keepAliveMin-time.Second {
		s.keepAliveAt = s.now + keepAliveMin + s.jitter(keepAliveMax-keepAliveMin-2*health.MinGap)
	}
}

func (s *Session) probed(p *path) {
	gap := p.health.RetryGap(s.now, s.timing(p))
	switch {
	case p.health.State() == Abandoned:
		gap = parkedProbes
		if s.Crowded() {
			gap = max(gap, min(s.crowd.queue, 3*gap))
		}
	case p.kind == Ordered:
		gap = health.MinGap // the carrier resends the first
	case !p.health.Silent() && s.watching(p):
		s.roundAt = s.now // the others go along, and share its wake-ups
	}
	p.probeAt = s.now + gap*3/4 + s.jitter(gap/2)
}

func (s *Session) jitter(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d)))
}
