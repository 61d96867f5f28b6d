package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

// A LackingError has the names that FindUsers found no account of, or may have missed the latest account of.
type LackingError struct {
	Names []string
	first error
}

func (e *LackingError) Error() string { return e.first.Error() }

func (e *LackingError) add(name string, err error) {
	e.Names, e.first = append(e.Names, name), cmp.Or(e.first, err)
}

// FindUsers returns the latest account of each name, one that is in service if there
// is any. It fails if a name is unknown, or may belong to an account that the folder lacks.
func (a *Authority) FindUsers(names ...string) ([]User, error) {
	// Older folders may hold two spellings of one name, so an exact match comes first.
	exact, alike := make(map[string]User, len(names)), make(map[string]User, len(names))
	for _, name := range names {
		exact[name], alike[cleanName(name)] = User{}, User{}
	}
	revoked, err := a.Revoked()
	learned, learnedErr := a.readRecords(learnedFile)
	if err := errors.Join(err, learnedErr); err != nil {
		return nil, err
	}
	for u, err := range a.Users() {
		if err != nil {
			return nil, err
		}
		if _, wanted := exact[u.Name]; wanted && !revoked[u.ID] && !u.Expired(time.Now()) {
			exact[u.Name] = u
		}
		if old, wanted := alike[cleanName(u.Name)]; wanted && (old.Name == "" || revoked[old.ID] || old.Expired(time.Now()) || !revoked[u.ID]) {
			alike[cleanName(u.Name)] = u
		}
	}
	users, freedElsewhere := make([]User, len(names)), revokedBy(learned)
	var lacking LackingError
	for i, name := range names {
		if users[i] = cmp.Or(exact[name], alike[cleanName(name)]); users[i].Name == "" {
			lacking.add(name, fmt.Errorf("there is no account named %q", name))
		} else if freedElsewhere[users[i].ID] {
			lacking.add(name, fmt.Errorf("the account %q was revoked from another copy of this folder, which may have given the name to a new one. "+
				"Until that has been used, only --invite-file can revoke it", name))
		}
	}
	if lacking.first != nil {
		return nil, &lacking
	}
	return users, nil
}

// Revoke withdraws accounts for good, and returns how many were not revoked
// already. Exits learn of it once they are given Records.
func (a *Authority) Revoke(ids ...fleet.AccountID) (int, error) {
	revoked, err := a.Revoked()
	if err != nil {
		return 0, err
	}
	var fresh []fleet.AccountID
	for _, id := range ids {
		if !revoked[id] {
			revoked[id] = true
			fresh = append(fresh, id)
		}
	}
	return len(fresh), a.signRevocations(fresh)
}

func (a *Authority) signRevocations(ids []fleet.AccountID) error {
	var records []*fleet.Record
	for batch := range slices.Chunk(ids, fleet.MaxRevokedPerRecord) {
		r, err := a.sign(fleet.Record{Revoked: batch})
		if err != nil {
			return err
		}
		records = append(records, r)
	}
	return a.appendRecords(revocationsFile, records)
}

// Revoked returns the set of revoked accounts.
func (a *Authority) Revoked() (map[fleet.AccountID]bool, error) {
	records, err := a.readRecords(revocationsFile, learnedFile)
	return revokedBy(records), err
}

func revokedBy(records []*fleet.Record) map[fleet.AccountID]bool {
	revoked := map[fleet.AccountID]bool{}
	for _, r := range records {
		for _, id := range r.Revoked {
			revoked[id] = true
		}
	}
	return revoked
}

// Records returns all that exits should know: each node's latest record, and
// every revocation, enrolment and amendment.
func (a *Authority) Records() ([]*fleet.Record, error) {
	records, err := a.readRecords(revocationsFile, enrolmentsFile, amendmentsFile, learnedFile)
	a.allRead = err == nil
	return append(a.nodeRecords(), records...), err
}

func (a *Authority) readRecords(logs ...string) (records []*fleet.Record, err error) {
	for _, name := range logs {
		some, failed := ledger.ReadLog(a.log(name))
		records, err = append(records, some...), errors.Join(err, failed)
	}
	for _, r := range records {
		a.lastRevision = max(a.lastRevision, r.Revision)
	}
	return records, err
}

func (a *Authority) appendRecords(log string, records []*fleet.Record) error {
	if len(records) == 0 {
		return nil
	}
	return a.log(log).Append(ledger.LogEntries(records)...)
}
