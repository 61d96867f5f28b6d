package accounts

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
)

// A user is warned from this long before expiry, and from this share of a quota.
const (
	warnBefore  = 7 * 24 * time.Hour
	warnPercent = 80
)

// A Standing is an account's present terms, and what the fleet knows of it.
type Standing struct {
	fleet.Account
	Revoked bool
	Used    uint64 // the bytes that count against its quota, if it has one
}

// Spent reports whether the account has used up its quota.
func (s Standing) Spent() bool { return s.Account.Spent(s.Used) }

// Barred returns the refusal of an account that has been revoked or has run out.
func (s Standing) Barred(now time.Time) (join.Welcome, bool) {
	switch lapse := s.Lapse(now, s.Revoked, s.Used); {
	case lapse == fleet.LapseRevoked:
		return join.Welcome{Verdict: join.Revoked, Reason: "the account has been revoked"}, true
	case s.LinkState != fleet.LinkCurrent:
		return join.Welcome{Verdict: join.Revoked, Reason: "this link has been replaced by a new one"}, true
	case lapse == fleet.LapseSuspended:
		return join.Welcome{Verdict: join.Refused, Lapsed: true, Reason: "the account is suspended"}, true
	case lapse == fleet.LapseExpired:
		return join.Welcome{Verdict: join.Refused, Lapsed: true, Reason: "the account expired on " + s.Expires.UTC().Format(time.DateOnly)}, true
	case lapse == fleet.LapseSpent:
		return join.Welcome{Verdict: join.Refused, Lapsed: true, Reason: "the account has used " + s.quotaText()}, true
	}
	return join.Welcome{}, false
}

// Warning returns what the user should know of an account that will soon run out.
func (s Standing) Warning(now time.Time) string {
	var sentences []string
	if s.Expired(now.Add(warnBefore)) {
		sentences = append(sentences, "The account expires at "+s.Expires.UTC().Format("2006-01-02 15:04 MST")+".")
	}
	if percent := s.Used / max(s.Quota()/100, 1); s.QuotaMB > 0 && percent >= warnPercent {
		sentences = append(sentences, fmt.Sprintf("The account has used over %d%% of %s.", percent-percent%5, s.quotaText()))
	}
	return strings.Join(sentences, " ")
}

func (s Standing) quotaText() string {
	if s.QuotaIsTotal {
		return "its " + humanize.Bytes(s.Quota())
	}
	return "this month's " + humanize.Bytes(s.Quota())
}

// Allowance returns what the client is shown. Use is rounded down to a thousandth of the quota, so that it seldom has to be sent.
func (s Standing) Allowance() join.Allowance {
	a := join.Allowance{Quota: s.Quota(), Expires: uint32(max(s.Expires.Unix(), 0))}
	if a.Quota > 0 {
		a.Used, a.Monthly = s.Used-s.Used%(a.Quota/1000), !s.QuotaIsTotal
	}
	return a
}
