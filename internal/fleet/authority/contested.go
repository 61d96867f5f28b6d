package authority

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// A NewAccount is one that a command has just issued.
type NewAccount struct {
	Name string
	ID   fleet.AccountID
}

// HasService reports whether an accounts service may be changing accounts, which takes an admin.
func (a *Registrar) HasService() bool {
	admins, _ := a.Accesses(entry.Admins) // a log that cannot be read fails the command anyway
	return slices.ContainsFunc(admins, func(admin Access) bool { return !admin.Revoked })
}

// YieldNames revokes those of some accounts whose names another account has got meanwhile, and returns the names.
func (a *Registrar) YieldNames(accounts []NewAccount) (names []string, err error) {
	var ids []fleet.AccountID
	err = a.view(func(tx *logdb.Tx) error {
		for _, own := range accounts {
			conflicts := func(u User) bool { return u.ID != own.ID && u.InService(time.Now()) }
			if len(tx.Named(own.Name)) > 1 && slices.ContainsFunc(a.holders(tx, own.Name), conflicts) {
				names, ids = append(names, own.Name), append(ids, own.ID)
			}
		}
		return nil
	})
	if err == nil && len(ids) > 0 {
		_, err = a.Withdraw(ids...)
	}
	return names, err
}

// NameWasFree reports whether the account's issuer knew that the service had confirmed no other of its name.
func (u User) NameWasFree() bool { return entry.Cells(u.attached).Has(entry.NameWasFree) }

// UntouchedSinceBefore reports whether the account is older than another, and still has the terms with which it was issued.
func (u User) UntouchedSinceBefore(other User) bool {
	return u.issued < other.issued && u.amended <= u.issued
}
