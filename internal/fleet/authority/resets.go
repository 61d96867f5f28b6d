package authority

import (
	"encoding/json"
	"fmt"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// resetShares is the value of entry.ResetShares.
type resetShares struct {
	At     uint32       `json:"t"` // the reset's, since an earlier release may make the next
	Shares fleet.Shares `json:"s"`
}

// ResetUse gives an account its whole quota again, given all the bytes that it has ever used.
// The shares of those may be missing or short, if the exits are of an earlier release.
func (a *Registrar) ResetUse(u User, total uint64, shares fleet.Shares) error {
	reset := fleet.Reset{At: uint32(time.Now().Unix()), Bytes: max(total, shares.Total())}
	err := a.Amend([]User{u}, func(terms *fleet.Account) { terms.Reset = reset })
	if err != nil || len(shares) == 0 || shares.Total() < total {
		return err
	}
	text, _ := json.Marshal(resetShares{reset.At, shares}) // it has no field that could fail
	return a.Attach(u.ID, entry.ResetShares, text)
}

// CheckTotal is for a total that was read while some exit was down. If it has fallen, that exit may have the rest.
func (u User) CheckTotal(total uint64) error {
	if total < u.Reset.Bytes {
		return fmt.Errorf("for %q, the exits that answer know of less use than at its last reset; start those that are down, or retire them", u.Name)
	}
	return nil
}

// UsersThatWereReset leaves out those that are revoked, or had used nothing by then.
func (a *Registrar) UsersThatWereReset() ([]User, error) {
	return a.usersThat(func(u User) bool { return !u.Revoked && u.Reset.Bytes > 0 })
}

// SoundReset returns those bytes of an account's reset that no seized exit had counted, if the reset says which they are.
func (a *Authority) SoundReset(u User) (bytes uint64, known bool) {
	var stored resetShares
	if json.Unmarshal(a.Attachment(u, entry.ResetShares), &stored) != nil || stored.At != u.Reset.At {
		return 0, false
	}
	for id, share := range stored.Shares {
		if history := a.history[id]; len(history) == 0 || !history[len(history)-1].Seized {
			bytes += share
		}
	}
	return bytes, true
}
