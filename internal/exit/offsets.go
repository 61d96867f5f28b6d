package exit

import (
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// stateOffsets adds to the refusal of an account how far the streams of the Hello's session got.
func (x *Exit) stateOffsets(h *join.Hello, account fleet.Account, w *join.Welcome) {
	e := x.sessions.lock(h.Session)
	defer x.sessions.unlock(e)
	now := x.now()
	e.expireIfDue(now)
	if s := e.live; s != nil && s.reviewAccount(now) {
		s.flush(now)
	}
	e.endIfTurnedOut(now, account)
	e.ledger.State(uint64(account.ID), h, w)
}

// endIfTurnedOut ends a session that lingers only to tell its client that it is not served. That makes its offsets final.
func (e *entry) endIfTurnedOut(now session.Time, account fleet.Account) {
	if s := e.live; s != nil && s.told.revoked && s.account.ID == account.ID {
		s.end(now, standby.Closed)
	}
}
