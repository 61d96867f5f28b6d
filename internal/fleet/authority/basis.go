package authority

import (
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Some facts say more about one setting of a term, as a hold does about the lifting of an expiry. They have that
// setting's stamp, so any later setting overrules them with it, whoever makes that and however late it is merged.

// AttachToSetting is Attach for a value that counts until the term is set again.
func (a *Registrar) AttachToSetting(id fleet.AccountID, term, f entry.Field, value []byte) error {
	return a.update(func(tx *logdb.Tx) error {
		cell := entry.Cell{Field: f, Stamp: tx.Row(entry.Accounts, uint64(id)).Basis(term), Value: a.sealer.sealDetails(value)}
		a.write(tx, entry.Accounts, []entry.Row{{Key: uint64(id), Cells: entry.NewCells(cell)}})
		return nil
	})
}

// AttachmentOfSetting returns what AttachToSetting has stored, or nil if that no longer counts.
func (a *Registrar) AttachmentOfSetting(u User, term, f entry.Field) []byte {
	row := entry.Cells(u.attached)
	if c, ok := row.Get(f); ok && c.Stamp == row.Basis(term) {
		return a.sealer.openDetails(c.Value)
	}
	return nil
}

// CompleteExpiry gives an account the expiry that its last setting left open. It is stamped just after that
// setting, so it overrules no later one of which this log has yet to hear.
func (a *Registrar) CompleteExpiry(id fleet.AccountID, expires time.Time) error {
	return a.update(func(tx *logdb.Tx) error {
		row := tx.Row(entry.Accounts, uint64(id))
		cell := entry.Cell{Field: entry.Expires, Stamp: row.Basis(entry.Expires) + 1, Value: entry.Term(fleet.Account{Expires: expires}, entry.Expires)}
		a.write(tx, entry.Accounts, []entry.Row{{Key: uint64(id), Cells: entry.NewCells(row.Setting([]entry.Cell{cell})...)}})
		return nil
	})
}
