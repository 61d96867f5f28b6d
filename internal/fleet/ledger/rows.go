package ledger

import (
	"slices"

	"larchway.example/larchway/internal/fleet/entry"
)

// Rows returns a copy of a small table, or nil if the log has none of it.
func (l *Ledger) Rows(table entry.Table) map[uint64]entry.Cells {
	l.mu.RLock()
	defer l.mu.RUnlock()
	t := l.tables[table]
	if t == nil {
		return nil
	}
	rows := map[uint64]entry.Cells{}
	for shard := range t.shards {
		t.each(shard, func(key uint64, cells entry.Cells) { rows[key] = slices.Clone(cells) })
	}
	return rows
}

// CellAfter returns a copy of one cell, unless its stamp is no later than the given one. So a large value is copied only when it changes.
func (l *Ledger) CellAfter(table entry.Table, key uint64, field entry.Field, stamp uint64) (c entry.Cell, ok bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if c, ok = l.tables[table].get(key).Get(field); !ok || c.Stamp <= stamp {
		return entry.Cell{}, false
	}
	c.Value = slices.Clone(c.Value)
	return c, true
}
