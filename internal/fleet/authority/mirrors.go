package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

func (a *Authority) mirrorKey() [32]byte { return fleet.DeriveKey(a.seed, "mirror") }

func (a *Authority) loadMirrors() error {
	if err := statefile.Load(filepath.Join(a.dir, mirrorsFile), folderVersion, &a.mirrors); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Mirrors returns those that new invites name. They must not be changed.
func (a *Authority) Mirrors() []fleet.Mirror { return a.mirrors }

// No record names the mirrors. So that a backup which is restored learns that they have
// changed, each change amends an account that nobody has.
const mirrorsMark fleet.AccountID = 0

// MirrorsLost reports whether another copy of the folder has changed the mirrors since this one did.
func (a *Authority) MirrorsLost() bool {
	learned, _ := a.readRecords(learnedFile) // whatever reads the accounts reports a fault
	if theirs := latestAmendments(learned)[mirrorsMark]; theirs != nil {
		own, _ := a.readRecords(amendmentsFile)
		return theirs.Supersedes(latestAmendments(own)[mirrorsMark])
	}
	return a.mirrors == nil && slices.ContainsFunc(learned, func(r *fleet.Record) bool { return r.Enrolled != nil })
}

// Mirrored reports whether accounts are enrolled, so that exits write their files.
func (a *Authority) Mirrored() bool { return len(a.mirrors) > 0 || a.MirrorsLost() }

// SetMirrors changes the mirrors that new invites name. While there are any,
// every account is enrolled, so that exits can write its file once they have Records.
func (a *Authority) SetMirrors(mirrors []fleet.Mirror) error {
	if len(mirrors) > fleet.MaxMirrors {
		return fmt.Errorf("an invite names at most %d mirrors", fleet.MaxMirrors)
	}
	for _, m := range mirrors {
		if err := m.Validate(); err != nil {
			return err
		}
	}
	if len(mirrors) > 0 {
		if err := a.enrolExisting(); err != nil {
			return err
		}
	}
	mirrors = append([]fleet.Mirror{}, mirrors...)
	if err := statefile.Save(filepath.Join(a.dir, mirrorsFile), folderVersion, mirrors); err != nil {
		return err
	}
	a.mirrors = mirrors
	return a.signAmendments(termsChanges{{}: {mirrorsMark}}, givenTerms{})
}

func (a *Authority) enrolExisting() error {
	skip, err := a.Revoked()
	enrolments, enrolErr := a.readRecords(enrolmentsFile, learnedFile)
	if err := errors.Join(err, enrolErr); err != nil {
		return err
	}
	for _, r := range enrolments {
		for account := range r.Accounts() {
			skip[account.ID] = true
		}
	}
	byPool := map[string][]fleet.Account{}
	for u, err := range a.Users() {
		if err != nil {
			return err
		}
		if !skip[u.ID] && !u.Expired(time.Now()) {
			byPool[u.Pool] = append(byPool[u.Pool], u.Account)
		}
	}
	for _, accounts := range byPool {
		if err := a.enrol(accounts); err != nil {
			return err
		}
	}
	return nil
}

func (a *Authority) enrolInvited(invites []*fleet.Invite) error {
	if !a.Mirrored() {
		return nil
	}
	accounts := make([]fleet.Account, len(invites))
	for i, invite := range invites {
		accounts[i] = invite.Account
	}
	return a.enrol(accounts)
}

// enrol takes accounts of one pool.
func (a *Authority) enrol(accounts []fleet.Account) error {
	var records []*fleet.Record
	for batch := range slices.Chunk(accounts, fleet.MaxRevokedPerRecord) {
		r, err := a.sign(fleet.Record{Pool: batch[0].Pool, Enrolled: fleet.Enrol(batch)})
		if err != nil {
			return err
		}
		records = append(records, r)
	}
	return a.appendRecords(enrolmentsFile, records)
}
