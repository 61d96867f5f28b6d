package logdb

import (
	"bytes"
	"maps"
	"slices"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

type rowKey struct {
	table entry.Table
	key   uint64
}

// A gathering is the changes that wait to be signed together.
type gathering struct {
	changes map[rowKey]entry.Cells
	names   map[string][]fleet.AccountID
	read    map[rowKey]entry.Versions
}

// Gather runs work, and signs all that it writes in as few entries as will do. Until then only Row and Named see those changes.
// It returns the entries on which the work's results rest: the new ones, and those that hold a row which Row has returned.
func (tx *Tx) Gather(work func()) (signed [][]byte) {
	g, before := &gathering{map[rowKey]entry.Cells{}, map[string][]fleet.AccountID{}, map[rowKey]entry.Versions{}}, tx.summary.LastRef
	tx.gathering = g
	work()
	tx.gathering = nil
	holders, byTable := map[entry.Ref]bool{}, map[entry.Table][]entry.Row{}
	for k, versions := range g.read {
		isChanged := !versions.Merged().Covers(g.changes[k])
		if isChanged {
			byTable[k.table] = append(byTable[k.table], entry.Row{Key: k.key, Cells: g.changes[k]})
		}
		for _, v := range versions {
			holders[v.Ref] = holders[v.Ref] || !isChanged
		}
	}
	entries := tx.parsedBodies(slices.Collect(maps.Keys(holders)))
	for k, versions := range g.read {
		for _, v := range versions {
			tx.checkRow(entries[v.Ref], entry.Row{Key: k.key, Cells: v.Cells})
		}
	}
	if tx.err != nil {
		return nil
	}
	for ref, isNeeded := range holders {
		if isNeeded {
			signed = append(signed, entries[ref].Signed)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(byTable)) {
		tx.Write(table, byTable[table])
	}
	var body []byte
	for range tx.each([]any{&body}, "SELECT body FROM bodies WHERE ref > $1", int64(before)) {
		signed = append(signed, body)
	}
	return signed
}

func (tx *Tx) parsedBodies(refs []entry.Ref) map[entry.Ref]*entry.Entry {
	args, entries := make([]any, len(refs)), map[entry.Ref]*entry.Entry{}
	for i, ref := range refs {
		args[i] = int64(ref)
	}
	var ref int64
	var signed []byte
	for list, some := range tx.strides(args, 1) {
		for range tx.each([]any{&ref, &signed}, "SELECT ref, body FROM bodies WHERE ref IN ("+list+")", some...) {
			if e, err := entry.Parse(signed); err == nil {
				entries[entry.Ref(ref)] = e
			}
		}
	}
	return entries
}

// checkRow fails the transaction unless an entry has a row just as the index does. What a disk has garbled must be neither answered nor signed.
func (tx *Tx) checkRow(e *entry.Entry, indexed entry.Row) {
	isSame := func(r entry.Row) bool { return r.Key == indexed.Key && bytes.Equal(r.Cells, indexed.Cells) }
	if e == nil || !slices.ContainsFunc(e.Rows, isSame) {
		_ = tx.fail(statefile.ErrDamaged)
	}
}

func (g *gathering) row(tx *Tx, k rowKey) entry.Cells {
	if _, ok := g.read[k]; !ok {
		g.read[k] = tx.versions(k.table, k.key)
	}
	return g.read[k].Merged().Merge(g.changes[k])
}

func (g *gathering) write(tx *Tx, table entry.Table, changes []entry.Row) (changed int) {
	for _, r := range changes {
		k := rowKey{table, r.Key}
		if g.row(tx, k).Covers(r.Cells) {
			continue
		}
		g.changes[k], changed = g.changes[k].Merge(r.Cells), changed+1
		if sealed, ok := r.Cells.Get(entry.Name); ok && table == entry.Accounts {
			name := tx.db.NameOf(fleet.AccountID(r.Key), sealed.Value)
			g.names[name] = append(g.names[name], fleet.AccountID(r.Key))
		}
	}
	return changed
}
