package authority

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

// Amend changes the terms of accounts, whose links stay valid. If any change is
// bad, none is made. Exits learn of it once they are given Records.
func (a *Authority) Amend(users []User, edit func(*fleet.Account)) error {
	revoked, err := a.Revoked()
	if err != nil {
		return err
	}
	byTerms := map[fleet.Account][]fleet.AccountID{}
	for _, u := range users {
		if revoked[u.ID] {
			return fmt.Errorf("the account %q is revoked; \"larchway user add\" issues a new one", u.Name)
		}
		terms := u.Account
		edit(&terms)
		terms.ID, terms.Expires = 0, terms.Expires.Truncate(time.Second).UTC()
		byTerms[terms] = append(byTerms[terms], u.ID)
	}
	var records []*fleet.Record
	roster := a.Roster()
	for terms, ids := range byTerms {
		if err := errors.Join(terms.Validate(), checkServed(roster, terms)); err != nil {
			return err
		}
		for batch := range slices.Chunk(ids, fleet.MaxRevokedPerRecord) {
			r, err := a.sign(fleet.Record{Amended: &fleet.Amendment{Terms: terms, Accounts: batch}})
			if err != nil {
				return err
			}
			records = append(records, r)
		}
	}
	if err := a.log(amendmentsFile).Append(ledger.LogEntries(records)...); err != nil || len(a.mirrors) == 0 {
		return err
	}
	return a.enrolExisting() // an account that had expired may never have been
}

// amendments returns the latest amendment of each account that has one.
func (a *Authority) amendments() (map[fleet.AccountID]*fleet.Amendment, error) {
	records, err := a.readRecords(amendmentsFile)
	latest := map[fleet.AccountID]*fleet.Amendment{}
	for _, r := range records {
		if r.Amended != nil {
			for _, id := range r.Amended.Accounts {
				latest[id] = r.Amended
			}
		}
	}
	return latest, err
}
