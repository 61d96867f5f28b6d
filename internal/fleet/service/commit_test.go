package service

import (
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

func TestEveryInstanceLearnsThatOneGivesOutCells(t *testing.T) {
	a := testkit.Must(authority.Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	other := &logdb.DB{Path: filepath.Join(t.TempDir(), "accounts.db"), Authority: a.PublicKey()}
	testkit.Check(t, other.Init())
	countsOnCells := func(db *logdb.DB, instance authority.Registrar) bool {
		testkit.Check(t, db.Update(func(tx *logdb.Tx) error { shareCells(tx, &instance); return nil }))
		return instance.HasCells
	}
	before := countsOnCells(a.DB(), authority.Registrar{})
	countsOnCells(a.DB(), authority.Registrar{HasCells: true})
	for _, signed := range testkit.Must(a.Entries()) {
		testkit.Must(other.Add([]*entry.Entry{testkit.Must(entry.Parse(signed))}))
	}
	same, another := countsOnCells(a.DB(), authority.Registrar{}), countsOnCells(other, authority.Registrar{})
	if before || !same || !another {
		t.Errorf("another instance counts on cells: %v before, %v after, and %v on another database", before, same, another)
	}
}
