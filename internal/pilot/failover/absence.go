package failover

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// Both ends time a session's five minutes. The exit's clock frees its memory, but
// can only guess when the last carrier was lost: packets may be held back on the
// way, and it cannot know that an idle client has woken. The client does know. So
// once its own clock has run out, every Hello says so, and is answered with the
// expiry and the exact offsets.

const (
	// lapseAfter runs from noticing the loss, which takes under 3 s.
	lapseAfter = session.ResumeWindow + 2*time.Second
	// answerGrace follows that if a carrier has come up in time, since the exit may have accepted its Hello.
	answerGrace = 2 * time.Second
	// giveUpAfter ends a session for which no exit could be asked. It is well
	// past the exit's own deadline, because the exit knows the exact offsets.
	giveUpAfter = session.LongestSilence
	// wakeGrace is how long a client that slept through that tries to ask anyway.
	wakeGrace = 20 * time.Second
	// siblingGrace is how long it tries once another of its sessions has expired, and the user has been told.
	siblingGrace = 15 * time.Second
	// waitingAfter is when a silent exit is reported even though relays answer.
	waitingAfter = 3 * time.Second
	// freshFor is how long a round trip shows that the network works.
	freshFor = 2 * time.Second
)

// An absence is a session's time with no carrier.
type absence struct {
	waiting  bool // session_waiting was logged, and session_resumed is owed
	lost     Time // the five minutes run from then
	welcomed Time // when a join was last accepted, which may have restarted the exit's clock
	putOff   Time // when an exit with no room last asked the takeover to wait, which stops the exit's clock
	lapsed   bool // they are over
	overdue  bool // its exit may never have had the session, and owes it no longer
	outlived outlived
}

// Waiting reports whether the session has been logged as waiting for a carrier or its exit.
func (s *Session) Waiting() bool { return s.waiting }

// Deadline is about when s can no longer resume. A Welcome does not put that
// off, since the packet that must follow it may never arrive.
func (s *Session) Deadline() Time {
	if s.outlived.overtime {
		return s.lapseAt()
	}
	return min(max(s.Core.Expiry(), s.entered+session.ResumeWindow), s.lapseAt())
}

// LastCall is the deadline for which dials are timed. An exit counts from the last heartbeat,
// which may be seconds before the fault, and dials must still follow the five minutes.
func (s *Session) LastCall() Time {
	at := min(s.Deadline()+time.Second, s.lapseAt())
	if s.m.host.Worked() > s.heard+waitingAfter && s.lapseAt() < at+oneCall {
		return s.lapseAt() // its carriers outlived the exit's last word; see outlived.go
	}
	return at
}

// ResumeBy is when the five minutes of a waiting session end.
func (s *Session) ResumeBy() Time { return s.Deadline() - (lapseAfter - session.ResumeWindow) }

func (s *Session) lapseAt() Time { return max(s.lost, s.welcomed) + lapseAfter }

// giveUpAt returns when s ends with no word from an exit.
func (s *Session) giveUpAt() Time {
	at := max(max(s.heard, s.putOff, s.outlived.redated, s.outlived.returned)+giveUpAfter, s.m.woke+wakeGrace)
	if s.lapsed && s.m.expiredAt >= s.lost+session.ResumeWindow {
		at = min(at, s.m.expiredAt+siblingGrace)
	}
	return at
}

// lostAt dates the loss of s's last carrier, as late as the 305 s allow.
func (s *Session) lostAt() Time {
	const slack = session.LongestAbsence - lapseAfter
	const latest = 2 * time.Second // after a packet that may have left later than the fault
	worked, lost := s.Core.Worked(), s.Changed
	if paused := s.m.host.PausedSince(); paused > worked {
		lost = min(lost, paused+latest) // the paths of paused carriers are the last to know
	}
	lost = max(lost, worked+slack, min(s.m.host.Worked(), s.Changed)+slack, s.m.answers.ponged)
	return min(lost, s.heard+session.KeepAlive)
}

// stood ends the five minutes of a session that the client has slept through, before
// anything more is sent in it. Its exit may have taken it for idle, and be waiting still.
func (s *Session) stood(now, since Time) {
	if s.epoch > 0 && !s.lapsed && now >= since+lapseAfter {
		s.lost = since
		s.lapse(now)
	}
}

func (s *Session) planLapse(now Time) {
	if !s.waiting && !s.lapsed {
		s.lost = s.lostAt()
	}
	host := s.m.host
	if !s.waiting || s.lapsed || !host.Due(now, s.lapseAt()) {
		return
	}
	// The five minutes are those with no carrier, so a session whose relays answer has not used them up.
	if s.m.stranded(now) || host.Due(now, max(s.lapseAt()+answerGrace, host.Worked()+session.LongestAbsence)) {
		s.lapse(now)
	}
}

// Lapsed reports whether the client's own clock has ended the session's five minutes.
func (s *Session) Lapsed() bool { return s.lapsed }

func (s *Session) lapse(now Time) {
	s.DropAll(now)
	s.lapsed = true
	if s.search == nil && !s.draining {
		s.nextIdentity = new(s.m.newIdentity())
	}
}

// back reports whether the exit has shown that it hears s again. A Welcome is not
// yet that, since the exit acts on the first packet after it. Nor are answers that
// the network has been holding.
func (s *Session) back(now Time) bool {
	return s.welcomed >= s.Changed && s.Core.LastHeard() >= s.Changed || s.Core.Worked() >= min(s.Changed, now-freshFor)
}

// stranded reports whether no relay can be reached.
func (m *Manager) stranded(now Time) bool {
	return !slices.ContainsFunc(m.host.Carriers(now), func(c joiner.Carrier) bool { return c.Alive })
}

// planWaiting logs the start and the end of an absence.
func (s *Session) planWaiting(now Time) {
	waiting := s.epoch > 0 && s.Troubled && (s.waiting || s.m.stranded(now) || s.m.host.Due(now, s.Changed+waitingAfter))
	waiting = waiting || s.waiting && !s.back(now)
	if waiting == s.waiting || !s.m.host.Settled() {
		return
	}
	name := report.SessionResumed
	if waiting {
		name = report.SessionWaiting
	}
	s.waiting = waiting
	s.m.host.Replan()
	s.log(report.Event{Name: name, Exit: s.exit, Epoch: uint64(s.epoch)})
}

// LastCall returns the earliest that is still to come, of the sessions that would be missed, or else zero.
// The reprieve is that session's later one, if it has two; see outlived.go.
func (m *Manager) LastCall(now Time) (first, reprieve Time) {
	for _, s := range m.sessions {
		missed := s == m.Lead() || s.streams > 0 || !m.Lead().Started()
		endangered := s.Started() && s.Troubled && missed
		at := s.LastCall()
		sooner := first == 0 || at < first
		if endangered && at >= now && sooner {
			first, reprieve = at, s.reprieve()
		}
	}
	return first, reprieve
}
