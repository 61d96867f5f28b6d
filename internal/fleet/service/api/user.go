package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// A User is an account as the API gives it, and as the commands print it under --json. A limit that is null is none.
type User struct {
	Username  string    `json:"username"`
	ID        string    `json:"id"`
	Status    string    `json:"status"`
	Expire    *uint64   `json:"expire"`
	DataLimit *uint64   `json:"data_limit"`
	Strategy  string    `json:"data_limit_reset_strategy"`
	Devices   *uint64   `json:"devices"`
	RateKbit  *uint64   `json:"rate_kbit"`
	Pool      string    `json:"pool"`
	Note      string    `json:"note"`
	CreatedAt time.Time `json:"created_at"`
	Admin     *Admin    `json:"admin"`
	// OnlineAt is the start of the hour of its last use, since exits keep nothing finer.
	OnlineAt *time.Time `json:"online_at"`

	HoldSeconds *uint64    `json:"on_hold_expire_duration"`
	HoldTimeout *time.Time `json:"on_hold_timeout"`

	// A command leaves these out unless it has asked the exits.
	UsedTraffic         *uint64 `json:"used_traffic,omitempty"`
	LifetimeUsedTraffic *uint64 `json:"lifetime_used_traffic,omitempty"`
	// AtLeast says that those two are lower bounds, so that an account which is called active may be limited.
	AtLeast bool `json:"used_at_least,omitempty"`

	Links           []string `json:"links"`
	SubscriptionURL string   `json:"subscription_url"`

	// See protocols.go for these.
	Proxies          map[string]proxy    `json:"proxies"`
	Inbounds         map[string][]string `json:"inbounds"`
	ExcludedInbounds map[string][]string `json:"excluded_inbounds"`

	// These are always null.
	SubUpdatedAt     *time.Time `json:"sub_updated_at"`
	SubLastUserAgent *string    `json:"sub_last_user_agent"`
	AutoDeleteDays   *int       `json:"auto_delete_in_days"`
	NextPlan         *struct{}  `json:"next_plan"`

	account authority.User
	details details
}

// The statuses, and the ways in which a quota returns.
const (
	active, disabled, limited, expired, revoked = "active", "disabled", "limited", "expired", "revoked"
	onHold                                      = "on_hold"
	monthly, total                              = "month", "no_reset"
)

// statuses are those that the API can give.
var statuses = []string{active, disabled, limited, expired, onHold}

func megabytes(bytes uint64) uint64 { return bytes/1e6 + min(bytes%1e6, 1) }

// limit is the quota in bytes. A command may have changed it since it was given here.
func (d details) limit(u authority.User) uint64 {
	if u.ToppedUp > 0 {
		return u.ToppedUp
	}
	if megabytes(d.Limit) == uint64(u.QuotaMB) {
		return d.Limit
	}
	return u.Quota()
}

func orNull(n uint64) *uint64 {
	if n == 0 {
		return nil
	}
	return &n
}

// Describe returns an account with neither its use nor its link.
func Describe(r *authority.Registrar, u authority.User) *User {
	d := detailsOf(r, u)
	out := &User{
		Username: u.Name, ID: u.ID.String(), Status: statusAt(time.Now(), u, d, 0), Strategy: monthly, Pool: u.Pool, Note: d.Note,
		Expire: orNull(uint64(max(u.Expires.Unix(), 0))), DataLimit: orNull(d.limit(u)), Devices: orNull(uint64(u.Devices)),
		RateKbit: orNull(uint64(u.RateKbit)), CreatedAt: u.Created().Truncate(time.Second), Links: []string{},
		Admin: adminNamed(d.Owner), account: u, details: d,
	}
	choiceOf(d, u).showIn(out)
	if u.QuotaIsTotal {
		out.Strategy = total
	}
	out.HoldSeconds = orNull(d.Hold.Seconds)
	if !d.Hold.Timeout.IsZero() {
		out.HoldTimeout = &d.Hold.Timeout
	}
	return out
}

// IsServed reports whether its status lets the account's links work.
func (u *User) IsServed() bool { return u.Status == active || u.Status == onHold }

// statusAt is an account's state in Marzban's words, given the bytes that count against its quota.
func statusAt(now time.Time, u authority.User, d details, used uint64) string {
	switch u.Lapse(now, u.Revoked, used) {
	case fleet.LapseRevoked:
		return revoked
	case fleet.LapseSuspended:
		return disabled
	case fleet.LapseExpired:
		return expired
	case fleet.LapseSpent:
		return limited
	default:
		if d.Hold.Seconds > 0 && u.Expires.IsZero() {
			return onHold
		}
		return active
	}
}

func charged(a fleet.Account, sum usage.Sum) uint64 {
	month := sheet.HourOf(time.Now()).Month().From
	if sum.Last != sheet.Undated && sum.Last < month { // the exit may not have turned the month yet
		sum.Period = 0
	}
	return sum.Charged(a, month)
}

