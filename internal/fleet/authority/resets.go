package authority

import (
	"encoding/json"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// ResetUse gives accounts their whole quota again.
func (a *Registrar) ResetUse(users ...User) error {
	now := time.Now()
	return a.Amend(users, func(terms *fleet.Account) { terms.Reset = terms.Reset.Next(now) })
}

// The rest is for the resets of earlier releases, which stored the total that they forgave.

// resetShares is the value of entry.ResetShares.
type resetShares struct {
	At     uint32                  `json:"t"` // the reset's
	Shares map[fleet.NodeID]uint64 `json:"s"` // its bytes, by the exit that had counted them
}

// UsersThatWereReset returns those whose last reset has a total above zero, unless they are revoked.
func (a *Registrar) UsersThatWereReset() ([]User, error) {
	return a.usersThat(func(u User) bool { return !u.Revoked && u.Reset.Bytes > 0 && u.Reset.Label() == 0 })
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
