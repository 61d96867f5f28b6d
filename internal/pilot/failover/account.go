package failover

import (
	"bytes"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// FollowAccount finds a session for new streams, if the directory now has another
// account than the last session's. That one finishes its own, and keeps its UDP flows and so their ports.
func (m *Manager) FollowAccount(now Time) {
	lead, before := m.Lead(), m.sessions[max(len(m.sessions)-2, 0)]
	for _, s := range m.sessions {
		s.renewToken(now)
	}
	switch {
	case m.lockout.on:
		m.lockout, m.refusal = lockout{}, ""
		lead.begin(now, m.dir.FirstChoices())
	case !lead.Superseded():
	case !lead.Started() && before.relinked && !before.Superseded() && before.Started() && before.leaveBy == 0 && !before.unseated:
		before.draining, before.former, before.relinked, m.refusal = false, false, false, ""
		before.flows.keptIn = join.Ticket{}
		lead.passUnsent(now, before)
		m.remove(now, lead)
	case !lead.Started():
		lead.begin(now, m.dir.FirstChoices())
	default:
		lead.draining, lead.former, lead.relinked, lead.flows.keptIn = true, true, true, lead.ticket
		m.host.CheckCarriers(now)
		m.add(now, m.dir.FirstChoices(), m.host.Conditions(now).AllFreeze)
	}
	m.host.Replan()
}

// renewToken gives s the token of a new link to its own account, unless that may be an older one.
func (s *Session) renewToken(now Time) {
	dir, terms := s.m.dir, s.m.host.Terms()
	sooner := !terms.Expires.IsZero() && (s.terms.Expires.IsZero() || terms.Expires.Before(s.terms.Expires))
	older := terms.AsOf < s.terms.AsOf || terms.AsOf == s.terms.AsOf && sooner
	if s.Superseded() || older || bytes.Equal(s.token, dir.Token()) {
		return
	}
	s.token, s.proof, s.terms = dir.Token(), dir.Prove(s.id), terms
	if s.search == nil {
		s.Core.SetNote(now, join.NoteToken, join.Credential{Token: s.token, Proof: s.proof}.Marshal())
	} else if s.Started() {
		s.Drop(now, func(j *joiner.Join) bool { return j.Keys == nil }) // so that they are sent again with it
	} else {
		s.begin(now, dir.FirstChoices())
	}
}

// Superseded reports whether the client has since been given a link to another account, or with another key.
func (s *Session) Superseded() bool {
	return s.account != s.m.dir.Account() || s.terms.Link != s.m.host.Terms().Link
}

// endsClient reports whether the end of s's account leaves the client nothing to do.
// It may have a link to go back to, or streams to finish under an earlier account.
func (s *Session) endsClient() bool {
	return !s.Superseded() && !s.m.host.OnTrial() && !s.m.any(func(o *Session) bool { return o.Superseded() && o.streams > 0 })
}

// revoke takes word that s's account is no longer served.
func (s *Session) revoke(now Time, reason string) {
	if s.endsClient() && !s.m.stopped {
		s.m.lockOut(now, reason)
	} else {
		s.end(now, report.SessionLost, session.ReasonRevoked, reason)
	}
}
