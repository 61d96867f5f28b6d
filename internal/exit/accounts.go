package exit

import (
	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/session"
)

// These charge a session's streams and flows to its account.

func (s *live) holder() accounts.Holder { return accounts.Holder(s.account.ID) }

// admitsSocket reports whether the session may have one more stream or flow, when it has so many of that kind.
func (s *live) admitsSocket(has int) bool { return s.admitsUsersSocket(has, 0) }

// admitsUsersSocket is for a user of a shared session, whose own count twice, which leaves room for other users.
// The session is asked to move if it is refused, or soon will be, but not for the sake of one user.
func (s *live) admitsUsersSocket(has, own int) bool {
	m, sockets, now := s.exit.memory, s.exit.accounts.Sockets, s.exit.now()
	has = max(has, int(sockets.Held(s.holder())))
	unwelcome := s.isNewcomer(now) && m.pressure() >= admission.Newcomers
	if unwelcome || !m.admitsSocket(has+own) {
		largest, _ := sockets.Largest()
		sockets.Dropped(largest)
		if unwelcome || m.nearsLimit(has) {
			s.crowdOut(now)
		}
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
