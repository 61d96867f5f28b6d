package failover

import (
	"slices"
	"strings"
	"unicode"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// owner is a Session as its joins see it.
type owner struct{ *Session }

func (s owner) Hello(exit uint16, intent join.Intent) ([32]byte, join.Hello, bool) {
	h := join.Hello{
		Key: s.key.StaticKey, Token: s.token, Proof: s.proof,
		Epoch: s.epoch, Generation: s.generation, Primary: s.exit, Standby: s.askedAbout(), Ticket: s.ticket, FirstStandby: s.firstStandby,
		Lapsed: s.lapsed && intent != join.Ask, Present: s.Started() && !s.lapsed, FirstStream: uint64(s.firstStream),
	}
	if intent == join.Start && s.nextIdentity != nil {
		h = join.Hello{Key: s.nextIdentity.key.StaticKey, Token: s.nextIdentity.token, Proof: s.nextIdentity.proof, FirstStream: uint64(s.Core.NextStream())}
	}
	if intent == join.Ask {
		h.FirstStream = uint64(s.Core.NextStream()) // the answer may be an offer of the next epoch
	}
	h.WasRefused = intent == join.Start && s.m.refusal != ""
	if intent != join.Resume {
		h.Client = s.m.client
	}
	h.Ballot, h.Place = s.m.host.Ballot(), s.placeIn(intent)
	key, ok := s.m.dir.Key(exit)
	return key, h, ok
}

// KeysLost starts the evidence afresh, since no probe on those keys could have been answered.
func (s owner) KeysLost() { s.opened = s.m.answers.reading }

func (s owner) HandlePacket(now Time, p joiner.Packet) {
	s.heard = now
	if s.waiting || s.notice.pending() {
		s.m.host.Replan()
	}
	s.m.host.Received(now, p.Join.Carrier, len(p.Plain)+join.Overhead)
	if err := s.Core.HandlePacket(now, p.Join.Path, p.Number, p.Plain); err != nil {
		s.end(now, report.SessionLost, session.ReasonLost, err.Error())
	}
}

func (s owner) HandleWelcome(now Time, j *joiner.Join, w join.Welcome, keys *join.Keys) {
	w.Reason = printable([]byte(w.Reason))
	s.m.host.Welcomed(now, j, &w)
	if w.Verdict != join.Accepted { // an offer's are only good if it is taken up
		s.hearStatement(j, w)
	}
	switch {
	case j.Intent == joiner.Inquiry:
		s.handleInquiryAnswer(now, j, w)
	case j.Intent == join.Start && s.Started(): // the next session's, which has overtaken word of the expiry
	case w.Verdict == join.Revoked && (s.Started() || s.endsClient() && !s.m.lockout.on):
		s.revoke(now, w.Reason)
	case s.search != nil:
		s.handleSearchAnswer(now, j, w, keys)
	case j.Intent == join.Ask:
		s.handlePrimaryStatus(now, j, w, keys)
	default:
		s.handleResumeAnswer(now, j, w, keys)
	}
}

func (s *Session) handleResumeAnswer(now Time, j *joiner.Join, w join.Welcome, keys *join.Keys) {
	s.answered = now
	if s.leaveBy != 0 && w.Verdict != join.Accepted {
		s.leaveBy = now // the goodbye has arrived
		return
	}
	switch w.Verdict {
	case join.Accepted:
		s.heard = now
		if w.News && !s.Core.Delivering() {
			s.Core.YieldToNotes(now, true)
		}
		s.addPath(now, j, keys)
	case join.NotHere, join.Stale:
		s.hearOfHolders(j.Exit, w)
		if w.HasCopy {
			s.keeper = s.exit // it has restarted, and the standby has deposited the copy with it
		} else {
			s.deny(s.exit)
		}
		s.TakeOver(now)
	case join.Expired:
		s.end(now, report.SessionExpired, session.ReasonExpired, "")
	case join.Refused:
		s.m.refusal = w.Reason
		s.end(now, report.SessionLost, session.ReasonForRefusal(w.EndsAccount()), w.Reason)
	default:
		s.heard, s.lost, s.notBefore = now, now, now+s.m.retryWait(w)
	}
}

// drainEvents acts on the core's events, and passes on those about traffic.
func (s *Session) drainEvents(now Time) {
	m := s.m
	for e, ok := s.Core.PollEvent(); ok; e, ok = s.Core.PollEvent() {
		switch e.Kind {
		case session.PathChanged:
			if j := s.JoinOf(e.Path); j != nil {
				j.State = e.State
				m.host.Replan()
			}
		case session.PathClosed:
			if j := s.JoinOf(e.Path); j != nil {
				m.joins.Drop(now, j)
			}
		case session.NoteReceived:
			if s.search == nil {
				s.HandleNote(now, e.Note, e.Data)
			}
		case session.Datagram:
			if !s.waitedOutPause(now) {
				m.host.Traffic(e)
			}
		default:
			m.host.Traffic(e)
			if e.Kind == session.StreamDone {
				s.streams--
			}
			finished := e.Kind == session.StreamDone || e.Kind == session.StreamWhole && s.standbyMissing
			if finished && (s.draining || m.stopped) {
				m.host.Replan()
			}
		}
	}
}

// HandleNote takes a note from the exit.
func (s *Session) HandleNote(now Time, kind session.NoteKind, body []byte) {
	s.m.host.Replan()
	switch kind {
	case join.NoteStandby:
		if n, err := join.ParseStandby(body); err == nil {
			s.handleStandby(now, n)
		}
	case join.NotePledge:
		if n, err := join.ParsePledge(body); err == nil && n.Serial > s.pledge.Serial {
			s.pledge = n
			if !n.Made {
				s.endOpening()
				s.Core.SetNote(now, join.NoteReleased, join.Number(uint64(n.Serial)))
			}
		}
	case join.NoteDrain:
		if n, err := join.ParseDrain(body); err == nil && !s.m.stopped {
			s.handleDrain(now, n)
		}
	case join.NoteEvicted:
		for _, flow := range join.ParseEvicted(body) {
			s.evicted(now, session.FlowID(flow))
		}
	case join.NoteRevoked:
		s.revoke(now, printable(body))
	case join.NotePlace:
		s.takePlace(now, body)
	case join.NoteTurnedAway:
		s.turnAway(now, printable(body))
	case join.NoteAllowance:
		s.handleAllowance(now, body)
	case join.NoteWarning:
		s.warning = printable(body)
		if s.warning != "" {
			s.log(report.Event{Name: report.AccountWarning, Reason: s.warning})
		}
	default:
		if !s.Superseded() { // or it would be told of another account's relays
			s.m.host.HandleNote(now, s.Core, kind, body)
		}
	}
}

// printable keeps an exit's text from steering the user's terminal.
func printable(text []byte) string {
	return strings.Join(strings.FieldsFunc(string(text), func(r rune) bool { return !unicode.IsPrint(r) }), " ")
}

func (s *Session) handleStandby(now Time, n join.Standby) {
	changed := false
	if n.Generation > s.generation {
		if exit, ok := s.m.host.LearnCard(n.Card); ok {
			// The echo makes this generation count, so it is remembered first.
			s.generation, s.standby, changed = n.Generation, exit, true
			s.endOpening()
			s.Core.SetNote(now, join.NoteEcho, join.Number(uint64(n.Generation)))
		}
	}
	switch {
	case n.Missing && !s.standbyMissing:
		s.log(report.Event{Name: report.StandbyLost})
	case !n.Missing && s.generation > 0 && (changed || s.standbyMissing):
		s.log(report.Event{Name: report.StandbyChanged, Exit: s.standby})
	}
	s.standbyMissing, s.sameMachine = n.Missing, n.SameMachine
	s.Core.SetUnprotected(now, n.Missing)
}

// handleDrain starts a second session for new streams, and lets s finish its own.
func (s *Session) handleDrain(now Time, n join.Drain) {
	host := s.m.host
	var first []uint16
	if exit, ok := host.LearnCard(n.Card); ok {
		first = append(first, exit)
	}
	left := s.exit
	s.flows.keptIn = (join.Ticket{})
	if slices.Contains(first, s.exit) {
		s.flows.keptIn, left = s.ticket, 0
	}
	s.relinked, s.unhurried, s.Leaving = false, n.Unhurried(), !n.Unhurried()
	if s.draining {
		host.Replan()
		return
	}
	s.draining = true
	host.CheckCarriers(now)                                         // or an idle s would vouch for one that ignores the new Hellos
	s.m.add(now, first, host.Conditions(now).AllFreeze).exit = left // so that it is asked last
	s.m.logDrains()
}

// logDrains logs each once its session has taken its last new stream, which in an
// upgrade is only when the next has started. One that has had to take more is logged again.
func (m *Manager) logDrains() {
	for _, s := range m.sessions {
		if s == m.opener() {
			s.former = s.former && s.relinked
		} else if s.draining && !s.former {
			s.log(report.Event{Name: report.ExitDraining, Exit: s.exit})
			s.former = true
		}
	}
}
