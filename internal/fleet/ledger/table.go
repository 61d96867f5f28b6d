package ledger

import (
	"encoding/binary"
	"slices"

	"larchway.example/larchway/internal/fleet/entry"
)

// A table holds the versions of many rows in some 40 bytes each. Rows are packed end to end in
// a fixed number of shards. So the collector has no pointers to follow, and growing never
// takes more than copying one shard. Each row is laid out as
//
//	key (8) | length (uvarint) | entry.Versions, with no sealed values
type table struct {
	bits   uint8
	shards [][]byte
	size   int64 // of the shards in memory

	versions entry.Versions // these three are scratch space for admit
	cells    entry.Cells
	encoded  []byte
}

func newTable(t entry.Table) *table {
	bits := uint8(6)
	if t == entry.Accounts {
		bits = 16 // 150 rows a shard at ten million accounts
	}
	return &table{bits: bits, shards: make([][]byte, 1<<bits)}
}

// shard uses Fibonacci hashing, since only some keys are random.
func (t *table) shard(key uint64) *[]byte { return &t.shards[key*0x9e3779b97f4a7c15>>(64-t.bits)] }

// find returns a row's encoded versions and where the row lies, which is the shard's end if there is none.
func find(shard []byte, key uint64) (encoded []byte, from, to int) {
	for rest := shard; len(rest) > 0; {
		from = len(shard) - len(rest)
		found := binary.BigEndian.Uint64(rest) == key
		if encoded, rest, _ = entry.CutPrefixed(rest[8:]); found {
			return encoded, from, len(shard) - len(rest)
		}
	}
	return nil, len(shard), len(shard)
}

func merged(encoded []byte) entry.Cells {
	var few [2]entry.Version
	return entry.AppendVersions(few[:0], encoded).Merged()
}

// get returns a row's state, which is valid until the table changes. A nil table is empty.
func (t *table) get(key uint64) entry.Cells {
	if t == nil {
		return nil
	}
	encoded, _, _ := find(*t.shard(key), key)
	return merged(encoded)
}

// admit is as entry.Versions'. It also reports whether the row was revoked before.
func (t *table) admit(r entry.Row, ref entry.Ref, newerThan func(entry.Ref) bool, drop func(entry.Version)) (admitted, wasRevoked bool) {
	shard := t.shard(r.Key)
	old, from, to := find(*shard, r.Key)
	t.versions, t.cells = entry.AppendVersions(t.versions[:0], old), r.Cells.AppendUnsealed(t.cells[:0])
	for _, v := range t.versions {
		wasRevoked = wasRevoked || v.Cells.Has(entry.Revoked)
	}
	t.versions, admitted = t.versions.Admit(entry.Version{Ref: ref, Cells: t.cells}, newerThan, drop)
	if !admitted {
		return false, wasRevoked
	}
	t.encoded = t.versions.Append(t.encoded[:0])
	s := append((*shard)[:from], (*shard)[to:]...)
	if need := len(s) + 8 + binary.MaxVarintLen32 + len(t.encoded); need > cap(s) {
		grown := append(slices.Grow([]byte(nil), need+need/16), s...) // append would double it
		s, t.size = grown, t.size+int64(cap(grown)-cap(s))
	}
	*shard = entry.AppendPrefixed(binary.BigEndian.AppendUint64(s, r.Key), t.encoded)
	return true, wasRevoked
}

// each yields the state of every row in one shard.
func (t *table) each(shard int, f func(key uint64, cells entry.Cells)) {
	for rest := t.shards[shard]; len(rest) > 0; {
		key := binary.BigEndian.Uint64(rest)
		var encoded []byte
		encoded, rest, _ = entry.CutPrefixed(rest[8:])
		f(key, merged(encoded))
	}
}
