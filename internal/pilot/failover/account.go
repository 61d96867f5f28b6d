package failover

import (
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/session"
)

// FollowAccount starts a session for new streams, if the directory now has another
// account than the last session's. That one finishes its own, as when an exit drains.
func (m *Manager) FollowAccount(now Time) {
	lead := m.Lead()
	switch {
	case !lead.superseded():
	case !lead.Started():
		lead.Detach(now)
		lead.begin(m.dir.FirstChoices())
	default:
		lead.draining, lead.former = true, true
		m.host.CheckCarriers(now)
		m.add(now, m.dir.FirstChoices(), m.host.Conditions(now).AllFreeze)
	}
	m.host.Replan()
}

func (s *Session) superseded() bool { return s.account != s.m.dir.Account() }

// revoke ends the client, unless it has gone on to another account.
func (s *Session) revoke(now Time, reason string) {
	if s.superseded() {
		s.end(now, report.SessionLost, session.ReasonRevoked, nil, reason)
	} else {
		s.m.revoke(now, reason)
	}
}
