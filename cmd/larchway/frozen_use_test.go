package main

import (
	"log/slog"
	"os"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/usage"
)

// A loneFleet has one exit, whose accounts all have the same reset.
type loneFleet struct {
	usage.Fleet
	self  fleet.NodeID
	reset fleet.Reset
}

func (f *loneFleet) Exits() []fleet.NodeID          { return []fleet.NodeID{f.self} }
func (f *loneFleet) Seized() []fleet.NodeID         { return nil }
func (loneFleet) HoldOf(fleet.AccountID) uint32     { return 0 }
func (f *loneFleet) ResetOf(fleet.AccountID) uint32 { return f.reset.Label() }

func TestFrozenCountsAndResetKeepTheirMeaning(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, os.DirFS("testdata/v4-use")))
	t.Chdir(dir)
	d := &desk{T: t, ctx: t.Context()}
	identity := d.file("exit.toml").Identity
	lone := &loneFleet{self: identity.ID}
	exit := testkit.Must(usage.Open(usage.Config{Dir: "exit", Identity: identity, Fleet: lone, Log: slog.Default()}))
	defer exit.Close()
	ada := func() fleet.Account {
		a := testkit.Must(authority.Open("net"))
		defer a.Close()
		terms := testkit.Must(a.FindUsers("test-ada"))[0].Account
		lone.reset = terms.Reset
		return terms
	}
	equal(t, "what release 0.4 charged", exit.Used(ada()), 2_000_012)
	exit.Count(ada().ID, 8, 0)
	equal(t, "with more use", exit.Used(ada()), 2_000_020)

	d.run("user reset --offline --name test-ada")
	exit.Count(ada().ID, 30, 0)
	exit.Sync(t.Context())
	equal(t, "after a new reset", exit.Used(ada()), 30)
	held, _ := exit.SumOf(ada().ID)
	equal(t, "the total", held.Total, 5_000_050+8+30)
}
