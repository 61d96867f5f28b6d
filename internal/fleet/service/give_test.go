package service

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/operator"
)

func TestAServiceOnTheFolderHoldsNodesBackFromAnExitThatKnowsOfAMove(t *testing.T) {
	a := testkit.Must(authority.Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	testkit.Must(a.AddNode(authority.NodeSpec{Role: fleet.RoleExit, Name: "e", Addr: netip.MustParseAddrPort("192.0.2.1:7000")}, ""))
	testkit.Must(a.Revoke(7))
	s := testkit.Must(New(testkit.Must(a.Mandate()), quiet))
	var all, accounts []entry.ID
	testkit.Check(t, s.db.View(func(tx *logdb.Tx) error {
		all, accounts = tx.IDs(entry.AllBuckets()), tx.IDsOf(entry.Accounts)
		return nil
	}))
	if given := s.safeToGive(operator.Pulled{}, all); len(given) != len(all) || len(all) == len(accounts) {
		t.Errorf("with no move it gives %d of %d entries", len(given), len(all))
	}
	if given := s.safeToGive(operator.Pulled{Claims: make([]ledger.Claim, 1)}, all); !slices.Equal(given, accounts) {
		t.Errorf("with a move it gives %d entries, of which %d are of accounts", len(given), len(accounts))
	}
}
