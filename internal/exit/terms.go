package exit

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// A user is warned from this long before expiry, and from this share of a quota.
	warnBefore  = 7 * 24 * time.Hour
	warnPercent = 80
	// clockSlack is how far the wall clock may gain on a session's without having jumped.
	clockSlack = time.Minute
)

// barred reports whether an account has been revoked or has run out.
func (x *Exit) barred(account fleet.Account) (join.Welcome, bool) {
	switch {
	case x.env.Fleet.Revoked(account.ID):
		return join.Welcome{Verdict: join.Revoked, Reason: "the account has been revoked"}, true
	case account.Expired(time.Now()):
		return join.Welcome{Verdict: join.Refused, Reason: "the account expired on " + account.Expires.UTC().Format(time.DateOnly)}, true
	case x.percentUsed(account) >= 100:
		x.env.Fleet.Usage().Watch(time.Now(), account) // others learn of it, and this exit of any count that has fallen
		return join.Welcome{Verdict: join.Refused, Reason: "the account has used this month's " + humanize.Bytes(account.Quota())}, true
	}
	return join.Welcome{}, false
}

func (x *Exit) percentUsed(a fleet.Account) uint64 {
	if a.QuotaMB == 0 {
		return 0
	}
	return x.env.Fleet.Usage().Used(time.Now(), a.ID) / (a.Quota() / 100)
}

// warning returns what the user should know of an account that will soon run out.
func (x *Exit) warning(a fleet.Account) string {
	var sentences []string
	if a.Expired(time.Now().Add(warnBefore)) {
		sentences = append(sentences, "The account expires at "+a.Expires.UTC().Format("2006-01-02 15:04 MST")+".")
	}
	if percent := x.percentUsed(a); percent >= warnPercent {
		sentences = append(sentences, fmt.Sprintf("The account has used over %d%% of this month's %s.", percent-percent%5, humanize.Bytes(a.Quota())))
	}
	return strings.Join(sentences, " ")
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
	s.exit.env.Fleet.Usage().Count(time.Now(), s.account, s.uncounted, sessions)
	s.uncounted = 0
}

// checkAccount applies the account's present terms, warns if it will soon run out,
// and ends the session if it has. It reports whether there is news for the client.
func (s *live) checkAccount(now session.Time) bool {
	if s.told.revoked {
		return true
	}
	// A session keeps the rate with which it began. Sockets read the ID with no lock.
	terms := s.exit.env.Fleet.Terms(s.account)
	s.account.Pool, s.account.Expires, s.account.QuotaMB = terms.Pool, terms.Expires, terms.QuotaMB
	s.meter(0)
	w, barred := s.exit.barred(s.account)
	called := s.followLimit(now, terms)
	if !barred && !s.losesSeat() {
		warning, old := s.exit.warning(s.account), s.told.warning
		if s.told.warning = warning; warning != old {
			s.core.SetNote(now, join.NoteWarning, []byte(warning))
		}
		return called || warning != old
	}
	s.told.revoked, s.closeAt = true, min(s.closeAt, now+revokedLinger)
	s.reseat()
	if barred && !s.barredByAJump(now, w) {
		s.core.SetNote(now, join.NoteRevoked, []byte(w.Reason))
	} else {
		s.askToLeave(now, now) // the account may still be good, so its client must not stop
	}
	for _, st := range s.sortedStreams() {
		st.abort(now, session.ReasonRevoked)
	}
	for id := range s.flows {
		s.closeFlow(id)
	}
	return true
}

// barredByAJump reports whether the account has expired only because the wall clock has jumped since
// the session opened. Either reading may be the wrong one, so the client should ask other exits.
func (s *live) barredByAJump(now session.Time, w join.Welcome) bool {
	return w.Verdict == join.Refused && s.account.Expired(time.Now()) && !s.account.Expired(s.openedOn.Add(now-s.opened+clockSlack))
}
