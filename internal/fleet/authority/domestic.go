package authority

import (
	"bytes"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

func (a *Authority) domestic(tx *logdb.Tx) (fleet.DomesticList, error) {
	c, ok := tx.Row(entry.Domestic, 0).Get(entry.SignedList)
	if !ok {
		return fleet.DomesticList{}, nil
	}
	return a.signer.Public().VerifyDomestic(c.Value)
}

// Domestic returns the list of domestic sites. It is zero if none was ever published.
func (a *Authority) Domestic() (list fleet.DomesticList, err error) {
	err = a.view(func(tx *logdb.Tx) (err error) {
		list, err = a.domestic(tx)
		return err
	})
	return list, err
}

// SetDomestic replaces the text of that list. The same text again signs nothing, so clients fetch nothing.
func (a *Authority) SetDomestic(text []byte) error {
	return a.update(func(tx *logdb.Tx) error {
		if old, err := a.domestic(tx); err == nil && bytes.Equal(old.Text, text) {
			return nil
		}
		stamp := stampAfter(tx.Row(entry.Domestic, 0), entry.SignedList)
		signed, err := a.signer.SignDomestic(fleet.DomesticList{Serial: stamp, Text: text})
		if err == nil {
			a.write(tx, entry.Domestic, []entry.Row{{Cells: entry.NewCells(entry.Cell{Field: entry.SignedList, Stamp: stamp, Value: signed})}})
		}
		return err
	})
}
