package exit

import (
	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/session"
)

// These charge a session's streams and flows to its account.

func (s *live) holder() accounts.Holder { return accounts.Holder(s.account.ID) }

// admitsSocket reports whether the session may have one more stream or flow, when it
// has so many of that kind. If it is refused, or soon will be, it is asked to move.
func (s *live) admitsSocket(has int) bool {
	m, sockets, now := s.exit.memory, s.exit.accounts.Sockets, s.exit.now()
	has = max(has, int(sockets.Held(s.holder())))
	if !m.admitsSocket(has) || s.isNewcomer(now) && m.pressure() >= admission.Newcomers {
		largest, _ := sockets.Largest()
		sockets.Dropped(largest)
		s.crowdOut(now)
		return false
	}
	s.settle()
	if m.nearsLimit(has) {
		s.crowdOut(now)
	}
	return true
}

func (s *live) countOpen(now session.Time) { s.exit.accounts.CountOpen(now, s.use) }

func (s *live) policed(now session.Time) bool { return s.exit.accounts.Policed(now, s.use) }

// countSockets notes n more sockets of the session, or fewer if n is negative.
func (s *live) countSockets(n int64) { s.exit.accounts.Sockets.Charge(s.holder(), n) }
