package failover

import "larchway.example/larchway/client/report"

// Every Hello costs an exit a key exchange, so a crowd that is turned away could use up the CPU of those
// who were let in. A client that has found the exits full therefore asks few of them, on one carrier, and seldom.

// fullRound exits are asked in each round after the first. Any of them would name an exit that has room.
const fullRound = 2

// noteFull follows a round in which no exit started the session.
func (s *Session) noteFull() {
	was := s.Sparing
	s.Sparing = s.search.full > 0
	if s.Sparing && !was {
		s.log(report.Event{Name: report.ExitsFull, Reason: s.fullBecause})
	}
}

// Full returns an exit's reason, if the session cannot start because all are full.
func (s *Session) Full() string {
	if !s.Sparing {
		return ""
	}
	return s.fullBecause
}

// awaitsSuccessor reports whether s has been asked to leave, and the session that should follow it has yet to start.
func (s *Session) awaitsSuccessor() bool {
	all := s.m.sessions
	askedToLeave := (s.Leaving || s.unhurried) && s.Started()
	precedesLead := len(all) > 1 && s == all[len(all)-2]
	return askedToLeave && precedesLead && !s.m.Lead().Started()
}

// holdsOnlyPlace reports whether that session has found the exits full.
func (s *Session) holdsOnlyPlace() bool { return s.awaitsSuccessor() && s.m.Lead().Sparing }

// mayBeOnlyPlace reports whether it may yet, and s could then go on at its own exit or at its standby.
func (s *Session) mayBeOnlyPlace() bool {
	return s.holdsOnlyPlace() || s.awaitsSuccessor() && (s.unhurried || s.hasStandby())
}

func (s *Session) hasStandby() bool { return s.generation > 0 && !s.standbyMissing }

// excuseRefusal takes an account's limit at other exits for their being full, if the exit that
// s is to replace has only sent it away. That one still serves the account.
func (s *Session) excuseRefusal() {
	q := s.search
	limited := q.refused && !q.ended && !q.lapsed
	if limited && q.sentAway && s == s.m.Lead() && s.m.any((*Session).awaitsSuccessor) {
		q.refused, q.full = false, q.full+1
		s.fullBecause, s.m.refusal = s.m.refusal, ""
	}
}

// keepPlace moves such a session to its standby, where it needs no new place, as soon as that
// would reset no stream. If the deadline comes first, it fails over as from any exit that has stopped.
func (s *Session) keepPlace(now Time) {
	stuck := s.Leaving && s.holdsOnlyPlace()
	settled := s.search == nil && s.leaveBy == 0
	if stuck && settled && s.hasStandby() && !s.busy() {
		s.TakeOver(now)
	}
}
