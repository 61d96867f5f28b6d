package authority

import (
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// PurgeNotes returns what SetPurgeNotes has stored in a row, or nil.
func (a *Registrar) PurgeNotes(row uint64) (notes []byte, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		c, _ := tx.Row(entry.Purges, row).Get(entry.FirstSealed)
		notes = a.sealer.openDetails(c.Value)
		return nil
	})
	return notes, err
}

// SetPurgeNotes stores the service's notes of requests that are about no one account.
func (a *Registrar) SetPurgeNotes(row uint64, notes []byte) error {
	return a.update(func(tx *logdb.Tx) error {
		a.setCell(tx, entry.Purges, row, entry.FirstSealed, a.sealer.sealDetails(notes))
		return nil
	})
}
