package logdb

import (
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/entry"
)

// Exits refuse the entries of a revoked key. So that its customers lose nothing, a writer signs their rows again under its own.

// lateEntries is for how long after a key's revocation its entries are still taken from exits, which may have got them just before.
// If there were no end to that, the key's thief and one seized exit could go on having rows signed for them.
const lateEntries = 24 * time.Hour

// admitsKey reports whether to take an entry in, given its key.
func (tx *Tx) admitsKey(e *entry.Entry) bool {
	if e.Key == 0 {
		return true
	}
	revocation, revoked := tx.Row(entry.Keys, uint64(e.Key)).Get(entry.Revoked)
	return !revoked || revocation.Stamp >= entry.StampAt(uint64(time.Now().Add(-lateEntries).UnixNano()))
}

// ErrKeyRevoked is the result of signing under a key that the log has as revoked.
var ErrKeyRevoked = errors.New("the service's key has been revoked")

// CheckKey fails if the database's own key has been revoked.
func (tx *Tx) CheckKey() error {
	if g := tx.db.Grant; g != nil && tx.Row(entry.Keys, uint64(g.Number)).Has(entry.Revoked) {
		return ErrKeyRevoked
	}
	return nil
}

// signer is the entry.KeyMark in a body.
const signer = "substr(body, 2, 3)"

const signersIndex = "CREATE INDEX IF NOT EXISTS bodies_by_signer ON bodies (" + signer + ")"

// IndexSigners gives the database of an earlier release the index without which each look for orphans reads every entry.
func IndexSigners(tx *Tx) error {
	tx.exec(signersIndex)
	return tx.err
}

// orphanedKeys returns the revoked keys that have live entries.
func (tx *Tx) orphanedKeys() (keys []uint16) {
	var marks []any
	numbers := map[string]uint16{}
	for key, row := range tx.Rows(entry.Keys) {
		if row.Has(entry.Revoked) {
			mark := entry.KeyMark(uint16(key))
			marks, numbers[string(mark)] = append(marks, mark), uint16(key)
		}
	}
	var mark []byte
	for list, some := range tx.strides(marks, 1) {
		for range tx.each([]any{&mark}, "SELECT DISTINCT "+signer+" FROM bodies WHERE "+signer+" IN ("+list+")", some...) {
			keys = append(keys, numbers[string(mark)])
		}
	}
	return keys
}

// HasOrphans reports whether some live entries are those of a revoked key.
func (tx *Tx) HasOrphans() bool { return len(tx.orphanedKeys()) > 0 }

// AdoptOrphans is Adopt for every revoked key.
func (tx *Tx) AdoptOrphans() (rows int) {
	for _, key := range tx.orphanedKeys() {
		rows += tx.Adopt(key)
	}
	return rows
}

// Adopt signs again all that rests on a delegated key, and returns how many rows that is.
func (tx *Tx) Adopt(key uint16) (rows int) {
	var ref, shelf int64
	byShelf := map[int64][]entry.Ref{}
	for range tx.each([]any{&ref, &shelf}, "SELECT ref, shelf FROM entries JOIN bodies USING (ref) WHERE "+signer+" = $1", entry.KeyMark(key)) {
		byShelf[shelf] = append(byShelf[shelf], entry.Ref(ref))
	}
	for shelf, refs := range byShelf {
		for some := range slices.Chunk(refs, maxSparse) {
			rows += tx.repeat(tableOf(shelf), some)
		}
	}
	return rows
}
