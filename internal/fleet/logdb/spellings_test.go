package logdb

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/entry"
)

func expectAlike(t *testing.T, db *DB, want map[string]int) {
	t.Helper()
	testkit.Check(t, db.View(func(tx *Tx) error {
		for name, accounts := range want {
			if got := len(tx.NamedAlike(name)); got != accounts {
				t.Errorf("%s has %d accounts, and not %d", name, got, accounts)
			}
		}
		return nil
	}))
	testkit.Check(t, db.Check())
}

func TestCapitalsAreIgnoredInEveryAlphabet(t *testing.T) {
	db := newShop(t)
	testkit.Check(t, write(db, named(1, "Иван"), named(2, "ΟΔΥΣΣΕΥΣ"), named(3, "İman"), named(4, "émile"), named(5, "ılık"), named(6, "иВАН")))
	expectAlike(t, db, map[string]int{"иван": 2, "οδυσσευς": 1, "iman": 1, "IMAN": 1, "Émile": 1, "emile": 0, "ilik": 0})
}

func TestNamesThatAnEarlierReleaseHasStoredAreFolded(t *testing.T) {
	db := newShop(t)
	asEarlierRelease := func(key uint64, name string) {
		testkit.Check(t, db.run(false, func(tx *Tx) error {
			folded := tx.Note(foldedNote)
			tx.loadSummary()
			tx.Write(entry.Accounts, []entry.Row{named(key, name)})
			tx.saveSummary()
			tx.SetNote(foldedNote, folded)
			tx.exec("DELETE FROM names WHERE account = $1 AND name <> $2", int64(key), name)
			return nil
		}))
	}
	for key := range uint64(70) {
		asEarlierRelease(key, "Иван")
	}
	testkit.Check(t, write(db))
	expectAlike(t, db, map[string]int{"иван": 70})
	asEarlierRelease(100, "Ada") // which shares the database during an upgrade
	testkit.Check(t, write(db))
	expectAlike(t, db, map[string]int{"иван": 70, "ADA": 1})
}
