package main

import (
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/service/api"
)

// thawShop moves into a copy of release 0.4's samples, and returns the service's registrar.
func thawShop(t *testing.T) (*desk, *authority.Registrar) {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, os.DirFS("testdata/v4")))
	t.Chdir(dir)
	shop := testkit.Must(authority.OpenServiceKey("shop.key")).Registrar
	shop.DB().Path = "accounts.db"
	testkit.Check(t, shop.DB().Init())
	return &desk{T: t, ctx: t.Context()}, shop
}

func TestFrozenDatabaseAndLogAtAnExit(t *testing.T) {
	d, shop := thawShop(t)
	testkit.Check(t, shop.DB().Check())
	atExit := testkit.Must(ledger.Open("exit", d.file("exit.toml").Identity, nil, slog.Default()))
	defer atExit.Close()
	for name, want := range map[string]string{
		"test-paid": "2090-01-12", "test-failed": "2090-01-01", "test-reset": "2091-01-01", "test-summed": "2091-01-02", "test-crossed": "2090-01-02",
	} {
		u := testkit.Must(shop.FindUsers(name))[0]
		equal(t, name+" in the database", u.Expires.Format(time.DateOnly), want)
		equal(t, name+" at the exit", atExit.Terms(fleet.Account{ID: u.ID, Link: u.Link}).Expires, u.Expires)
	}
	equal(t, "the quota", *api.Describe(shop, testkit.Must(shop.FindUsers("test-paid"))[0]).DataLimit, 1<<30+5)
}

func TestFrozenExtensionsThatFailedOrWaitCountOnce(t *testing.T) {
	for _, c := range []struct{ name, command, want string }{
		{"test-paid", "--extend 10d", "2090-01-22"}, // which is a second payment
		{"test-failed", "--extend 30d", "2090-01-31"},
		{"test-reset", "--extend 30d", "2091-01-31"},
		{"test-summed", "--extend 30d", "2091-02-01"},
		{"test-crossed", "--devices 1", "2090-01-12"},
	} {
		for sold := range 2 { // days that the upgraded service adds before it hears from the folder
			t.Run(fmt.Sprint(c.name, sold), func(t *testing.T) {
				d, shop := thawShop(t)
				var entries []*entry.Entry
				testkit.Check(t, shop.DB().Update(func(tx *logdb.Tx) error {
					r := testkit.Must(shop.Within(tx, nil))
					_, err := r.Apply(testkit.Must(r.FindUsers(c.name))[0], authority.Change{Seconds: uint64(sold) * 86400}, "payment")
					for _, id := range tx.IDsOf(entry.Accounts) {
						entries = append(entries, testkit.Must(entry.Parse(tx.Signed(id))))
					}
					return err
				}))
				folder := testkit.Must(authority.Open("net"))
				testkit.Must(folder.DB().Add(entries))
				testkit.Check(t, folder.Close())

				d.run("user set --offline --name " + c.name + " " + c.command)
				want := testkit.Must(time.Parse(time.DateOnly, c.want)).AddDate(0, 0, sold)
				equal(t, "its expiry", testkit.Must(folder.FindUsers(c.name))[0].Expires, want)
			})
		}
	}
}
