package logdb

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

func delegated(root *DB, number uint16) *DB {
	db := *root
	db.Signer = fleet.NewSigner([32]byte{2, byte(number)})
	signed := root.Signer.SignGrant(fleet.Grant{Number: number, Key: db.Signer.Public(), Expires: time.Now().Add(time.Hour), Tables: entry.Delegable})
	db.Grant = testkit.Must(root.Authority.VerifyGrant(signed))
	return &db
}

func adoptOrphans(db *DB) (rows int, _ error) {
	err := db.Update(func(tx *Tx) error {
		rows = tx.AdoptOrphans()
		return nil
	})
	return rows, err
}

func TestARevokedInstanceLeavesItsOrphansToTheOthersAndMakesNoMore(t *testing.T) {
	root := newShop(t)
	old, next := delegated(root, 1), delegated(root, 2)
	testkit.Check(t, write(old, named(7, "ada")))
	testkit.Check(t, root.Update(func(tx *Tx) error {
		tx.Write(entry.Keys, []entry.Row{{Key: 1, Cells: entry.Revocation()}})
		return nil
	}))
	_, _ = adoptOrphans(old) // it cannot
	if err := write(old, named(8, "bob")); !errors.Is(err, ErrKeyRevoked) {
		t.Errorf("a change under the revoked key: %v", err)
	}
	for _, want := range []int{1, 0} {
		if rows := testkit.Must(adoptOrphans(next)); rows != want {
			t.Errorf("%d rows were adopted, and not %d", rows, want)
		}
	}
}

func TestALookForOrphansDoesNotReadEveryEntry(t *testing.T) {
	testkit.Check(t, newDB(t).View(func(tx *Tx) error {
		var plan string
		tx.one([]any{new(int), new(int), new(int), &plan}, "EXPLAIN QUERY PLAN SELECT ref FROM bodies WHERE "+signer+" IN (($1))", entry.KeyMark(1))
		if !strings.Contains(plan, "bodies_by_signer") {
			t.Error(plan)
		}
		return nil
	}))
}
