package logdb

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/entry"
)

// A database can go back in time in many ways that its server does not report: a dump is loaded into its tables, or a backup is copied
// over its file. Its tables need not go back together. So each transaction looks for what earlier ones have seen or committed, and
// whether the tables end at one point. If not, or after any other sign of damage, none runs until the whole database has been checked.

// A witness remembers those things.
type witness struct {
	mu     sync.Mutex
	seen   sighting
	tables string // as TablesMark has them, when they were last found sound

	mending sync.Mutex
	doubts  atomic.Bool // a check is due
}

// A sighting is of the last entry that a database had taken in, and of the last row and name that this process stored.
type sighting struct {
	checks int // how often the database had been checked by then
	ref    int64
	id     []byte // nil if there was no entry

	row    rowKey
	rowRef entry.Ref // the row is in that entry or a later one; zero if there is no row
	name   string    // empty if there is none

	// A statement that empties a table spares what is being stored just then, so an earlier name and account are looked for too.
	firstName    string
	firstAccount sql.NullInt64
}

// TablesMark, in the life that a Pool gives, comes before what changes whenever a table has been made anew or emptied.
const TablesMark = "@"

// Life changes whenever the database may have lost something that it had committed. It is empty if there is no Pool.
func (tx *Tx) Life() string { return tx.life }

// PoolLife returns the part of a Life that all processes which share the database agree on.
func PoolLife(life string) string {
	shared, _, _ := strings.Cut(life, "#")
	return shared
}

func tablesIn(life string) string {
	_, tables, _ := strings.Cut(PoolLife(life), TablesMark)
	return tables
}

// watched runs a transaction in the Pool, after any check that is due.
func (db *DB) watched(readOnly bool, f func(*Tx) error) error {
	const tries = 3
	for try := 1; ; try++ {
		if err := db.settleDoubts(); err != nil {
			return err
		}
		began := false
		before := db.witness.last() // first, or it could be later than what the transaction sees
		var seen sighting
		err := db.transact(readOnly, func(tx *Tx) error {
			if err := tx.recognise(before); err != nil {
				return err
			} else if db.life != "" && db.life != tx.life {
				return ErrNewLife
			}
			began = true
			err := f(tx)
			seen = tx.seen
			if err == nil && tx.changed && db.Remote { // each of a writer's statements sees what others have done by then
				tx.seen = before
				tx.seen.id = seen.id // a large change may have dropped and forgotten the former
				if !tx.look() {
					return tx.fail(errChanged)
				}
			}
			return err
		})
		if err == nil {
			db.witness.note(seen)
		}
		if !errors.Is(err, statefile.ErrDamaged) {
			return err
		}
		db.witness.doubt(before)
		if began || try == tries {
			return err
		}
	}
}

var errChanged = fmt.Errorf("%w, or a backup is being loaded into it", statefile.ErrDamaged)

// recognise finds the transaction's life, and fails unless the database still has what was seen before.
func (tx *Tx) recognise(before sighting) error {
	tx.seen = before
	if tablesIn(tx.life) != tx.db.witness.soundTables() || !tx.look() {
		return tx.fail(errChanged)
	}
	tx.db.witness.note(tx.seen)
	tx.life = fmt.Sprint(tx.life, "#", before.checks)
	return nil
}

const ends = `SELECT EXISTS (SELECT 1 FROM entries WHERE id = $1) OR EXISTS (SELECT 1 FROM dropped WHERE id = $1),
	(SELECT versions FROM states WHERE tbl = $2 AND key = $3), EXISTS (SELECT 1 FROM names WHERE name = $4),
	(SELECT coalesce(min(name), '') FROM names), EXISTS (SELECT 1 FROM names WHERE name = $5),
	(SELECT min(key) FROM states WHERE tbl = $6), EXISTS (SELECT 1 FROM states WHERE tbl = $6 AND key = $7),
	(SELECT coalesce(max(ref), 0) FROM entries), (SELECT id FROM entries ORDER BY ref DESC LIMIT 1), (SELECT coalesce(max(ref), 0) FROM bodies),
	(SELECT coalesce(min(ref), 0) FROM entries) = (SELECT coalesce(min(ref), 0) FROM bodies),
	(SELECT coalesce(max(serial), 0) FROM dropped), (SELECT max(tbl) FROM states) IS NOT NULL, (SELECT value FROM notes WHERE name = '` + summaryNote + `')`

// look brings the transaction's sighting up to date. It reports whether the database has all of the old one, and its tables end together.
func (tx *Tx) look() bool {
	before, now := tx.seen, &tx.seen
	var hasEntry, hasName, hasFirstName, hasFirstAccount, beginTogether, hasRows bool
	var versions, note []byte
	var lastBody, lastDropped int64
	tx.one([]any{
		&hasEntry, &versions, &hasName, &now.firstName, &hasFirstName, &now.firstAccount, &hasFirstAccount,
		&now.ref, &now.id, &lastBody, &beginTogether, &lastDropped, &hasRows, &note,
	}, ends, before.id, int64(before.row.table), int64(before.row.key), before.name, before.firstName, int64(entry.Accounts), before.firstAccount.Int64)
	tx.takeSummary(note)
	var rowRef entry.Ref
	for _, v := range entry.AppendVersions(nil, versions) {
		rowRef = max(rowRef, v.Ref)
	}
	keptLast := (hasEntry || before.id == nil) && (hasName || before.name == "") && rowRef >= before.rowRef
	keptFirst := (hasFirstName || before.firstName == "") && (hasFirstAccount || !before.firstAccount.Valid)
	last := int64(tx.summary.LastRef)
	endTogether := now.ref == last && lastBody == last && lastDropped == tx.summary.Dropped && hasRows == (last > 0)
	return keptLast && keptFirst && beginTogether && endTogether
}

// settleDoubts has the Pool check and mend the database, if that is due. A new life then begins.
func (db *DB) settleDoubts() error {
	w := db.witness
	if !w.doubts.Load() {
		return nil
	}
	w.mending.Lock()
	defer w.mending.Unlock()
	if !w.doubts.Load() {
		return nil
	}
	unwatched := *db
	unwatched.witness = nil
	life, err := db.Pool.Mend(&unwatched)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen, w.tables = sighting{checks: w.seen.checks + 1}, tablesIn(life)
	w.doubts.Store(false)
	return nil
}

// doubt makes a check due, unless there has been one since a sighting.
func (w *witness) doubt(since sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen.checks == since.checks {
		w.doubts.Store(true)
	}
}

func (w *witness) soundTables() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tables
}

func (w *witness) last() sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

// note keeps the later of two sightings, since transactions that read can overtake each other.
func (w *witness) note(s sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.checks != w.seen.checks {
		return
	}
	if s.ref > w.seen.ref {
		w.seen.ref, w.seen.id = s.ref, s.id
	}
	if s.rowRef > w.seen.rowRef {
		w.seen.row, w.seen.rowRef, w.seen.name = s.row, s.rowRef, s.name
	}
	w.seen.firstName, w.seen.firstAccount = cmp.Or(w.seen.firstName, s.firstName), cmp.Or(w.seen.firstAccount, s.firstAccount)
}
