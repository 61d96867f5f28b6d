package logdb

import (
	"fmt"
	"iter"
	"math/bits"
	"strconv"

	"larchway.example/larchway/internal/fleet/entry"
)

// A statement costs a Remote database a round trip, so an entry's rows are read and written many at a time.

// strides cuts arguments, of which each row has width, into a few sizes only, so that the driver has few statements to keep.
// It yields each part with its placeholders, as in "($1, $2), ($3, $4)".
func (tx *Tx) strides(args []any, width int) iter.Seq2[string, []any] {
	return func(yield func(string, []any) bool) {
		for rest := args; len(rest) > 0; {
			rows := 1
			if tx.db.Remote {
				rows = min(1<<(bits.Len(uint(len(rest)/width))-1), 256)
			}
			if !yield(placeholders(rows, width), rest[:rows*width]) {
				return
			}
			rest = rest[rows*width:]
		}
	}
}

func placeholders(rows, width int) string {
	text := []byte("($1")
	for n := 1; n < rows*width; n++ {
		if n%width == 0 {
			text = append(text, "), ($"...)
		} else {
			text = append(text, ", $"...)
		}
		text = strconv.AppendInt(text, int64(n+1), 10)
	}
	return string(text) + ")"
}

// null, in the first row of a list of values, gives a column its type.
const null = "CAST(NULL AS BIGINT)"

// rowsOfKeys makes one look-up for each key, whatever statistics the planner has.
const rowsOfKeys = "WITH wanted (k) AS (VALUES (" + null + "), %s) SELECT k, (SELECT versions FROM states WHERE tbl = %d AND key = k) FROM wanted WHERE k IS NOT NULL"

// readAhead reads the rows that versions is about to be asked for.
func (tx *Tx) readAhead(table entry.Table, rows []entry.Row) {
	const maxAhead = 1 << 16
	if !tx.db.Remote {
		return
	} else if len(tx.ahead) > maxAhead {
		clear(tx.ahead)
	}
	var keys []any
	for _, r := range rows {
		if _, known := tx.ahead[rowKey{table, r.Key}]; !known {
			keys, tx.ahead[rowKey{table, r.Key}] = append(keys, int64(r.Key)), nil
		}
	}
	var key int64
	var encoded []byte
	for list, some := range tx.strides(keys, 1) {
		for range tx.each([]any{&key, &encoded}, fmt.Sprintf(rowsOfKeys, list, table), some...) {
			tx.ahead[rowKey{table, uint64(key)}] = encoded
		}
	}
}

// setVersions changes a row, which must not be read again before storeRows.
func (tx *Tx) setVersions(table entry.Table, key uint64, versions entry.Versions) {
	encoded := versions.Append(nil)
	tx.newStates = append(tx.newStates, int64(table), int64(key), encoded)
	if tx.db.Remote {
		tx.ahead[rowKey{table, key}] = encoded
	}
}

// execAll runs a statement for every stride, with the placeholders in place of its %s.
func (tx *Tx) execAll(query string, args []any, width int) {
	for list, some := range tx.strides(args, width) {
		tx.exec(fmt.Sprintf(query, list), some...)
	}
}

func (tx *Tx) storeRows() {
	tx.execAll("INSERT INTO states VALUES %s ON CONFLICT (tbl, key) DO UPDATE SET versions = excluded.versions", tx.newStates, 3)
	tx.execAll("INSERT INTO names VALUES %s ON CONFLICT DO NOTHING", tx.newNames, 2)
	tx.newStates, tx.newNames = tx.newStates[:0], tx.newNames[:0]
}
