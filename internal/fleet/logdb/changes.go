package logdb

import (
	"iter"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/entry"
)

// LastRef returns the place of the last entry that the database has taken in. Places only rise within one Life.
func (tx *Tx) LastRef() entry.Ref {
	tx.loadSummary()
	return tx.summary.LastRef
}

// bodiesAfter yields the entries after a place. It reads a few at a time, so the caller may run statements meanwhile.
func (tx *Tx) bodiesAfter(after entry.Ref) iter.Seq[[]byte] {
	const fewEntries = 64
	return func(yield func([]byte) bool) {
		for ref, more := int64(after), true; more; {
			var signed []byte
			var some [][]byte
			for range tx.each([]any{&ref, &signed}, "SELECT ref, body FROM bodies WHERE ref > $1 ORDER BY ref LIMIT $2", ref, fewEntries) {
				some = append(some, signed)
			}
			more = len(some) == fewEntries
			for _, signed := range some {
				if !yield(signed) {
					return
				}
			}
		}
	}
}

// ChangedAfter returns the present state of a table's rows in the next few entries after a place, and the place
// from which to go on. That is the same if there are no more. A row that has changed is always in some later entry.
func (tx *Tx) ChangedAfter(table entry.Table, after entry.Ref) (rows []entry.Row, next entry.Ref) {
	const fewEntries = 4
	ref := int64(after)
	var signed []byte
	for range tx.each([]any{&ref, &signed}, "SELECT ref, body FROM bodies WHERE ref > $1 ORDER BY ref LIMIT $2", int64(after), fewEntries) {
		e, err := entry.Parse(signed)
		if err != nil {
			_ = tx.fail(statefile.ErrDamaged)
		} else if e.Table == table {
			rows = append(rows, e.Rows...)
		}
	}
	tx.readAhead(table, rows)
	for i, r := range rows {
		rows[i].Cells = tx.Row(table, r.Key)
	}
	return rows, entry.Ref(ref)
}
