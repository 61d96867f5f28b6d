// Package logdb is the operator's copy of the signed log, in SQL: the live entries, an index of
// their rows by key, and one of accounts by name. It also signs new entries, and keeps the log compact.
//
// This file, pool.go, queue.go and repair.go are particular to SQLite. The queries in the others serve PostgreSQL too.
package logdb

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

const version = 1

// Schema makes the tables.
const Schema = `
CREATE TABLE entries (ref INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, stamp BIGINT NOT NULL, size INTEGER NOT NULL, live INTEGER NOT NULL, shelf INTEGER NOT NULL);
CREATE INDEX sparse ON entries (shelf, live, size) WHERE ` + isSparse + `;
CREATE TABLE bodies (ref INTEGER PRIMARY KEY, body BLOB NOT NULL);
` + signersIndex + `;
CREATE TABLE states (tbl INTEGER, key BIGINT, versions BLOB NOT NULL, PRIMARY KEY (tbl, key)) WITHOUT ROWID;
CREATE TABLE names (name TEXT, account BIGINT, PRIMARY KEY (name, account)) WITHOUT ROWID;
CREATE TABLE dropped (serial INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE);
CREATE TABLE notes (name TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;`

// A rollback journal leaves the whole log in one file that can be copied, and lets it be read on a full disk.
// Small pages make a change to a row cheap to write, and an empty log small.
const options = "_txlock=immediate&_pragma=busy_timeout(" + lockWait + ")&_pragma=page_size(1024)&_pragma=synchronous(EXTRA)&_pragma=cache_size(-262144)"

// Writers wait for each other for as many milliseconds as the largest batch of accounts can take.
const lockWait = "600000"

// A DB names a log. Any number of goroutines and processes may use it.
type DB struct {
	Path string // of the file, or what to call a Remote database
	Pool Pool   // set by UsePool; with none, the file is open only during a transaction
	// Remote says that the Pool's server may fall silent, and that its driver keeps statements prepared.
	Remote bool
	Log    *slog.Logger // is told when a Pool rebuilds the database; may be nil

	Authority fleet.PublicKey
	Signer    fleet.Signer
	Grant     *fleet.Grant // nil if Signer is the root key
	// NameOf returns the text under which to index an account, given the value of its entry.Name.
	NameOf func(id fleet.AccountID, sealed []byte) string

	witness *witness // nil with no Pool
	life    string   // the only one that transactions accept, if set
}

// ErrNewLife is the result of a transaction that During forbids.
var ErrNewLife = errors.New("the database has restarted or been replaced, and may lack something")

// During returns db for work that takes several transactions, which must all find the database in one life.
func (db *DB) During(life string) *DB {
	bound := *db
	bound.life = life
	return &bound
}

// Init creates the log if it is missing, and refuses one that a later release wrote.
func (db *DB) Init() error {
	file, err := os.OpenFile(db.Path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = errors.Join(file.Close(), statefile.SyncDir(filepath.Dir(db.Path)))
	}
	if err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	var found int
	if err := db.View(func(tx *Tx) error { return tx.fail(tx.sql.QueryRow("PRAGMA user_version").Scan(&found)) }); err != nil || found == version {
		return err
	} else if found != 0 {
		return fmt.Errorf("%s: %w %d (this release reads %d)", db.Path, statefile.ErrVersion, found, version)
	}
	return db.run(false, func(tx *Tx) error {
		const hasTables = "SELECT 1 FROM sqlite_schema WHERE name = 'sparse' AND tbl_name = 'entries'" // as after a dump, which leaves the version out
		if !tx.one([]any{new(int)}, hasTables) {
			_, err := tx.sql.Exec(Schema)
			_ = tx.fail(err)
		}
		tx.exec(fmt.Sprint("PRAGMA user_version = ", version))
		return nil
	})
}

// showsDamage counts a broken constraint and a missing table too, since no query meets either in a sound database.
func showsDamage(err error) bool {
	if e, ok := errors.AsType[*sqlite.Error](err); ok {
		return slices.Contains([]int{sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CONSTRAINT}, e.Code()&0xff) ||
			strings.Contains(e.Error(), "no such table")
	}
	const uniqueViolation, undefinedTable = "23505", "42P01"
	var remote interface{ SQLState() string }
	return errors.As(err, &remote) && (remote.SQLState() == uniqueViolation || remote.SQLState() == undefinedTable)
}

// View runs a transaction that reads.
func (db *DB) View(f func(*Tx) error) error { return db.run(true, f) }

// Update runs a transaction that writes, and returns once that is on the disk. After an error nothing has changed.
func (db *DB) Update(f func(*Tx) error) error {
	return db.run(false, func(tx *Tx) error {
		tx.loadSummary()
		tx.foldEarlierNames()
		if err := f(tx); err != nil {
			return err
		}
		tx.saveSummary()
		return nil
	})
}

func (db *DB) open(moreOptions string) (*sql.DB, error) {
	path, err := filepath.Abs(db.Path)
	if err != nil {
		return nil, err
	}
	return sql.Open("sqlite", "file:"+(&url.URL{Path: filepath.ToSlash(path)}).EscapedPath()+"?mode=rw&"+options+moreOptions)
}

// patience is how long a Remote database has for each statement.
const patience = 10 * time.Second

func (db *DB) run(readOnly bool, f func(*Tx) error) error {
	if db.witness != nil {
		return db.watched(readOnly, f)
	}
	return db.transact(readOnly, f)
}

func (db *DB) transact(readOnly bool, f func(*Tx) error) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	tx := &Tx{db: db, ctx: context.Background(), prepared: map[string]*sql.Stmt{}, stored: map[entry.Ref]*stored{}, ahead: map[rowKey][]byte{}}
	if db.Remote {
		tx.ctx, tx.watchdog = ctx, time.AfterFunc(patience, cancel)
		defer tx.watchdog.Stop()
	}
	var pool transactor = db.Pool
	if db.Pool == nil {
		pool = &once{db: db}
	}
	tx.sql, tx.life, err = pool.Begin(tx.ctx, readOnly)
	if err != nil {
		return tx.fail(err)
	}
	commit := false
	defer func() {
		// What ends a transaction may show that its reads were wrong, and so explains a failure best.
		if ended := pool.End(tx.sql, commit); commit || errors.Is(ended, statefile.ErrDamaged) {
			err = tx.fail(ended)
		}
	}()
	err = f(tx)
	err = cmp.Or(tx.err, err)
	commit = err == nil
	return err
}

// Writable fails while another program keeps a Pool from committing changes.
func (db *DB) Writable() error {
	if db.Pool == nil {
		return nil
	}
	return db.Pool.Writable()
}
