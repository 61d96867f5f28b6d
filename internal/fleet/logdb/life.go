package logdb

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
)

// A database can go back in time in many ways that its server does not report: a dump is loaded into its tables, or
// a backup is copied over its file. So each transaction looks for the last entry that an earlier one has seen or committed.

// A witness remembers that entry.
type witness struct {
	mu   sync.Mutex
	seen sighting
}

// A sighting is of the last entry that a database had taken in.
type sighting struct {
	losses int // how often the database had gone back by then
	ref    int64
	id     []byte // nil if there was no entry
}

// Life changes whenever the database may have lost something that it had committed. It is empty if there is no Pool.
func (tx *Tx) Life() string { return tx.life }

// PoolLife returns the part of a Life that all processes which share the database agree on.
func PoolLife(life string) string {
	shared, _, _ := strings.Cut(life, "#")
	return shared
}

// begin starts a transaction in the Pool, and finds its life.
func (tx *Tx) begin(readOnly bool) (err error) {
	before := tx.db.witness.last() // first, or it could be later than what the transaction sees
	tx.sql, tx.life, err = tx.db.Pool.Begin(tx.ctx, readOnly)
	if err != nil {
		return err
	}
	const query = `SELECT EXISTS (SELECT 1 FROM entries WHERE id = $1) OR EXISTS (SELECT 1 FROM dropped WHERE id = $1),
		(SELECT coalesce(max(ref), 0) FROM entries), (SELECT id FROM entries ORDER BY ref DESC LIMIT 1)`
	tx.seen.losses = before.losses
	var kept bool
	if err := tx.sql.QueryRowContext(tx.ctx, query, before.id).Scan(&kept, &tx.seen.ref, &tx.seen.id); err != nil {
		_ = tx.sql.Rollback()
		return err
	}
	if !kept && before.id != nil {
		tx.seen.losses++
	}
	tx.db.witness.note(tx.seen)
	tx.life = fmt.Sprint(tx.life, "#", tx.seen.losses)
	return nil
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
	if cmp.Or(cmp.Compare(s.losses, w.seen.losses), cmp.Compare(s.ref, w.seen.ref)) > 0 {
		w.seen = s
	}
}
