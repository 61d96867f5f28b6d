package authority

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Each setting of the pages has a cell, so that a copy of the folder which changes one undoes no other.
// They are beside sharedMirrors, where a delegated key can read them.

// allPages has all the settings, as release 0.5 reads and writes them. A setting's own cell counts if it is the later.
const allPages = sharedMirrors + 2

// A pagesSetting is named as the flag that sets it.
type pagesSetting struct {
	name  string
	field entry.Field
	in    func(*Pages) any
}

var pagesSettings = []pagesSetting{
	{"url", allPages + 1, func(p *Pages) any { return &p.Host }},
	{"support", allPages + 2, func(p *Pages) any { return &p.Support }},
	{"renew", allPages + 3, func(p *Pages) any { return &p.Renew }},
	{"download", allPages + 4, func(p *Pages) any { return &p.Downloads }},
	{"withheld", allPages + 5, func(p *Pages) any { return &p.Withheld }},
}

func pagesText(v any) []byte {
	text, _ := json.Marshal(v) // it has no field that could fail
	return text
}

func (a *Registrar) loadPages(tx *logdb.Tx) (err error) {
	a.pages = Pages{}
	row := tx.Row(entry.Keys, 0)
	all, ok := row.Get(allPages)
	if ok {
		err = json.Unmarshal(a.sealer.openDetails(all.Value), &a.pages)
	}
	for _, s := range pagesSettings {
		if c, ok := row.Get(s.field); ok && c.Stamp > all.Stamp {
			reflect.ValueOf(s.in(&a.pages)).Elem().SetZero() // since JSON leaves out what is empty
			err = errors.Join(err, json.Unmarshal(a.sealer.openDetails(c.Value), s.in(&a.pages)))
		}
	}
	if err != nil {
		return fmt.Errorf("the pages' settings in the log: %w", err)
	}
	return nil
}

// storePages writes the settings that are given, or differ from those that were loaded.
func (a *Registrar) storePages(tx *logdb.Tx, p Pages, given []string) error {
	row := tx.Row(entry.Keys, 0)
	var cells []entry.Cell
	for _, s := range pagesSettings {
		if text := pagesText(s.in(&p)); slices.Contains(given, s.name) || !bytes.Equal(text, pagesText(s.in(&a.pages))) {
			stamp := max(stampAfter(row, s.field), stampAfter(row, allPages))
			cells = append(cells, entry.Cell{Field: s.field, Stamp: stamp, Value: a.sealer.sealDetails(text)})
		}
	}
	if len(cells) == 0 {
		return nil
	}
	a.write(tx, entry.Keys, []entry.Row{{Cells: entry.NewCells(cells...)}})
	return a.sumUpPages(tx)
}

// allPagesDiffer compares that cell with the settings that were loaded.
func (a *Registrar) allPagesDiffer(tx *logdb.Tx) bool {
	text := pagesText(Pages{})
	if all, ok := tx.Row(entry.Keys, 0).Get(allPages); ok {
		text = a.sealer.openDetails(all.Value)
	}
	return !bytes.Equal(text, pagesText(a.pages))
}

// sumUpPages loads the settings, and has allPages say the same. That is stamped just after the last, so it overrules nothing that it has missed.
func (a *Registrar) sumUpPages(tx *logdb.Tx) error {
	if err := a.loadPages(tx); err != nil || !a.allPagesDiffer(tx) {
		return err
	}
	old, _ := tx.Row(entry.Keys, 0).Get(allPages)
	cell := entry.Cell{Field: allPages, Stamp: old.Stamp + 1, Value: a.sealer.sealDetails(pagesText(a.pages))}
	a.write(tx, entry.Keys, []entry.Row{{Cells: entry.NewCells(cell)}})
	return nil
}