// WithUse adds what the exits have counted.
func (u *User) WithUse(sum usage.Sum, atLeast bool) *User {
	u.AtLeast = atLeast
	used := charged(u.account.Account, sum)
	u.UsedTraffic, u.LifetimeUsedTraffic = &used, &sum.Total
	u.Status = statusAt(time.Now(), u.account, u.details, used)
	if sum.Last != sheet.Undated {
		u.OnlineAt = new(slices.MaxFunc([]time.Time{sum.Last.Time(), u.CreatedAt}, time.Time.Compare))
	}
	return u
}

// WithLink adds an invite, and the account's short address. If that is empty, the link stands in for it.
func (u *User) WithLink(invite *fleet.Invite, address string) *User {
	u.Links = []string{invite.String()}
	u.SubscriptionURL = cmp.Or(address, u.Links[0])
	return u
}

// A change is the body of a request that creates or modifies a user. Null leaves a field as it is, and zero lifts a limit.
type change struct {
	Username  string  `json:"username"`
	Status    *string `json:"status"`
	Expire    *amount `json:"expire"`
	DataLimit *amount `json:"data_limit"`
	Strategy  *string `json:"data_limit_reset_strategy"`
	Devices   *uint16 `json:"devices"`
	RateKbit  *uint32 `json:"rate_kbit"`
	Pool      *string `json:"pool"`
	Note      *string `json:"note"`

	HoldSeconds amount     `json:"on_hold_expire_duration"`
	HoldTimeout moment     `json:"on_hold_timeout"`
	usedBefore  uint64     // as a hold's Used
	unseenUntil sheet.Hour // and its UnseenUntil

	NextPlan map[string]any `json:"next_plan"`

	Proxies   map[string]proxy   `json:"proxies"`
	Inbounds  map[string]tagList `json:"inbounds"`
	protocols string             // what those two make of the account's; empty if they change nothing

	// These two are only for a new account.
	AutoDeleteDays *float64 `json:"auto_delete_in_days"`
	owner          string
}

const maxNote = 500

// check refuses what Marzban offers and the exits could not honour, so that no plan is sold that does not hold.
func (c *change) check() error {
	switch {
	case c.Status != nil && *c.Status != active && *c.Status != disabled && !c.holds():
		return fmt.Errorf("status %q: it can be set to %s, %s or %s", *c.Status, active, disabled, onHold)
	case c.holds() && (c.HoldSeconds == 0 || c.Expire != nil && *c.Expire > 0):
		return errors.New("on_hold needs an on_hold_expire_duration, and no expire")
	case c.Strategy != nil && *c.Strategy != monthly && *c.Strategy != total:
		return fmt.Errorf("data_limit_reset_strategy %q: it can be %s or %s", *c.Strategy, total, monthly)
	case c.Expire != nil && *c.Expire > math.MaxUint32:
		return errors.New("expire is after 2106; it is in Unix seconds")
	case c.DataLimit != nil && megabytes(uint64(*c.DataLimit)) > math.MaxUint32:
		return errors.New("data_limit is too large; 0 is no limit")
	case c.Note != nil && utf8.RuneCountInString(*c.Note) > maxNote:
		return fmt.Errorf("a note may have %d characters", maxNote)
	case len(c.NextPlan) > 0:
		return errors.New("next_plan is not offered; use extend")
	}
	return c.checkProtocols()
}

func setFrom[T any](field, given *T) {
	if given != nil {
		*field = *given
	}
}

func (c *change) edit(a *fleet.Account) {
	setFrom(&a.Devices, c.Devices)
	setFrom(&a.RateKbit, c.RateKbit)
	setFrom(&a.Pool, c.Pool)
	if c.Status != nil {
		a.Suspended = *c.Status == disabled
	}
	if c.Strategy != nil {
		a.QuotaIsTotal = *c.Strategy == total
	}
	if c.DataLimit != nil {
		a.QuotaMB = uint32(megabytes(uint64(*c.DataLimit)))
	}
	if c.holds() {
		a.Expires = time.Time{}
	} else if c.Expire != nil {
		a.Expires = (time.Time{})
		if *c.Expire != 0 {
			a.Expires = time.Unix(int64(*c.Expire), 0).UTC()
		}
	}
}

// apply changes an account that exists.
func (c *change) apply(r *authority.Registrar, u authority.User) error {
	old := detailsOf(r, u)
	h := c.settleHold(u, old.Hold)
	if err := c.check(); err != nil {
		return err
	} else if err := c.chooseAgain(u, old); err != nil {
		return err
	} else if err := r.Amend([]authority.User{u}, c.edit); err != nil {
		return err
	}
	return c.storeDetails(r, u, h)
}
