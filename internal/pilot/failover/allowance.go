package failover

import (
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
)

func (s *Session) handleAllowance(now Time, body []byte) {
	a, err := join.ParseAllowance(body)
	if err != nil {
		return
	}
	s.allowance = report.Allowance{QuotaBytes: a.Quota, LeftBytes: a.Quota - min(a.Used, a.Quota), Monthly: a.Monthly}
	if a.Expires != 0 {
		s.allowance.Expires = time.Unix(int64(a.Expires), 0).UTC()
	}
	// The note is also a roll call of the account's devices, in which this one must not count twice.
	// But the client goes back to a former account if the exits refuse the next.
	if lead := s.m.Lead(); s != lead && (lead.Started() || !s.relinked) {
		s.unseat(now)
	}
}

// unseat tells the exit not to count s against its account's limit on sessions, which cannot be undone.
// It goes on holding the device's place, unless the client has left that account.
func (s *Session) unseat(now Time) {
	s.unseated = true
	if s.Superseded() {
		s.Core.SetNote(now, join.NoteFormer, nil)
	} else {
		s.Core.SetNote(now, join.NoteFormer, []byte(join.SameAccount))
	}
}

// unseatFormerAccounts lets the links that the client has left serve again, here or on another
// device, however long their last streams and flows stay open.
func (m *Manager) unseatFormerAccounts(now Time) {
	for _, s := range m.sessions {
		if s.relinked && s.Started() && !s.unseated {
			s.unseat(now)
		}
	}
}
