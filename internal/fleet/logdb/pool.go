package logdb

import (
	"context"
	"database/sql"
	"os"
	"strconv"
	"sync"
)

// A Pool keeps connections to the database between transactions.
type Pool interface {
	// Begin starts a transaction. One that writes runs alone, over all processes, and finds the tables made.
	// The life changes whenever the database has been restarted or replaced.
	Begin(ctx context.Context, readOnly bool) (_ *sql.Tx, life string, _ error)
	Close() error
}

// UsePool has db take its transactions from a Pool.
func (db *DB) UsePool(p Pool) { db.Pool, db.witness = p, new(witness) }

// KeepOpen gives the file a Pool. It has one connection, so that goroutines queue for that and do not poll the file's lock.
func (db *DB) KeepOpen() { db.UsePool(&filePool{file: *db}) }

type filePool struct {
	file DB

	mu     sync.Mutex
	sql    *sql.DB
	opened os.FileInfo
	life   int
}

func (p *filePool) Begin(ctx context.Context, readOnly bool) (*sql.Tx, string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now, err := os.Stat(p.file.Path); err != nil || !os.SameFile(now, p.opened) || now.Size() == 0 {
		if err := p.reopen(); err != nil {
			return nil, "", err
		}
	}
	if err := p.sql.PingContext(ctx); err != nil { // which waits for the transaction before
		return nil, "", err
	}
	p.file.awaitQueue()
	tx, err := p.sql.BeginTx(ctx, &sql.TxOptions{ReadOnly: readOnly})
	return tx, strconv.Itoa(p.life), err
}

func (p *filePool) reopen() (err error) {
	_ = p.Close() // its file is gone
	if err = p.file.Init(); err != nil {
		return err
	}
	p.sql, err = p.file.open()
	if err != nil {
		return err
	}
	p.sql.SetMaxOpenConns(1)
	p.life++
	p.opened, err = os.Stat(p.file.Path)
	return err
}

func (p *filePool) Close() error {
	if p.sql == nil {
		return nil
	}
	return p.sql.Close()
}
