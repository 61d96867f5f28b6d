package session

import (
	"time"

	"larchway.example/larchway/internal/session/health"
)

// The client asks a path for an answer when it owes one, when it is new, and as
// a heartbeat: one question for the whole session, on each path in turn. To watch
// a quiet path more closely is its driver's job, which can ask the relay.

const (
	// IdleAfter is how long after the last stream byte or datagram nothing relies on the carriers.
	IdleAfter = 10 * time.Second
	// The heartbeat goes on a little longer, so that the exit hears from the session as an idle one.
	idleAfter = IdleAfter + expiryMargin
	// It goes on until it has asked this long after that byte.
	watchFor = idleAfter - health.MinGap
	// Heartbeats are busyBeat apart for busyFor after that byte, and then quietBeat.
	busyBeat, quietBeat, busyFor = 600 * time.Millisecond, 2400 * time.Millisecond, 500 * time.Millisecond
	// An exit that has had none for missedBeat asks, since its client may be idle after all. The answer
	// must come within the 4.7 s by which LongestAbsence exceeds ResumeWindow.
	missedBeat = quietBeat * 3 / 2
	// An idle session's heartbeats stay under the 30 s after which a NAT may forget a flow.
	keepAliveMax = KeepAlive
	// expiryMargin covers the gap between heartbeats and the way to the exit.
	expiryMargin = 2 * time.Second

	// parkedProbes is the gap between questions on an abandoned path.
	parkedProbes = time.Second
	// An exit asks unprompted for about as long as a NAT remembers a silent flow.
	unpromptedFor = 25 * time.Second
	// An idle session asks such a path only for this long after its driver has said to.
	roundLength = 2 * time.Second
)

// cleanQuestions is how many bench a path on a link that loses nothing.
var cleanQuestions = time.Duration(health.QuestionsAt(0, 0).ToBench)

// Idle reports whether the session has carried nothing for so long that the
// client only keeps its carriers alive.
func (s *Session) Idle() bool { return s.now-s.activeAt >= idleAfter }

// use takes something that has yet to be sent. At the client it is a user's, who now relies on the
// carriers. The exit counts only what wakes its client, since a busy one is given less time to return.
// Bytes that it keeps for a paused reader do not, and nor does a reset.
func (s *Session) use() {
	if s.config.Role == Client {
		s.activeAt = s.now
	}
}

// LastActive returns when the last stream byte or datagram passed.
func (s *Session) LastActive() Time { return s.activeAt }

// Awaited reports whether some stream has an open or bytes that its peer has yet to
// receive, or may have been cut off while the peer was sending.
func (s *Session) Awaited() bool {
	moving := s.heardAt < s.activeAt+busyFor
	for _, st := range s.streams {
		if st.cut == nil && (st.out.Pending() || moving && !st.in.Whole()) {
			return true
		}
	}
	return s.unsent.Len() > 0
}

// Probe has the client ask every path now.
func (s *Session) Probe(now Time) {
	s.now, s.roundAt = now, now
	for _, p := range s.paths {
		p.probeAt, p.askedAt, p.probeWanted = now, now-keepAliveMax, true
	}
}

// Heartbeat brings the next one forward to now.
func (s *Session) Heartbeat(now Time) { s.keepAliveAt = now }

