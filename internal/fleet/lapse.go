package fleet

import "time"

// A Lapse is why an account is not served. Exits, commands and the accounts service all take it from Account.Lapse.
type Lapse int

// The first of these that applies is the one that is given.
const (
	NoLapse Lapse = iota
	LapseRevoked
	LapseSuspended
	LapseExpired
	LapseSpent
)

// Lapse returns an account's state, given the bytes that count against its quota.
func (a Account) Lapse(now time.Time, revoked bool, used uint64) Lapse {
	switch {
	case revoked:
		return LapseRevoked
	case a.Suspended:
		return LapseSuspended
	case a.Expired(now):
		return LapseExpired
	case a.Spent(used):
		return LapseSpent
	}
	return NoLapse
}

// Spent reports whether so many bytes use up the account's quota.
func (a Account) Spent(used uint64) bool { return a.QuotaMB > 0 && used >= a.Quota() }
