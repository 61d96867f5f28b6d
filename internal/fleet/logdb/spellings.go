package logdb

import (
	"encoding/binary"
	"strings"
	"unicode"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// A name that has capitals is indexed a second time in small letters, after foldedMark. No database
// is asked to change a letter's case, since SQLite knows only A to Z, and PostgreSQL goes by its locale.

// foldedMark begins no name.
const foldedMark = " "

// foldedNote has the place of the last entry whose names have been indexed so. Release 0.5 neither does that nor moves the note.
const foldedNote = "folded"

// FoldCase gives one spelling to names that differ only in capitals.
func FoldCase(name string) string {
	return strings.Map(func(r rune) rune {
		if r == 'ı' { // a letter of its own, though its capital is I
			return r
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, name)
}

// NamedAlike is Named, but ignores capitals.
func (tx *Tx) NamedAlike(name string) (ids []fleet.AccountID) {
	var id int64
	folded := FoldCase(name)
	for range tx.each([]any{&id}, "SELECT account FROM names WHERE name IN ($1, $2)", folded, foldedMark+folded) {
		ids = append(ids, fleet.AccountID(id))
	}
	if tx.gathering == nil {
		return ids
	}
	for spelling, gathered := range tx.gathering.names {
		if FoldCase(spelling) == folded {
			ids = append(ids, gathered...)
		}
	}
	return ids
}

// indexFolded has storeRows store a name's second spelling, if it needs one.
func (tx *Tx) indexFolded(name string, account uint64) {
	if folded := FoldCase(name); folded != name {
		tx.newNames = append(tx.newNames, foldedMark+folded, int64(account))
	}
}

// foldEarlierNames indexes the names in entries that an earlier release has stored.
func (tx *Tx) foldEarlierNames() {
	folded, _ := binary.Uvarint(tx.Note(foldedNote))
	if folded == 0 && !tx.db.Remote { // PostgreSQL may refuse
		_ = IndexSigners(tx) // the transaction keeps the error
	}
	if entry.Ref(folded) == tx.summary.LastRef {
		return
	}
	for signed := range tx.bodiesAfter(entry.Ref(folded)) {
		tx.foldNamesIn(signed)
		tx.storeRows()
		tx.changed = true
	}
}

func (tx *Tx) foldNamesIn(signed []byte) {
	e, err := entry.Parse(signed)
	if err != nil {
		_ = tx.fail(statefile.ErrDamaged)
		return
	}
	for _, r := range e.Rows {
		if sealed, _ := r.Cells.Get(entry.Name); e.Table == entry.Accounts && len(sealed.Value) > 0 {
			tx.indexFolded(tx.db.NameOf(fleet.AccountID(r.Key), sealed.Value), r.Key)
		}
	}
}
