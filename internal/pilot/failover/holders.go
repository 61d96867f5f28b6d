package failover

import (
	"math"
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// Silence is not an answer: an exit that is paused or cut off looks like one that has
// lost power. So a session is lost only once the exits that may hold it have said that they
// do not, or have been seen to die. Otherwise it waits out its five minutes, and
// if some other exit can be reached meanwhile, new streams go to a second session.

// holders is what is known, in one epoch, of the exits that may hold a session.
type holders struct {
	denied  []uint16 // these do not
	witness uint16   // the last other exit to answer, or zero
	stalled bool     // none of them has answered for longer than a user should wait
	// standbyRefusing is the word of a primary that has lost the session, that the standby's port refuses it.
	standbyRefusing bool
	// emptied is set once the streams that died with the primary have been reset. The
	// session then stays, even with no stream left, until it has failed over or has ended.
	emptied bool
}

func (h *holders) deny(exit uint16) {
	if !slices.Contains(h.denied, exit) {
		h.denied = append(h.denied, exit)
	}
}

// hearOfHolders takes another exit's answer to a question or a takeover.
func (s *Session) hearOfHolders(from uint16, w join.Welcome) {
	s.witness = from
	if w.Primary == join.Gone {
		s.deny(s.exit)
	}
	if from == s.exit && w.Verdict == join.NotHere {
		s.standbyRefusing = w.StandbyRefusing
	}
	if about := s.askedAbout(); about != 0 && w.StandbyGone {
		s.deny(about)
	}
}

// informants returns the exits to ask, in one round of a search, whether those awaited have
// died since. The last to answer may have died too, or restarted and seen nothing, so the others take turns.
func (h *holders) informants(round int) (exits []uint16) {
	if h.witness != 0 {
		exits = append(exits, h.witness)
	}
	if len(h.denied) > 0 {
		exits = append(exits, h.denied[round%len(h.denied)])
	}
	return exits
}

// mayHold reports whether an exit that once held the session may still.
func (s *Session) mayHold(exit uint16) bool {
	return exit != 0 && !slices.Contains(s.denied, exit) && !s.m.dir.IsRetired(exit)
}

// awaited returns the exits whose answer to a takeover is still missing.
func (s *Session) awaited() []uint16 {
	exits := slices.Compact([]uint16{s.keeper, s.standby, s.exit})
	// A standby that the primary had lost is most likely dead, so no stream waits for it. It is still among the unheard.
	if s.standbyMissing && !s.mayHold(s.exit) {
		exits = []uint16{s.keeper}
	}
	return slices.DeleteFunc(exits, func(exit uint16) bool { return !s.mayHold(exit) })
}

// unheard returns the exits that have not said that they hold no copy. A primary that loses its standby
// turns to another, and may die before it can tell the client, so any of them may hold the last one.
// After five minutes with no carrier it no longer matters.
func (s *Session) unheard() []uint16 {
	if s.lapsed || s.overdue {
		return nil
	}
	return slices.DeleteFunc(s.m.dir.Ranked(s.id), func(exit uint16) bool { return !s.mayHold(exit) })
}

// askedAbout returns the exit that a Hello names as the standby, so that the answer says whether it has died.
// Once the known holders are out of the question, the unheard exits take turns, one in each round of the search.
func (s *Session) askedAbout() uint16 {
	if s.search != nil && s.search.about != 0 {
		return s.search.about
	}
	return s.standby
}

// Stalled reports whether the session has long waited for its exits, although relays answer.
func (s *Session) Stalled() bool { return s.stalled }

// endDeadStreams is for a primary that has lost the session, while the exits that may hold a copy are dead or out of reach.
// The streams that had reached
// their destinations will be reset either way, so their programs are told now, and new streams go elsewhere.
func (s *Session) endDeadStreams(now Time) {
	spared := session.StreamID(math.MaxUint64)
	if s.pledge.Made {
		spared = session.StreamID(s.pledge.From)
	}
	s.emptied = true
	s.Core.EndStarted(now, session.ReasonFailover, spared)
	s.stepAside(now)
}

// stepAside leaves s the streams that it has sent, and gives the others and its flows to a session that can serve them.
func (s *Session) stepAside(now Time) {
	m := s.m
	s.stalled = true
	if s.witness == 0 || m.stopped {
		return
	}
	if s == m.Lead() {
		s.log(report.Event{Name: report.ExitDraining, Exit: s.exit, Reason: "no exit that holds the session answers"})
		s.draining, s.former = true, true
		m.add(now, []uint16{s.witness}, m.host.Conditions(now).AllFreeze).exit = s.exit // so that it is asked last
	}
	s.flows = flows{}
	s.passUnsent(now, m.Lead())
}

// passUnsent gives another session the streams that s has yet to send.
func (s *Session) passUnsent(now Time, to *Session) {
	if n := s.Core.PassUnsent(now, to.Core); n > 0 {
		s.streams, to.streams = s.streams-n, to.streams+n
		s.m.host.Replan()
	}
}
