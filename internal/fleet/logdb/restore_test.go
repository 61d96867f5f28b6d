package logdb

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// newShop returns a log whose accounts' names are not sealed.
func newShop(t *testing.T) *DB {
	db := newDB(t)
	db.Authority, db.NameOf = db.Signer.Public(), func(_ fleet.AccountID, name []byte) string { return string(name) }
	return db
}

func keptOpen(t *testing.T, db *DB) *DB {
	pooled := *db
	pooled.KeepOpen()
	t.Cleanup(func() { pooled.Pool.Close() })
	return &pooled
}

func named(key uint64, name string) entry.Row {
	return entry.Row{Key: key, Cells: entry.NewCells(entry.Cell{Field: entry.Name, Stamp: 1, Value: []byte(name)})}
}

func write(db *DB, rows ...entry.Row) error {
	return db.Update(func(tx *Tx) error {
		tx.Write(entry.Accounts, rows)
		return nil
	})
}

// sell issues the accounts from one number up to another, and returns the file as it is then.
func sell(t *testing.T, db *DB, from, to uint64) (backup []byte) {
	var rows []entry.Row
	for key := from; key < to; key++ {
		rows = append(rows, named(key*7919%10007, fmt.Sprint("user", key)))
	}
	testkit.Check(t, write(db, rows...))
	return testkit.Must(os.ReadFile(db.Path))
}

// expectSound fails unless the database is in another life than it was, and is whole with some accounts at least.
func expectSound(t *testing.T, db *DB, formerLife string, accounts uint64) {
	t.Helper()
	testkit.Check(t, db.View(func(tx *Tx) error {
		if tx.Life() == formerLife {
			t.Error("no new life has begun")
		}
		for key := range accounts {
			if len(tx.Named(fmt.Sprint("user", key))) != 1 {
				return fmt.Errorf("user%d is missing", key)
			}
		}
		return nil
	}))
	testkit.Check(t, db.Check())
}

func TestABackupThatIsStreamedOverTheFileIsNotWrittenTo(t *testing.T) {
	for name, flags := range map[string]int{"emptied first": os.O_TRUNC, "in place": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := keptOpen(t, newShop(t))
			backup := sell(t, db, 0, 2000)
			sell(t, db, 2000, 2100)
			life := lifeAfter(t, db)
			file := testkit.Must(os.OpenFile(db.Path, os.O_WRONLY|flags, 0))
			defer file.Close()
			time.Sleep(20 * time.Millisecond) // a tick of the files' clock
			if flags != os.O_TRUNC {
				testkit.Must(file.Write(backup[:len(backup)/3]))
			}
			done := make(chan error, 1)
			go func() { done <- write(db, named(20_000, "newcomer")) }()
			time.Sleep(200 * time.Millisecond)
			if flags == os.O_TRUNC && testkit.Must(file.Stat()).Size() > 0 {
				t.Error("the emptied file has been written to")
			}
			testkit.Must(file.WriteAt(backup, 0))
			t.Log("the write meanwhile:", <-done)
			expectSound(t, db, life, 2000)
		})
	}
}

func TestACopyThatPausesIsLeftBehind(t *testing.T) {
	t.Parallel()
	db := keptOpen(t, newShop(t))
	backup := sell(t, db, 0, 2000)
	file := testkit.Must(os.OpenFile(db.Path, os.O_WRONLY|os.O_TRUNC, 0))
	defer file.Close()
	sell(t, db, 0, 10)
	life := lifeAfter(t, db)
	testkit.Must(file.Write(backup[:len(backup)/2]))
	if lifeAfter(t, db) != life {
		t.Error("the copy has reached the file that is in use")
	}
	expectSound(t, db, "", 10)
}

func TestACopyWithinACommitIsNoticed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it takes inotify")
	}
	t.Parallel()
	db := keptOpen(t, newShop(t))
	backup := sell(t, db, 0, 500)
	sell(t, db, 500, 600)
	life := lifeAfter(t, db)
	other := testkit.Must(db.open(""))
	defer other.Close()
	reader := testkit.Must(other.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true}))
	testkit.Must(reader.Exec("SELECT count(*) FROM names")) // which holds the commit up
	done := make(chan error, 1)
	go func() { done <- write(db, named(20_000, "newcomer")) }()
	time.Sleep(300 * time.Millisecond)
	testkit.Check(t, os.WriteFile(db.Path, backup, 0o600))
	testkit.Check(t, reader.Rollback())
	t.Log("the write meanwhile:", <-done)
	expectSound(t, db, life, 0)
}

