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

// FindUsers returns the latest account of each name, or fails if one is unknown.
func (a *Authority) FindUsers(names ...string) ([]User, error) {
	// Older folders may hold two spellings of one name, so an exact match comes first.
	exact, alike := make(map[string]User, len(names)), make(map[string]User, len(names))
	for _, name := range names {
		exact[name], alike[cleanName(name)] = User{}, User{}
	}
	revoked, err := a.Revoked()
	if err != nil {
		return nil, err
	}
	for u, err := range a.Users() {
		if err != nil {
			return nil, err
		}
		if _, wanted := exact[u.Name]; wanted && !revoked[u.ID] && !u.Expired(time.Now()) {
			exact[u.Name] = u
		}
		if _, wanted := alike[cleanName(u.Name)]; wanted {
			alike[cleanName(u.Name)] = u
		}
	}
	users := make([]User, len(names))
	for i, name := range names {
		if users[i] = cmp.Or(exact[name], alike[cleanName(name)]); users[i].Name == "" {
			return nil, fmt.Errorf("there is no account named %q", name)
		}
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
	var records []*fleet.Record
	for batch := range slices.Chunk(fresh, fleet.MaxRevokedPerRecord) {
		r, err := a.sign(fleet.Record{Revoked: batch})
		if err != nil {
			return 0, err
		}
		records = append(records, r)
	}
	return len(fresh), a.log(revocationsFile).Append(ledger.LogEntries(records)...)
}

// Revoked returns the set of revoked accounts.
func (a *Authority) Revoked() (map[fleet.AccountID]bool, error) {
	records, err := a.readRecords(revocationsFile)
	revoked := map[fleet.AccountID]bool{}
	for _, r := range records {
		for _, id := range r.Revoked {
			revoked[id] = true
		}
	}
	return revoked, err
}

// Records returns all that exits should know: each node's latest record, and
// every revocation, enrolment and amendment.
func (a *Authority) Records() ([]*fleet.Record, error) {
	revocations, err := a.readRecords(revocationsFile)
	enrolments, enrolErr := a.readRecords(enrolmentsFile)
	amendments, amendErr := a.readRecords(amendmentsFile)
	return slices.Concat(a.nodeRecords(), revocations, enrolments, amendments), errors.Join(err, enrolErr, amendErr)
}

func (a *Authority) readRecords(name string) ([]*fleet.Record, error) {
	records, err := ledger.ReadLog(a.log(name))
	for _, r := range records {
		a.lastRevision = max(a.lastRevision, r.Revision)
	}
	return records, err
}
