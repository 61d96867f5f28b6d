package distributor

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/cells"
)

// The state has tens of bytes for each account, so it is stored at leisure. One that is lost or old costs only
// the burns that teach it again. The budget is small, and is stored before any order leaves.
const (
	stateFile                 = "cells-1.gob" // which ends with its SHA-256
	budgetFile, budgetVersion = "budget.json", 1
)

// snapshot returns a copy that shares nothing with c.
func (c *core) snapshot() state {
	table := c.table.State()
	s := state{IDs: slices.Clone(c.IDs), Addresses: maps.Clone(c.Addresses), Lost: maps.Clone(c.Lost), Lapsed: maps.Clone(c.Lapsed), Stamp: c.Stamp, Roll: c.roll()}
	s.Table = cells.State{Accounts: slices.Clone(table.Accounts), Cells: slices.Clone(table.Cells), Experience: table.Experience, Revoked: maps.Clone(table.Revoked)}
	for addr, a := range s.Addresses {
		s.Addresses[addr] = &address{Entry: a.Entry, Number: a.Number, Turn: a.Turn}
	}
	for _, account := range c.accounts {
		s.Links = append(s.Links, account.Link)
	}
	return s
}

func (s state) save(dir string) error {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(s); err != nil {
		return err
	}
	sum := sha256.Sum256(b.Bytes())
	return statefile.Write(filepath.Join(dir, stateFile), append(b.Bytes(), sum[:]...))
}

func loadState(dir string) (s state, err error) {
	path := filepath.Join(dir, stateFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	cut := len(data) - sha256.Size
	if cut < 0 || sha256.Sum256(data[:cut]) != [sha256.Size]byte(data[cut:]) || gob.NewDecoder(bytes.NewReader(data)).Decode(&s) != nil {
		return s, fmt.Errorf("%s: %w; without it, the cells are formed afresh", path, statefile.ErrDamaged)
	}
	return s, nil
}

func saveBudget(dir string, bought []Time) error {
	return statefile.Save(filepath.Join(dir, budgetFile), budgetVersion, bought)
}

func loadBudget(dir string, now Time) (bought []Time, err error) {
	if err = statefile.Load(filepath.Join(dir, budgetFile), budgetVersion, &bought); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for i := range bought {
		bought[i] = min(bought[i], now) // the clock may have been set back
	}
	return bought, err
}