func TestTablesThatAnotherProgramHasChangedAreRebuilt(t *testing.T) {
	for _, statement := range []string{
		"DELETE FROM names", "DELETE FROM states", "DELETE FROM notes", "DROP TABLE dropped", "INSERT INTO dropped VALUES (1, x'01')", "PRAGMA user_version = 0",
	} {
		t.Run(statement, func(t *testing.T) {
			t.Parallel()
			db := keptOpen(t, newShop(t))
			sell(t, db, 0, 100)
			life := lifeAfter(t, db)
			other := testkit.Must(db.open(""))
			defer other.Close()
			time.Sleep(20 * time.Millisecond) // a tick of the files' clock
			testkit.Must(other.Exec(statement))
			expectSound(t, db, life, 100)
		})
	}
}

func TestCommandsAndReadersBeginNoNewLife(t *testing.T) {
	command := newShop(t)
	db := keptOpen(t, command)
	life := lifeAfter(t, db)
	for key := range uint64(10) {
		sell(t, command, key, key+1)
		if lifeAfter(t, db, 20_000+key) != life {
			t.Fatal("a command's change was taken for a restore")
		}
	}
}

// A program that only reads still opens the file for writing, as a copy does.
func TestAReaderWithinACommitBeginsNoNewLife(t *testing.T) {
	for name, isCommand := range map[string]bool{"a command": true, "another program": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := newShop(t)
			db := keptOpen(t, file)
			life := lifeAfter(t, db, 1)
			other := testkit.Must(db.open(""))
			defer other.Close()
			reader := testkit.Must(other.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true}))
			testkit.Must(reader.Exec("SELECT count(*) FROM names")) // which holds the commit up
			done, leave := make(chan error, 1), func() {}
			go func() {
				done <- db.Update(func(tx *Tx) error {
					if isCommand {
						leave = file.joinQueue()
					}
					tx.Write(entry.Accounts, []entry.Row{named(2, "newcomer")})
					return nil
				})
			}()
			time.Sleep(300 * time.Millisecond)
			testkit.Check(t, testkit.Must(os.OpenFile(db.Path, os.O_RDWR, 0)).Close())
			testkit.Check(t, reader.Rollback())
			err := <-done
			leave()
			testkit.Check(t, err)
			if lifeAfter(t, db) != life {
				t.Error("it was taken for a restore")
			}
		})
	}
}

func TestAVacuumBeginsNoNewLife(t *testing.T) {
	testkit.KnownIssue(t, "it was taken for a restore", "after a vacuum the accounts service waits for more than half of the exits")
	db := keptOpen(t, newShop(t))
	life := lifeAfter(t, db, 1)
	other := testkit.Must(db.open(""))
	defer other.Close()
	time.Sleep(20 * time.Millisecond) // a tick of the files' clock
	testkit.Must(other.Exec("VACUUM"))
	if lifeAfter(t, db) != life {
		t.Error("it was taken for a restore")
	}
}

func TestARowThatTheDiskHasGarbledIsNotSignedAndIsMended(t *testing.T) {
	t.Parallel()
	file := newShop(t)
	sell(t, file, 0, 100)
	testkit.Check(t, file.Update(func(tx *Tx) error {
		tx.exec("UPDATE states SET versions = $1 WHERE key = 0", entry.Versions{{Ref: 1, Cells: named(0, "usex0").Cells}}.Append(nil))
		return nil
	}))
	db := keptOpen(t, file)
	life := lifeAfter(t, db)
	err := db.Update(func(tx *Tx) error {
		tx.Gather(func() { tx.Write(entry.Accounts, []entry.Row{{Key: 0, Cells: entry.Revocation()}}) })
		return nil
	})
	if !errors.Is(err, statefile.ErrDamaged) {
		t.Errorf("a change to it: %v", err)
	}
	expectSound(t, db, life, 100)
	testkit.Check(t, db.View(func(tx *Tx) error {
		if row := tx.Row(entry.Accounts, 0); !bytes.Equal(row, named(0, "user0").Cells) {
			t.Errorf("the row is %q", row)
		}
		return nil
	}))
}
