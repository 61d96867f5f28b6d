package service

import (
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/logdb"
)

func TestEveryInstanceLearnsThatOneGivesOutCells(t *testing.T) {
	db := &logdb.DB{Path: filepath.Join(t.TempDir(), "accounts.db")}
	testkit.Check(t, db.Init())
	var before, after authority.Registrar
	for _, instance := range []*authority.Registrar{&before, {HasCells: true}, &after} {
		testkit.Check(t, db.Update(func(tx *logdb.Tx) error { shareCells(tx, instance); return nil }))
	}
	if before.HasCells || !after.HasCells {
		t.Errorf("another instance counts on cells: %v before, and %v after", before.HasCells, after.HasCells)
	}
}
