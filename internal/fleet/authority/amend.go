package authority

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Amend changes the terms of accounts, whose links stay valid. If any change is bad, none is made.
// A term that edit sets counts as changed even if it had that value, since another copy of the folder may have given it another.
func (a *Registrar) Amend(users []User, edit func(*fleet.Account)) error {
	given, checked, began := termsGivenBy(edit), map[string]bool{}, stampAfter(nil, 0)
	return a.update(func(tx *logdb.Tx) error {
		changes := make([]entry.Row, len(users))
		for i, u := range users {
			row := tx.Row(entry.Accounts, uint64(u.ID))
			if row.Has(entry.Revoked) {
				return errRevoked(u.Name)
			}
			before := row.Apply(u.Account, 0)
			after := before
			edit(&after)
			err := errors.Join(after.Validate(), checkPoolChange(before, after))
			if after.Pool != before.Pool && !checked[after.Pool] {
				checked[after.Pool], err = true, errors.Join(err, a.checkServed(a.rosterOf(), after))
			}
			if err != nil {
				return err
			}
			var cells []entry.Cell
			for _, f := range entry.AllTerms {
				if value := entry.Term(after, f); slices.Contains(given, f) || !bytes.Equal(value, entry.Term(before, f)) {
					cells = append(cells, entry.Cell{Field: f, Stamp: stampAfter(row, f), Value: value})
				}
			}
			changes[i] = entry.Row{Key: uint64(u.ID), Cells: entry.NewCells(row.Setting(cells)...)}
		}
		a.noteUntold(tx, began)
		a.write(tx, entry.Accounts, changes)
		return nil
	})
}

// untoldNote has the stamp from which changes of terms may not have reached any exit.
const untoldNote = "untold since"

func (a *Registrar) noteUntold(tx *logdb.Tx, stamp uint64) {
	if a.untold == 0 {
		a.untold = stamp
		tx.SetNote(untoldNote, binary.AppendUvarint(nil, stamp))
	}
}

// Untold reports whether some change of terms may not have reached any exit.
func (a *Registrar) Untold() bool { return a.untold != 0 }

// Told notes that an exit has stored the whole log, so that links need not carry changes of terms by themselves.
func (a *Registrar) Told() error {
	if a.untold == 0 {
		return nil
	}
	a.untold = 0
	return a.update(func(tx *logdb.Tx) error {
		tx.SetNote(untoldNote, nil)
		return nil
	})
}

// metNote is set once some exit has answered the folder. Until then a network is only being prepared.
const metNote = "met exits"

// HasMetExits reports whether MetExits has been called.
func (a *Registrar) HasMetExits() (met bool) {
	_ = a.view(func(tx *logdb.Tx) error { // a log that cannot be read fails the command anyway
		met = tx.Note(metNote) != nil
		return nil
	})
	return met
}

// MetExits notes that an exit has answered.
func (a *Registrar) MetExits() error {
	return a.update(func(tx *logdb.Tx) error {
		tx.SetNote(metNote, []byte{1})
		return nil
	})
}

func errRevoked(name string) error {
	return fmt.Errorf("the account %q is revoked; \"larchway user add\" issues a new one", name)
}

// termsGivenBy finds the terms that edit sets, which come out the same whatever they were.
func termsGivenBy(edit func(*fleet.Account)) []entry.Field {
	x, y := fleet.Account{}, fleet.Account{Pool: "y", Expires: time.Unix(1, 0), RateKbit: 1, MaxSessions: 1, QuotaMB: 1,
		QuotaIsTotal: true, Reset: fleet.Reset{At: 1}, Suspended: true, Devices: 1, Link: fleet.Link{1}}
	edit(&x)
	edit(&y)
	return slices.DeleteFunc(slices.Clone(entry.AllTerms), func(f entry.Field) bool { return !bytes.Equal(entry.Term(x, f), entry.Term(y, f)) })
}

// Revoke withdraws accounts for good, and returns how many were not revoked already.
func (a *Registrar) Revoke(ids ...fleet.AccountID) (n int, err error) {
	changes := make([]entry.Row, len(ids))
	for i, id := range ids {
		changes[i] = entry.Row{Key: uint64(id), Cells: entry.Revocation()}
	}
	err = a.update(func(tx *logdb.Tx) error {
		n = a.write(tx, entry.Accounts, changes)
		return nil
	})
	return n, err
}
