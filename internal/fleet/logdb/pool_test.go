package logdb

import (
	"os"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/entry"
)

// lifeAfter writes an entry for each key.
func lifeAfter(t *testing.T, db *DB, keys ...uint64) (life string) {
	testkit.Check(t, db.Update(func(tx *Tx) error {
		for _, key := range keys {
			tx.Write(entry.Accounts, []entry.Row{{Key: key, Cells: entry.Revocation()}})
		}
		life = tx.Life()
		return nil
	}))
	return life
}

func TestAFileThatIsOverwrittenInUseHasANewLife(t *testing.T) {
	shorter, longer := newDB(t), newDB(t)
	lifeAfter(t, shorter, 1)
	lifeAfter(t, longer, 1, 2, 3, 4)
	for name, content := range map[string][]byte{"shorter": testkit.Must(os.ReadFile(shorter.Path)), "longer": testkit.Must(os.ReadFile(longer.Path)), "empty": nil} {
		db := newDB(t)
		db.KeepOpen()
		lifeAfter(t, db, 8) // SQLite rereads a file only if its number of commits or pages differs
		life := lifeAfter(t, db, 9)
		if lifeAfter(t, db) != life {
			t.Error("a write began a new life")
		}
		if testkit.Check(t, os.WriteFile(db.Path, content, 0o600)); lifeAfter(t, db) == life {
			t.Errorf("a file that is %s went unnoticed", name)
		}
		testkit.Check(t, db.Pool.Close())
	}
}

func TestTheLossOfTheVeryLastCommitBeginsANewLife(t *testing.T) {
	db := newDB(t)
	db.KeepOpen()
	defer db.Pool.Close()
	lifeAfter(t, db, 1)
	backup := testkit.Must(os.ReadFile(db.Path))
	life := lifeAfter(t, db, 2)
	testkit.Check(t, os.WriteFile(db.Path, backup, 0o600))
	next := lifeAfter(t, db, 3)
	if next == life {
		t.Error("it went unnoticed")
	}
	if lifeAfter(t, db) != next {
		t.Error("one loss began two lives")
	}
}

func TestAPoolLetsAWaitingCommandGoFirst(t *testing.T) {
	db := newDB(t)
	db.KeepOpen()
	defer db.Pool.Close()
	lifeAfter(t, db)
	leave, done := db.joinQueue(), make(chan error, 1)
	go func() { done <- db.Update(func(*Tx) error { return nil }) }()
	if time.Sleep(100 * time.Millisecond); len(done) > 0 {
		t.Error("it went ahead")
	}
	leave()
	testkit.Check(t, <-done)
}