// HeartbeatOn is Heartbeat, and gives that path the next turn.
func (s *Session) HeartbeatOn(now Time, id PathID) {
	s.Heartbeat(now)
	if p := s.path(id); p != nil && p.health.Delivering() && !p.health.Awaiting() {
		for _, o := range s.paths {
			p.askedAt = min(p.askedAt, o.askedAt-1)
		}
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
		case !client && (s.Delivering() || p.probeAt > s.heardAt+unpromptedFor):
			// It asks along with its answers. In total silence it also asks
			// unprompted for a while, since a packet from outside revives a
			// carrier at no cost to the client's dials.
			return Never
		case s.Idle() && s.Delivering() && s.now-s.roundAt > roundLength:
			return Never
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
	if p.Resends {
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
	case p.probeWanted && !p.Resends && !s.Congested():
		return p.probeAt // a takeover counts on these, even while earlier ones are on the way
	case p.health.Silent():
		return s.retryAt(p)
	case p.lagging():
		return p.probeAt // the relay may have dropped the last of what it held
	case s.config.Role != Client:
		if s.heardIdle || s.allFreeze || p.Resends || p.askedAt > s.heardAt+quietBeat {
			return Never
		}
		return s.heardAt + missedBeat // the heartbeats have stopped; see probeAt
	case p.askedAt < s.roundAt:
		return s.roundAt
	case p.receipted == 0:
		return p.health.NextAsk(s.routineGap(p))
	case p.health.Awaiting():
		// What ended the silence was the answer to an earlier question.
		return p.askedAt + max(p.timeout(), health.MinGap)
	}
	return s.heartbeatAt(p)
}

// heartbeatAt returns when the next heartbeat is due, if it is p's turn.
func (s *Session) heartbeatAt(p *path) Time {
	last, turn := p.askedAt, true
	for _, o := range s.paths {
		if !o.closed && o.health.Delivering() {
			last, turn = max(last, o.askedAt), turn && (o.paused || o.askedAt >= p.askedAt)
		}
	}
	at, gap := Never, quietBeat
	switch {
	case s.saving:
		gap = keepAliveMax - 2*health.MinGap
	case s.heardAt < s.activeAt+busyFor && last > s.heardAt && p.askedAt <= s.heardAt && !s.Congested():
		// Traffic has stopped short, so the other paths need not wait for this one's verdict.
		at, gap = s.heardAt+busyBeat+2*p.timeout(), busyBeat
	case last < s.activeAt+busyFor && !s.Congested():
		gap = busyBeat
	case last >= max(s.activeAt, s.copiedAt)+watchFor:
		gap = keepAliveMax - 2*health.MinGap
	}
	switch {
	case !turn:
		return at
	case s.keepAliveAt > last:
		return s.keepAliveAt
	}
	return min(at, last+gap-last.Abs()*997%(busyBeat/4))
}

// routineGap returns how long a path that has yet to answer may go unasked.
func (s *Session) routineGap(p *path) time.Duration {
	gap := health.MaxGap
	if p.Resends {
		gap = health.MinGap // TCP's stalls need all the patience there is
	} else if !s.Congested() {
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
// quiet, and must not multiply the load on a saturated link.
func (s *Session) retryAt(p *path) Time {
	client := s.config.Role == Client
	if p.receipted == 0 && client && p.next < 3 && !s.allFreeze {
		return p.askedAt + maxReceiptDelay // the exit cannot use the join until it hears
	}
	t := s.timing(p)
	overdue := p.health.Overdue(t)
	switch {
	case s.Congested():
		// One retry for each timeout on a link that was clean, and more by its usual loss.
		return max(overdue, p.probeAt, p.askedAt+t.Timeout*cleanQuestions/time.Duration(t.ToBench))
	case !client || p.Resends:
		return max(overdue, p.probeAt)
	}
	at, lastCall := overdue, p.health.LastCall(t)
	if max(s.activeAt+busyBeat, s.roundAt) < overdue-2*t.Timeout || s.saving && s.trickles() {
		at = max(at, min(p.askedAt+t.Timeout, lastCall))
	}
	if !s.allFreeze && p.receipted > 0 {
		// A long round trip leaves no time to wait for an answer. As far as a
		// queue is the reason, asking more adds to it.
		at = min(at, max(lastCall, p.askedAt+p.health.RetryGap(p.askedAt, t))+s.congestion.queue/3)
	}
	return max(at, p.probeAt)
}

func (s *Session) probed(p *path) {
	gap := p.health.RetryGap(s.now, s.timing(p))
	switch {
	case s.allFreeze && s.config.Role == Exit && !p.Resends && p.receipted == 0 && s.now < p.heardAt+health.AbandonWithin:
		// The client repeats little where bytes are short, so a new path's silence is most likely chance.
	case p.health.State() == Abandoned:
		gap = parkedProbes
		if s.Congested() {
			gap = max(gap, min(s.congestion.queue, 3*gap))
		}
	case p.Resends:
		gap = health.MinGap // the carrier resends the first
	}
	if p.receipted > 0 && s.late() {
		gap = max(gap, lateProbeGap)
	}
	p.probeAt = s.now + gap*3/4 + s.jitter(gap/2)
}

func (s *Session) jitter(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d)))
}
