package authority

import (
	"errors"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// Enrol is AddUser for a caller that has found the name to be free, in the same transaction, and makes the invite later.
func (a *Registrar) Enrol(name string, terms fleet.Account) (User, error) {
	name = cleanName(name)
	if err := errors.Join(checkUserName(name), terms.Validate(), a.checkServed(a.rosterOf(), terms)); err != nil {
		return User{}, err
	}
	terms.ID = randomID()
	if a.signer == nil {
		terms.Link = fleet.NewLink(a.Secret("links"), terms.ID)
	}
	users := []User{{Name: name, Account: terms}}
	err := a.store(users)
	return users[0], err
}

// InviteTo returns an invite even to an account that has run out. It is nil if none could
// ever work, or if only the root key can make the account's token, the log lacks it, and a has a delegated key.
func (a *Registrar) InviteTo(u User) *fleet.Invite {
	if u.Revoked || a.CheckServed(u) != nil {
		return nil
	}
	invite := a.invite(a.rosterOf(), u.Account)
	if invite.Token == nil {
		invite.Token = a.Attachment(u, entry.Token)
	}
	if invite.Token == nil {
		return nil
	}
	return invite
}

// CheckServed fails if no invite to an account could get it online.
func (a *Registrar) CheckServed(u User) error { return a.checkServed(a.rosterOf(), u.Account) }

// ReplaceLink ends every link to an account. Later invites work, and its terms and use stay.
func (a *Registrar) ReplaceLink(u User) error {
	link := fleet.NewLink(a.Secret("links"), u.ID)
	return a.Amend([]User{u}, func(terms *fleet.Account) { terms.Link = link })
}
