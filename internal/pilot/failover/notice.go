package failover

import (
	"time"

	"larchway.example/larchway/internal/join"
)

// A standby that loses the primary says so unasked. That proves nothing, since
// only the link between them may have broken. So the client holds its new streams
// back, and races probes of the primary against pings of the relays. One round
// trip to the primary ends the matter.

const (
	// raceGap is the gap between rounds for each carrier, so few carriers take little longer than four.
	raceGap    = 6 * time.Millisecond
	raceLength = time.Second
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
	// rumoured is when a relay told an idle session that it cannot reach the primary; zero once that has answered.
	rumoured Time
}

func (s *Session) handleNotice(now Time, exit uint16, packet []byte) {
	if s.search != nil || exit != s.standby || s.generation <= s.notice.generation || !join.IsNotice(packet, s.id, s.epoch, s.generation) {
		return
	}
	s.notice = notice{generation: s.generation, at: now, actAt: now}
	if now >= s.Core.LastActive()+longPause {
		s.notice.actAt += s.m.between(idleSpread/4, idleSpread)
	}
	s.nextAsk, s.fromStandby = now, false // what it said before is out of date
	s.dropQuestions(now)
	s.Core.HoldNew(true)
	s.m.host.Replan()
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
	if !s.Core.Idle() {
		s.use(now)
	}
}

// accused reports whether there is a notice to act on.
func (s *Session) accused(now Time) bool {
	return s.notice.at > 0 && s.m.host.Due(now, s.notice.actAt)
}

func (s *Session) racing(now Time) bool {
	return s.search == nil && s.accused(now) && now < s.notice.actAt+raceLength && !s.m.host.Conditions(now).AllFreeze
}

func (s *Session) planRace(now Time) {
	host := s.m.host
	if !s.racing(now) || s.evidence().convincing() || !host.Due(now, s.notice.nextRound) {
		return
	}
	s.Core.Probe(now)
	var gap time.Duration
	for _, c := range host.Carriers(now) {
		if c.Alive && !c.Paused {
			host.Ping(now, c.ID)
			gap += raceGap
		}
	}
	gap = max(gap, 2*raceGap)
	s.notice.nextRound = now + s.m.between(gap*3/4, gap*5/4)
	host.Due(now, s.notice.nextRound)
}
