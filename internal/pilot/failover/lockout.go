package failover

import (
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/session"
)

// An account that has ended can be renewed, and a quota returns with the month. Nobody restarts a
// router for that, so the client refuses traffic, keeps its carriers, and now and then asks a few exits again.

const (
	// The wait between rounds doubles from the first of these to the second.
	soonestRetry, latestRetry = 4 * time.Second, 64 * time.Second
	// lockoutRound exits are asked in a round. One alone might have a wrong clock, or be behind.
	lockoutRound = 3
)

// A lockout lasts from word that the account has ended until an exit accepts it, or another link is given.
type lockout struct {
	on    bool
	wait  time.Duration // before the last round
	asked Time          // when that ended
}

// lockOut resets every stream, and has every session begin again. All but the last then leave.
func (m *Manager) lockOut(now Time, reason string) {
	m.lockout, m.refusal, m.place = lockout{on: true}, reason, place{}
	m.host.Log(report.Event{Name: report.SessionRefused, Reason: reason})
	for _, s := range m.sessions {
		s.endEpoch(now, session.ReasonRevoked)
		s.Core.Fail(now, session.ReasonRevoked)
		s.nextIdentity = nil
		s.awaitRenewal(now)
	}
}

// awaitRenewal plans the next round. A new identity has it ask other exits than the last.
func (s *Session) awaitRenewal(now Time) {
	l := &s.m.lockout
	l.wait, l.asked = min(max(2*l.wait, soonestRetry), latestRetry), now
	s.begin(now, nil)
	s.search.pause = now + s.m.between(l.wait/2, l.wait)
}

// rests reports whether s awaits its next round, so that the carriers need only be kept alive.
func (s *Session) rests(now Time) bool {
	return s.m.lockout.on && s.search != nil && now < s.search.pause
}

// Admit is Err for a user who wants service. In a lockout it brings the next round forward.
func (m *Manager) Admit(now Time) error {
	if m.lockout.on && !m.stopped {
		q := m.Lead().search
		q.pause = min(q.pause, max(now, m.lockout.asked+soonestRetry))
		m.host.Replan()
	}
	return m.Err()
}
