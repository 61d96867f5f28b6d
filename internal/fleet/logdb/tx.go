package logdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// A Tx is one transaction. It remembers its first error, does nothing after that, and fails with it.
type Tx struct {
	db        *DB
	sql       *sql.Tx
	prepared  map[string]*sql.Stmt
	err       error
	ctx       context.Context
	watchdog  *time.Timer // ends ctx if a Remote database does not answer
	life      string
	seen      sighting
	gathering *gathering // nil outside Gather

	summary    summary
	hasSummary bool                  // it has been read
	changed    bool                  // the summary has
	stored     map[entry.Ref]*stored // the entries that the one being added has touched
	forked     []uint64              // the accounts that have got a second version

	ahead               map[rowKey][]byte // encoded versions, of a Remote database
	newStates, newNames []any             // for storeRows
}

// Err returns the transaction's first error. What was read after that is empty.
func (tx *Tx) Err() error { return tx.err }

func (tx *Tx) fail(err error) error {
	if err == nil || tx.err != nil {
		return tx.err
	}
	if tx.ctx.Err() != nil {
		err = fmt.Errorf("no answer within %s", patience)
	} else if showsDamage(err) {
		err = fmt.Errorf("%w (%w)", statefile.ErrDamaged, err)
	}
	tx.err = fmt.Errorf("%s: %w", tx.db.Path, err)
	if errors.Is(err, statefile.ErrDamaged) && tx.db.Pool == nil {
		tx.err = fmt.Errorf(`%w; "larchway fleet sync" mends it`, tx.err)
	}
	return tx.err
}

func (tx *Tx) statement(query string) *sql.Stmt {
	if tx.prepared[query] == nil && tx.err == nil {
		prepare := tx.sql.Prepare
		if file, ok := tx.db.Pool.(*filePool); ok {
			prepare = file.prepare
		}
		stmt, err := prepare(query)
		tx.prepared[query], _ = stmt, tx.fail(err)
	}
	return tx.prepared[query]
}

func (tx *Tx) exec(query string, args ...any) {
	var err error
	if tx.db.Remote && tx.err == nil {
		tx.watchdog.Reset(patience)
		_, err = tx.sql.ExecContext(tx.ctx, query, args...)
	} else if stmt := tx.statement(query); tx.err == nil {
		_, err = stmt.Exec(args...)
	}
	_ = tx.fail(err)
}

func (tx *Tx) query(query string, args []any) (rows *sql.Rows, err error) {
	if tx.db.Remote && tx.err == nil {
		tx.watchdog.Reset(patience)
		rows, err = tx.sql.QueryContext(tx.ctx, query, args...)
	} else if stmt := tx.statement(query); tx.err == nil {
		rows, err = stmt.Query(args...)
	}
	return rows, tx.fail(err)
}

// each yields once for every result of a query, with its columns scanned into dest.
func (tx *Tx) each(dest []any, query string, args ...any) func(func() bool) {
	return func(yield func() bool) {
		rows, err := tx.query(query, args)
		if err != nil {
			return
		}
		defer rows.Close()
		for rows.Next() && tx.fail(rows.Scan(dest...)) == nil && yield() {
			if tx.db.Remote {
				tx.watchdog.Reset(patience)
			}
		}
		_ = tx.fail(rows.Err())
	}
}

func (tx *Tx) one(dest []any, query string, args ...any) (found bool) {
	for range tx.each(dest, query, args...) {
		return true
	}
	return false
}

// Note returns a value that the folder keeps beside the log, or nil.
func (tx *Tx) Note(name string) (value []byte) {
	tx.one([]any{&value}, "SELECT value FROM notes WHERE name = $1", name)
	return value
}

// SetNote sets such a value, or with an empty one removes it.
func (tx *Tx) SetNote(name string, value []byte) {
	if len(value) == 0 {
		tx.exec("DELETE FROM notes WHERE name = $1", name)
	} else {
		tx.exec("INSERT INTO notes VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = $2", name, value)
	}
}

func (tx *Tx) versions(table entry.Table, key uint64) entry.Versions {
	tx.readAhead(table, []entry.Row{{Key: key}})
	encoded, known := tx.ahead[rowKey{table, key}]
	if !known {
		tx.one([]any{&encoded}, "SELECT versions FROM states WHERE tbl = $1 AND key = $2", int64(table), int64(key))
	}
	return entry.AppendVersions(nil, encoded)
}

