package logdb

import (
	"context"
	"database/sql"
	"os"
	"time"

	"github.com/gofrs/flock"
)

// SQLite has no queue for its lock. A process that wants it polls, and seldom finds it free beside a busy Pool. So such
// a process also holds a second file's lock, and the Pool waits for that before each transaction. SQLite's own
// lock keeps the log safe, and an error here costs only time. Until a Pool has made the file there is nobody to queue with.

func (db *DB) queuePath() string { return db.Path + "-queue" }

// joinQueue keeps any Pool from beginning a transaction until leave is called.
func (db *DB) joinQueue() (leave func()) {
	lock := flock.New(db.queuePath(), flock.SetFlag(os.O_RDONLY))
	_ = lock.RLock()
	return func() { _ = lock.Unlock() }
}

// holdQueue waits until no other process wants the log, and keeps it so until leave is called.
func (db *DB) holdQueue() (leave func()) {
	lock := flock.New(db.queuePath())
	_ = lock.Lock()
	return func() { _ = lock.Unlock() }
}

// tryQueue is holdQueue, but does not wait. It reports whether no other process wants the log.
func (db *DB) tryQueue() (leave func(), isFree bool) {
	lock := flock.New(db.queuePath())
	held, err := lock.TryLock()
	return func() { _ = lock.Unlock() }, held || err != nil
}

// vouch tells a Pool that the log's last change was a transaction, by giving the queue's file the same time.
func (db *DB) vouch() {
	var vouched time.Time
	for { // since another command may commit and vouch between the two steps
		log, err := os.Stat(db.Path)
		if err != nil || log.ModTime().Equal(vouched) {
			return
		}
		vouched = log.ModTime()
		_ = os.Chtimes(db.queuePath(), time.Time{}, vouched) // or else the Pool checks the whole log
	}
}

func (db *DB) isVouchedFor(log os.FileInfo) bool {
	queue, err := os.Stat(db.queuePath())
	return err == nil && queue.ModTime().Equal(log.ModTime())
}

// once opens the file for one transaction.
type once struct {
	db      *DB
	file    *sql.DB
	leave   func()
	writing bool
}

func (o *once) Begin(ctx context.Context, readOnly bool) (_ *sql.Tx, life string, err error) {
	o.file, err = o.db.open("")
	if err != nil {
		return nil, "", err
	}
	o.leave, o.writing = o.db.joinQueue(), !readOnly
	tx, err := o.file.BeginTx(ctx, &sql.TxOptions{ReadOnly: readOnly})
	if err != nil {
		o.close()
	}
	return tx, "", err
}

func (o *once) End(tx *sql.Tx, commit bool) error {
	defer o.close()
	if !commit {
		return tx.Rollback()
	}
	err := tx.Commit()
	if err == nil && o.writing {
		o.db.vouch()
	}
	return err
}

func (o *once) close() {
	_ = o.file.Close() // its transaction has ended
	o.leave()
}
