package failover

import (
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
)

// Silence is not an answer: an exit that is paused or cut off looks like one that has
// lost power. So a session is lost only once the exits that held it have said that they
// no longer do, or have been seen to die. Otherwise it waits out its five minutes, and
// if some other exit can be reached meanwhile, new streams go to a second session.

// holders is what is known, in one epoch, of the exits that may hold a session.
type holders struct {
	denied  []uint16 // these do not
	witness uint16   // the last other exit to answer, or zero
	stalled bool     // none of them has answered for longer than a user should wait
}

func (h *holders) deny(exit uint16) {
	if !slices.Contains(h.denied, exit) {
		h.denied = append(h.denied, exit)
	}
}

// hearOfHolders takes another exit's answer to a question or a takeover.
func (s *Session) hearOfHolders(from uint16, w join.Welcome) {
	if s.witness = from; w.PrimaryGone {
		s.deny(s.exit)
	}
	if w.StandbyGone && s.generation > 0 {
		s.deny(s.standby)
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
	// A standby that the primary had lost is most likely dead, and the streams have died with the primary.
	if s.standbyMissing && !s.mayHold(s.exit) {
		exits = []uint16{s.keeper}
	}
	return slices.DeleteFunc(exits, func(exit uint16) bool { return !s.mayHold(exit) })
}

// Stalled reports whether the session has long waited for its exits, although relays answer.
func (s *Session) Stalled() bool { return s.stalled }

// stepAside leaves s the streams that it has sent, and gives the others and its flows to a session that can serve them.
func (s *Session) stepAside(now Time) {
	m := s.m
	if s.stalled = true; s.witness == 0 || m.stopped != "" {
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
