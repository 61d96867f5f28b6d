package failover

import (
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// The Welcome that opens an epoch names its first standby, and pledges to start no stream that this standby has not
// recorded (see standby/opening.go). If the primary dies before its first record, nothing has therefore happened
// in the epoch, and its streams begin again in a new session.

// takeOpeningPledge begins an epoch. The pledge has no serial number until the primary repeats it in a note.
func (s *Session) takeOpeningPledge(first join.Run) {
	s.firstStandby, s.standby = first, first.Exit
	s.pledge = join.Pledge{Made: first.Boot != 0, From: uint64(s.firstStream)}
}

// endOpening follows word of a copy, or a release from the pledge.
func (s *Session) endOpening() {
	s.firstStandby = (join.Run{})
	if s.pledge.Serial == 0 {
		s.pledge.Made = false
	}
	if s.generation == 0 {
		s.standby = 0
	}
}

// startsAgain reports whether an answer to a takeover shows that nothing happened in the epoch, and if so acts on that.
// After five minutes the standby might have had a copy, and have forgotten it.
func (s *Session) startsAgain(now Time, from uint16, w join.Welcome) bool {
	if !w.Uncopied || from != s.firstStandby.Exit || now >= s.entered+session.ResumeWindow {
		return false
	}
	s.Core.Recall(session.StreamID(s.pledge.From))
	s.endEpoch(now, session.ReasonFailover)
	s.begin(now, []uint16{from})
	return true
}
