package authority

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

func (a *Registrar) mirrorKey() [32]byte { return a.Secret("mirror") }

// Each mirror has a row with one sealed cell, which is empty once the mirror is removed.
func (a *Registrar) mirrorRow(url string, m *fleet.Mirror, stamp uint64) entry.Row {
	cell := entry.Cell{Field: entry.FirstSealed, Stamp: stamp}
	if m != nil {
		text, _ := json.Marshal(m) // it has no field that could fail
		cell.Value = a.sealer.seal(text)
	}
	return entry.Row{Key: a.sealer.key(url), Cells: entry.NewCells(cell)}
}

// listedAt, in the row with the key 0, says when an earlier release last wrote its whole list. That kept no
// trace of a removal, so any mirror from before then counts as removed.
const listedAt entry.Field = 0

// loadMirrors also loads the settings of the pages, which are one more mirror.
func (a *Registrar) loadMirrors(tx *logdb.Tx) error {
	var cells []entry.Cell
	listed, _ := tx.Row(entry.Mirrors, 0).Get(listedAt)
	for _, row := range tx.Rows(entry.Mirrors) {
		if c, _ := row.Get(entry.FirstSealed); len(c.Value) > 0 && c.Stamp >= listed.Stamp {
			cells = append(cells, c)
		}
	}
	slices.SortFunc(cells, func(a, b entry.Cell) int { return cmp.Compare(a.Stamp, b.Stamp) })
	a.mirrors = make([]fleet.Mirror, len(cells))
	for i, c := range cells {
		if err := json.Unmarshal(a.sealer.open(c.Value), &a.mirrors[i]); err != nil {
			return fmt.Errorf("a mirror in the log: %w", err)
		}
	}
	return a.loadPages(tx)
}

// Mirrors returns those that have been added, oldest first. They must not be changed.
// If two copies of the folder have added more than an invite can name, it names the latest.
func (a *Registrar) Mirrors() []fleet.Mirror { return a.mirrors }

// SetMirrors changes the mirrors that new invites name.
func (a *Registrar) SetMirrors(mirrors []fleet.Mirror) error {
	if len(mirrors) > max(fleet.MaxMirrors, len(a.mirrors)) {
		return fmt.Errorf("an invite names at most %d mirrors", fleet.MaxMirrors)
	}
	for _, m := range mirrors {
		if err := m.Validate(); err != nil {
			return err
		}
	}
	return a.update(func(tx *logdb.Tx) error {
		var changes []entry.Row
		var stamp uint64
		set := func(url string, m *fleet.Mirror) {
			stamp = max(stamp+1, stampAfter(tx.Row(entry.Mirrors, a.sealer.key(url)), entry.FirstSealed))
			changes = append(changes, a.mirrorRow(url, m, stamp))
		}
		for _, old := range a.mirrors {
			if !slices.Contains(mirrors, old) {
				set(old.URL, nil)
			}
		}
		for i, m := range mirrors {
			if !slices.Contains(a.mirrors, m) || i == len(mirrors)-1 && len(mirrors) >= len(a.mirrors) { // the last may have been added again
				set(m.URL, &m)
			}
		}
		a.write(tx, entry.Mirrors, changes)
		err := a.loadMirrors(tx)
		if tx.Row(entry.Keys, 0) != nil {
			a.shareMirrors(tx)
		}
		return err
	})
}
