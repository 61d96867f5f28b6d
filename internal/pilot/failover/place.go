package failover

import (
	"crypto/sha256"
	"encoding/binary"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// A place is this device's among those that its account may have. An exit gives it, and it passes from each session
// to the next. It ends when the exits end it, or when none has been heard for as long as a session can wait.
type place struct {
	account fleet.AccountID
	since   uint64         // as in join.Place
	last    join.SessionID // the latest session to have it
	heard   Time
}

func (s *Session) takePlace(now Time, note []byte) {
	if since, err := join.ParseNumber(note); err == nil && !s.Superseded() {
		s.m.place = place{account: s.account, since: since, last: s.id, heard: now}
	}
}

// reviewPlace precedes the Hellos of each plan.
func (m *Manager) reviewPlace(now Time) {
	p := &m.place
	for _, s := range m.sessions {
		if s.Started() && s.account == p.account {
			p.last, p.heard = s.id, max(p.heard, s.heard)
		}
	}
	if p.account != m.dir.Account() || now-p.heard > session.ResumeWindow {
		*p = place{}
	}
}

// deviceFor returns the Device of an account's Hellos. Exits cannot link those of two accounts.
func (m *Manager) deviceFor(account fleet.AccountID) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(m.deviceSecret[:], uint64(account)))
	return binary.BigEndian.Uint64(sum[:])
}

// placeIn returns the Place for one of s's Hellos.
func (s *Session) placeIn(intent join.Intent) join.Place {
	p, said := s.m.place, join.Place{Device: s.m.deviceFor(s.account)}
	if p.since == 0 || p.account != s.account {
		return said
	}
	said.Since = p.since
	if intent == join.Start {
		said.Follows = p.last.Short()
	}
	return said
}

// turnAway takes word that other devices fill the account's limit. The client goes on asking, as a newcomer.
func (s *Session) turnAway(now Time, reason string) {
	if !s.Superseded() {
		s.m.place, s.m.refusal = place{}, reason
	}
	s.end(now, report.SessionRefused, session.ReasonTurnedAway, reason)
}
