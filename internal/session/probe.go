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
	keepAliveMin, keepAliveMax = 23 * time.Second, 27 * time.Second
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
	s.now, s.activeAt = now, now
	for _, p := range s.paths {
		p.probeAt, p.askedAt = now, now-keepAliveMax
	}
}

// LastHeard returns when the last packet arrived.
func (s *Session) LastHeard() Time { return s.heardAt }

// Expiry returns when the exit gives the session up unless it hears from the
// client. An idle client may have lost its carriers a whole keep-alive period
// after it was last heard.
func (s *Session) Expiry() Time {
	t := s.heardAt + ResumeWindow + expiryMargin
	if s.heardIdle {
		t += keepAliveMax
	}
	return t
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
	if p.health.Silent() {
		return s.retryAt(p)
	}
	switch {
	case p.clogged():
		return p.probeAt // the relay may have dropped the last of what it held
	case !client:
		return Never
	case p.askedAt+health.MinGap < s.roundAt:
		return s.roundAt
	case s.watching(p) || p.receipted == 0:
		return s.routineAt(p)
	case p.health.Awaiting() || p.heardAt < p.askedAt+p.delay.Least()*3/4:
		// What ended the silence was the answer to an earlier question.
		return p.askedAt + max(p.timeout(), health.MinGap)
	}
	return s.keepAliveAt
}

// routineAt returns when to ask a path that owes no answer.
func (s *Session) routineAt(p *path) Time {
	// The low bits of the time are as good a jitter as any.
	early := func(gap time.Duration) time.Duration { return gap - p.askedAt.Abs()*997%(gap/8) }
	switch {
	case p.kind == Ordered:
		return p.health.NextAsk(early(health.MinGap)) // TCP's stalls need all the patience there is
	case s.Crowded():
		return p.askedAt + early(health.MaxGap)
	}
	return p.health.NextAsk(early(s.timing(p).Gap()))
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
		at = min(at, max(lastCall, p.askedAt+health.DenseGap)+s.crowd.queue/3)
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
	gap := health.DenseGap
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
