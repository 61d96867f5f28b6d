package failover

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// A standby that loses the primary says so unasked. That proves nothing, since
// only the link between them may have broken. So the client holds its new streams
// back, and races probes of the primary against pings of the relays. One round
// trip to the primary ends the matter.

const (
	// raceGap is the gap between rounds for each carrier, so few carriers take little longer than four.
	raceGap    = 6 * time.Millisecond
	raceLength = time.Second
	// racePings bring the pongs that a takeover needs at 30% loss each way. If they have not, the
	// answers are more likely late than lost, and the pool's own pings supply the rest.
	racePings = 36
	// idleSpread keeps idle sessions, which are most, out of the way of those whose users wait.
	idleSpread = 4 * time.Second
	// A user who has paused for less than longPause is likely to be back within that time, and does not count as idle.
	longPause = 30 * time.Second
)

// A notice is the standby's word that it has lost the primary.
type notice struct {
	generation uint32 // the last for which one came; each gets one hearing
	at         Time   // when it came; zero once the primary has answered
	actAt      Time
	nextRound  Time
	pings      int           // of the race so far
	spread     time.Duration // as the standby said
	// rumoured is when a relay told an idle session that it cannot reach the primary; zero once that has answered.
	rumoured Time
}

func (s *Session) handleNotice(now Time, exit uint16, packet []byte) {
	if s.search != nil || exit != s.standby || s.generation <= s.notice.generation {
		return
	}
	spread, ok := join.Notice{Session: s.id, Epoch: s.epoch, Generation: s.generation}.Open(packet)
	if !ok {
		return
	}
	longest := longestTurn(now-s.Core.LastActive(), spread)
	s.notice = notice{generation: s.generation, at: now, actAt: now + s.m.between(longest/4, longest), spread: spread}
	s.nextAsk, s.fromStandby = now, false // what it said before is out of date
	s.dropQuestions(now)
	s.Core.HoldNew(true)
	s.m.host.Replan()
}

// longestTurn returns how long a session may put off acting on a notice, unless it is used meanwhile.
// In a crowd, those whose users have been quiet for longest go last.
func longestTurn(quiet, spread time.Duration) time.Duration {
	switch {
	case spread > 0:
		return min(quiet/2, max(spread, idleSpread))
	case quiet >= longPause:
		return idleSpread
	}
	return 0
}

// hearRumour holds back an idle session's next streams until the primary has answered. Once sent,
// they could never go to another exit, since nobody could say that they had not arrived.
func (s *Session) hearRumour(now Time) {
	if s.Core.Idle() && s.Started() {
		s.notice.rumoured = now
		s.Core.HoldNew(true)
	}
}

// pending reports whether there is word against the primary that it has yet to answer.
func (n *notice) pending() bool { return n.at > 0 || n.rumoured > 0 }

// use ends an idle session's wait to act on a notice.
func (s *Session) use(now Time) {
	if s.notice.at > 0 && now < s.notice.actAt {
		s.notice.actAt = now
		s.m.host.Replan()
	}
}

// reviewNotice needs a whole round trip, since what a dead exit last sent may still be on its way.
func (s *Session) reviewNotice(now Time) {
	if s.notice.at > 0 && s.Core.Worked() >= s.notice.at {
		s.notice.at = 0
	}
	if s.Core.Worked() >= s.notice.rumoured {
		s.notice.rumoured = 0
	}
	if s.notice.at > 0 && (s.Core.LastActive() > s.notice.at || s.awaitsPrimary()) {
		s.use(now)
	}
}

// awaitsPrimary reports whether the core is asking it something. Its retries would cost more than the race.
func (s *Session) awaitsPrimary() bool {
	return slices.ContainsFunc(s.Core.Paths(), func(p session.PathStatus) bool { return p.Awaiting })
}

// AwaitsItsTurn reports whether there is a notice on which it has yet to act.
func (s *Session) AwaitsItsTurn(now Time) bool { return s.notice.at > 0 && now < s.notice.actAt }

// accused reports whether there is a notice to act on.
func (s *Session) accused(now Time) bool {
	return s.notice.at > 0 && s.m.host.Due(now, s.notice.actAt)
}

func (s *Session) racing(now Time) bool {
	return s.search == nil && s.accused(now) && now < s.notice.actAt+raceLength && !s.m.host.Conditions(now).AllFreeze
}

// sendsRounds reports whether the race still probes the primary with each ping.
func (s *Session) sendsRounds(now Time) bool {
	return s.racing(now) && s.notice.pings < racePings && !s.evidence().convincing()
}

func (s *Session) planRace(now Time) {
	host := s.m.host
	if !s.sendsRounds(now) || !host.Due(now, s.notice.nextRound) {
		return
	}
	s.Core.Probe(now)
	var gap time.Duration
	for _, c := range host.Carriers(now) {
		if c.Alive && !c.Paused {
			host.Ping(now, c.ID)
			gap += raceGap
			s.notice.pings++
		}
	}
	gap = max(gap, 2*raceGap)
	s.notice.nextRound = now + s.m.between(gap*3/4, gap*5/4)
	host.Due(now, s.notice.nextRound)
}