// Row returns the state of one key, which is empty if the log does not have it.
func (tx *Tx) Row(table entry.Table, key uint64) entry.Cells {
	if tx.gathering != nil {
		return tx.gathering.row(tx, rowKey{table, key})
	}
	return tx.versions(table, key).Merged()
}

// EachRow calls f with the state of every key in a table. It reads a few in each transaction, and calls f between them.
func (db *DB) EachRow(table entry.Table, f func(entry.Row) error) error {
	const pageRows = 1000
	for from := int64(math.MinInt64); ; from++ {
		var page []entry.Row
		err := db.View(func(tx *Tx) error {
			var encoded []byte
			for range tx.each([]any{&from, &encoded}, "SELECT key, versions FROM states WHERE tbl = $1 AND key >= $2 ORDER BY key LIMIT $3", int64(table), from, pageRows) {
				page = append(page, entry.Row{Key: uint64(from), Cells: entry.AppendVersions(nil, encoded).Merged()})
			}
			return nil
		})
		for i := 0; i < len(page) && err == nil; i++ {
			err = f(page[i])
		}
		if err != nil || len(page) < pageRows || from == math.MaxInt64 {
			return err
		}
	}
}

// Rows yields the state of every key in a table, in no useful order.
func (tx *Tx) Rows(table entry.Table) iter.Seq2[uint64, entry.Cells] {
	return func(yield func(uint64, entry.Cells) bool) {
		var key int64
		var encoded []byte
		for range tx.each([]any{&key, &encoded}, "SELECT key, versions FROM states WHERE tbl = $1", int64(table)) {
			if !yield(uint64(key), entry.AppendVersions(nil, encoded).Merged()) {
				return
			}
		}
	}
}

// Named returns the accounts that are indexed under a name.
func (tx *Tx) Named(name string) (ids []fleet.AccountID) {
	var id int64
	for range tx.each([]any{&id}, "SELECT account FROM names WHERE name = $1", name) {
		ids = append(ids, fleet.AccountID(id))
	}
	if tx.gathering != nil {
		ids = append(ids, tx.gathering.names[name]...)
	}
	return ids
}

// Digests summarises the live entries.
func (tx *Tx) Digests() *entry.Digests {
	tx.loadSummary()
	return new(tx.summary.Digests)
}

// Whole reports whether the live entries are just those that the newest was signed beside.
func (tx *Tx) Whole() bool {
	sum := tx.Digests().Sum()
	return tx.summary.Head.Heads(sum)
}

// IDs returns the live entries in some buckets, in an entry.Order.
func (tx *Tx) IDs(buckets []byte) []entry.ID {
	var order entry.Order
	for _, b := range buckets {
		var id []byte
		var stamp, shelf int64
		last := append([]byte{b}, slices.Repeat([]byte{0xff}, len(entry.ID{}))...)
		for range tx.each([]any{&id, &stamp, &shelf}, "SELECT id, stamp, shelf FROM entries WHERE id BETWEEN $1 AND $2", []byte{b}, last) {
			h := entry.Header{Stamp: uint64(stamp)}
			copy(h.ID[:], id)
			order.Add(min(entry.Class(shelf), entry.Others), h)
		}
	}
	return order.IDs()
}

// IDsOf returns the live entries of one table.
func (tx *Tx) IDsOf(table entry.Table) (ids []entry.ID) {
	var id []byte
	for range tx.each([]any{&id}, "SELECT id FROM entries WHERE shelf BETWEEN $1 AND $2", shelfOf(table, 0), shelfOf(table, entry.Others)) {
		ids = append(ids, entry.ID{})
		copy(ids[len(ids)-1][:], id)
	}
	return ids
}

// Wants reports whether an entry may be news: it is not live, and was not lately dropped.
func (tx *Tx) Wants(id entry.ID) bool {
	return !tx.one([]any{new(int64)}, "SELECT ref FROM entries WHERE id = $1 UNION ALL SELECT serial FROM dropped WHERE id = $1", id[:])
}

// Signed returns a live entry, or nil.
func (tx *Tx) Signed(id entry.ID) (signed []byte) {
	tx.one([]any{&signed}, "SELECT body FROM entries JOIN bodies USING (ref) WHERE id = $1", id[:])
	return signed
}
