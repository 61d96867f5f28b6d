package authority

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// Amend changes the terms of accounts, whose links stay valid. If any change is
// bad, none is made. Exits learn of it once they are given Records.
func (a *Authority) Amend(users []User, edit func(*fleet.Account)) error {
	revoked, err := a.Revoked()
	if err != nil {
		return err
	}
	roster, changed := a.Roster(), termsChanges{}
	for _, u := range users {
		if revoked[u.ID] {
			return fmt.Errorf("the account %q is revoked; \"larchway user add\" issues a new one", u.Name)
		}
		edit(&u.Account)
		changed.add(u.Account)
	}
	for terms := range changed {
		if err := errors.Join(terms.Validate(), checkServed(roster, terms)); err != nil {
			return err
		}
	}
	if err := a.signAmendments(changed, termsGivenBy(edit)); err != nil || !a.Mirrored() {
		return err
	}
	return a.enrolExisting() // an account that had expired may never have been
}

// termsChanges lists accounts under their new terms.
type termsChanges map[fleet.Account][]fleet.AccountID

func (c termsChanges) add(account fleet.Account) {
	terms := account
	terms.ID, terms.Expires = 0, terms.Expires.Truncate(time.Second).UTC()
	c[terms] = append(c[terms], account.ID)
}

func (a *Authority) signAmendments(changed termsChanges, given givenTerms) error {
	var records []*fleet.Record
	for terms, ids := range changed {
		for batch := range slices.Chunk(ids, fleet.MaxRevokedPerRecord) {
			r, err := a.sign(fleet.Record{Amended: &fleet.Amendment{Terms: terms, Accounts: batch}})
			if err != nil {
				return err
			}
			records = append(records, r)
		}
	}
	if given != (givenTerms{}) && len(records) > 0 {
		given.First, given.Last = records[0].Revision, records[len(records)-1].Revision
		entry, err := json.Marshal(given)
		if err == nil {
			err = a.log(givenFile).Append(entry)
		}
		if err != nil {
			return err
		}
	}
	return a.appendRecords(amendmentsFile, records)
}

// latestAmendments returns the latest of records that amends each account.
func latestAmendments(records []*fleet.Record) map[fleet.AccountID]*fleet.Record {
	latest := map[fleet.AccountID]*fleet.Record{}
	for _, r := range records {
		if r.Amended == nil {
			continue
		}
		for _, id := range r.Amended.Accounts {
			if r.Supersedes(latest[id]) {
				latest[id] = r
			}
		}
	}
	return latest
}
