package exit

import (
	"time"

	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// clockSlack is how far the wall clock may gain on a session's without having jumped.
	clockSlack = time.Minute
	// jumpGrace is how long streams go on after a jump past their account's expiry.
	jumpGrace = time.Hour
)

// standing takes an account's present terms.
func (x *Exit) standing(a fleet.Account) accounts.Standing {
	s := accounts.Standing{Account: a, Revoked: x.env.Fleet.Revoked(a.ID)}
	if (a.QuotaMB > 0 || a.Devices > 0) && !s.Revoked && a.LinkState == fleet.LinkCurrent {
		s.Used = x.env.Fleet.Usage().Used(a)
	}
	return s
}

// bar reports whether an account has been revoked or has run out. Only a revocation is final, so the rest
// is not held against an account unless the exit had caught up before it read the terms.
func bar(s accounts.Standing, date time.Time, caughtUp bool) (join.Welcome, bool) {
	w, barred := s.Barred(date)
	return w, barred && (caughtUp || w.Verdict == join.Revoked)
}

// countUp and countDown note payload, for the exit's metrics and the account's use.
func (s *live) countUp(n int) {
	s.uncounted += uint64(n)
	s.exit.stats.bytesUp.Add(uint64(n))
}

func (s *live) countDown(n int) {
	s.uncounted += uint64(n)
	s.exit.stats.bytesDown.Add(uint64(n))
}

// meter passes on the payload so far, and any change in the account's number of sessions.
func (s *live) meter(sessions int) {
	s.exit.env.Fleet.Usage().CountUnder(s.labels, s.account.ID, s.uncounted, sessions)
	s.uncounted = 0
}

// checkSpent is for when an account's terms or seats have changed, or the keepers' answer has used up its quota.
func (x *Exit) checkSpent(id fleet.AccountID) {
	for _, s := range x.accounts.Of(id) {
		s.do(s.followFleet)
	}
}

// checkAccount applies the account's present terms, warns if it will soon run out,
// and ends the session if it has. It reports whether there is news for the client.
func (s *live) checkAccount(now session.Time) bool {
	if s.told.revoked {
		return true
	}
	caughtUp := s.exit.env.Fleet.Ready()
	// A session keeps the rate with which it began. Sockets read the ID with no lock.
	terms := s.exit.env.Fleet.Terms(s.account)
	s.account.Pool, s.account.Expires, s.account.QuotaMB = terms.Pool, terms.Expires, terms.QuotaMB
	s.meter(0)
	s.labels = usage.LabelsOf(terms)
	standing := s.exit.standing(terms)
	called := s.followClock(now)
	w, barred := bar(standing, s.date(now), caughtUp)
	called = s.followLimit(now, terms) || called
	if !barred {
		wasPlaced := s.device.placed
		w, barred = s.contestSeat(now, terms)
		called = called || s.device.placed != wasPlaced
	}
	if !barred && !s.losesSeat() {
		if allowance := standing.Allowance(); allowance != s.told.allowance {
			s.told.allowance, called = allowance, true
			s.core.SetNote(now, join.NoteAllowance, allowance.Marshal())
		}
		warning, old := standing.Warning(time.Now()), s.told.warning
		s.told.warning = warning
		if warning != old {
			s.core.SetNote(now, join.NoteWarning, []byte(warning))
		}
		return called || s.device.calling() || warning != old
	}
	s.told.revoked, s.closeAt = true, min(s.closeAt, now+revokedLinger)
	s.exit.noteRefusal(s.account.ID, &w)
	s.told.refusal = session.ReasonForRefusal(w.EndsAccount())
	s.reseat()
	switch {
	case w.Verdict == join.Revoked, w.EndsAccount() && !s.expiredByAJump(now):
		s.core.SetNote(now, join.NoteRevoked, []byte(w.Reason))
	case barred && !w.EndsAccount() && s.device.named():
		s.core.SetNote(now, join.NoteTurnedAway, []byte(w.Reason))
	default:
		s.askToLeave(now, now) // the account may still be good, so its client must not stop
	}
	for _, st := range s.sortedStreams() {
		st.abort(now, s.told.refusal)
	}
	for id := range s.flows {
		s.closeFlow(id)
	}
	return true
}

// steadyDate is what the wall clock would show at most, had it not jumped since the session opened.
func (s *live) steadyDate(now session.Time) time.Time {
	return s.openedOn.Add(now - s.opened + clockSlack)
}

// expiredByAJump reports whether the account has expired only because the wall clock has jumped.
func (s *live) expiredByAJump(now session.Time) bool {
	return s.account.Expired(time.Now()) && !s.account.Expired(s.steadyDate(now))
}

// followClock drains a session after such a jump, and reports whether it has just begun to.
// Either reading may be the wrong one, so other exits should judge the account.
func (s *live) followClock(now session.Time) bool {
	switch {
	case !s.expiredByAJump(now):
		s.steadyUntil = session.Never
	case s.steadyUntil == session.Never:
		s.steadyUntil = now + jumpGrace
		if !s.told.leave {
			s.askToLeave(now, s.steadyUntil)
			s.reseat()
		}
		return true
	}
	return false
}

// date returns the time by which the session's account is judged.
func (s *live) date(now session.Time) time.Time {
	if now < s.steadyUntil && s.expiredByAJump(now) {
		return s.steadyDate(now)
	}
	return time.Now()
}

// dateFor is date for the session that a Hello names, which need not be live here.
func (x *Exit) dateFor(id join.SessionID) time.Time {
	e := x.sessions.lock(id)
	defer x.sessions.unlock(e)
	if e.live == nil {
		return time.Now()
	}
	return e.live.date(x.now())
}
