package exit

import (
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/session"
)

// These charge a session's streams and flows to its account.

func (s *live) holder() accounts.Holder { return accounts.Holder(s.account.ID) }

func (s *live) member(user session.User) share.Member[accounts.Holder] {
	return share.Member[accounts.Holder]{Holder: s.holder(), User: share.User(user)}
}

// admitsSocket reports whether a user may have one more stream or flow, when the session has so many of that kind,
// and so many of those are the user's own. In a shared session these count twice, which leaves room for other users.
// The session is asked to move if it is refused, or soon will be, but not for the sake of one user.
func (s *live) admitsSocket(user session.User, has, own int) bool {
	m, sockets, now := s.exit.memory, s.exit.accounts.Sockets, s.exit.now()
	has = max(has, int(sockets.Held(s.holder())))
	own = max(own, int(sockets.HeldBy(s.member(user))))
	if user == 0 {
		own = 0
	}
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

// countSockets notes n more sockets of a user, or fewer if n is negative.
func (s *live) countSockets(user session.User, n int64) {
	s.exit.accounts.Sockets.ChargeFor(s.member(user), n)
}

// refusePort follows the egress's refusal of a port. One user may only have used up its own part,
// so a shared session counts as short of ports once a second user is refused.
func (s *live) refusePort(now session.Time, user session.User) {
	if s.portless == 0 {
		s.portless = user
	}
	if user == 0 || user != s.portless {
		s.portless = user
		s.lackPort(now)
	}
}
