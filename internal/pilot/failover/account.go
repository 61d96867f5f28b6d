package failover

import (
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/session"
)

// FollowAccount finds a session for new streams, if the directory now has another
// account than the last session's. That one finishes its own, as when an exit drains.
func (m *Manager) FollowAccount(now Time) {
	lead, before := m.Lead(), m.sessions[max(len(m.sessions)-2, 0)]
	switch {
	case !lead.Superseded():
	case !lead.Started() && before.relinked && !before.Superseded() && before.Started() && before.leaveBy == 0:
		before.draining, before.former, before.relinked, m.refusal = false, false, false, ""
		lead.passUnsent(now, before)
		m.remove(now, lead)
	case !lead.Started():
		lead.begin(now, m.dir.FirstChoices())
	default:
		lead.draining, lead.former, lead.relinked = true, true, true
		m.host.CheckCarriers(now)
		m.add(now, m.dir.FirstChoices(), m.host.Conditions(now).AllFreeze)
	}
	m.host.Replan()
}

// Superseded reports whether the client has since been given a link to another account.
func (s *Session) Superseded() bool { return s.account != s.m.dir.Account() }

// endsClient reports whether the end of s's account leaves the client nothing to do.
// It may have a link to go back to, or streams to finish under an earlier account.
func (s *Session) endsClient() bool {
	return !s.Superseded() && !s.m.host.OnTrial() && !s.m.any(func(o *Session) bool { return o.Superseded() && o.streams > 0 })
}

// revoke takes word that s's account is no longer served.
func (s *Session) revoke(now Time, reason string) {
	if s.endsClient() {
		s.m.revoke(now, reason)
	} else {
		s.end(now, report.SessionLost, session.ReasonRevoked, nil, reason)
	}
}
