package authority

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// StillHolds reports whether one of a name's holders, which are oldest first, has kept it. The first two releases gave an expired account's name away.
func StillHolds(u User, holders []User) bool {
	next := 1 + slices.IndexFunc(holders, func(h User) bool { return h.ID == u.ID })
	if next < len(holders) && holders[next].Created().Year() == 1970 { // as that of any earlier release
		return u.InService(time.Now())
	}
	return !u.Revoked
}

// keeping returns those of a name's holders that have kept it.
func keeping(holders []User) []User {
	return slices.DeleteFunc(slices.Clone(holders), func(u User) bool { return !StillHolds(u, holders) })
}

// Withdraw is Revoke for accounts that were chosen by something other than their names. Where another account has kept
// such a name, a revocation by that name is then no repeat of this one, and means the other.
func (a *Registrar) Withdraw(ids ...fleet.AccountID) (n int, err error) {
	if len(ids) == 0 {
		return 0, nil
	}
	err = a.Batch(func() error {
		var marks []entry.Row
		for _, id := range ids {
			name := a.user(id, a.batch.Row(entry.Accounts, uint64(id))).Name
			if slices.ContainsFunc(keeping(a.holders(a.batch, name)), func(u User) bool { return u.ID != id }) {
				marks = append(marks, entry.Row{Key: uint64(id), Cells: entry.NewCells(entry.Cell{Field: entry.Withdrawn})})
			}
		}
		a.write(a.batch, entry.Accounts, marks)
		n, err = a.Revoke(ids...)
		return err
	})
	return n, err
}

func (u User) isWithdrawn() bool { return entry.Cells(u.attached).Has(entry.Withdrawn) }
