package logdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/statefile"
)

type transactor interface {
	// Begin starts a transaction. One that writes runs alone, over all processes, and finds the tables made.
	// The life changes whenever the database has been restarted or replaced.
	Begin(ctx context.Context, readOnly bool) (_ *sql.Tx, life string, _ error)
	// End must follow each Begin that succeeds. Without commit it rolls the transaction back.
	End(_ *sql.Tx, commit bool) error
}

// A Pool keeps connections to the database between transactions.
type Pool interface {
	transactor
	// Mend checks all of the database through db, and rebuilds it if it is damaged. It returns the life in which it is sound.
	Mend(db *DB) (life string, _ error)
	// Writable fails while another program keeps changes from being committed. It writes nothing.
	Writable() error
	Close() error
}

// UsePool has db take its transactions from a Pool.
func (db *DB) UsePool(p Pool) { db.Pool, db.witness = p, new(witness) }

// KeepOpen gives the file a Pool. It has one connection, so that goroutines queue for that and do not poll the file's lock.
func (db *DB) KeepOpen() { db.UsePool(&filePool{file: *db}) }

// A program that copies a backup over the file takes none of SQLite's locks. So the pool notes how it
// has left the file, and after any other change neither reads nor writes it until Mend has found it whole.

var errOverwritten = fmt.Errorf("%w: another program has written to it", statefile.ErrDamaged)

type filePool struct {
	file DB

	mu       sync.Mutex // held from Begin to End
	sql      *sql.DB
	conn     *sql.Conn            // nil if the file is not open
	prepared map[string]*sql.Stmt // on conn, since parsing a query takes longer than running it
	visits   *visits
	left     os.FileInfo // the file as the pool last knew it; nil before it is first opened
	writing  bool
	life     int
}

func (p *filePool) Begin(ctx context.Context, readOnly bool) (_ *sql.Tx, life string, err error) {
	p.mu.Lock()
	defer func() {
		if err != nil {
			p.mu.Unlock()
		}
	}()
	if p.left == nil {
		if err := p.open(); err != nil {
			return nil, "", err
		}
	}
	if p.conn == nil || !p.isAsLeft() {
		return nil, "", errOverwritten
	}
	tx, err := p.conn.BeginTx(ctx, &sql.TxOptions{ReadOnly: readOnly})
	if errors.Is(err, sql.ErrConnDone) {
		return nil, "", errors.Join(statefile.ErrDamaged, err) // so that it is opened again
	} else if err != nil {
		return nil, "", err
	}
	_, err = tx.ExecContext(ctx, "PRAGMA schema_version") // which takes a reader's lock
	if err == nil {
		err = p.note() // a command may have got in first
	}
	if err != nil {
		_ = tx.Rollback()
		return nil, "", err
	}
	p.writing = !readOnly
	return tx, strconv.Itoa(p.life), nil
}

// prepare may be called between Begin and End.
func (p *filePool) prepare(query string) (*sql.Stmt, error) {
	if stmt := p.prepared[query]; stmt != nil {
		return stmt, nil
	}
	stmt, err := p.conn.PrepareContext(context.Background(), query)
	if err == nil {
		p.prepared[query] = stmt
	}
	return stmt, err
}

// isAsLeft waits for the commands that want the log, and reports whether only they have changed it.
func (p *filePool) isAsLeft() bool {
	defer p.file.holdQueue()()
	now, err := os.Stat(p.file.Path)
	return err == nil && os.SameFile(now, p.left) && (isSame(now, p.left) || p.file.isVouchedFor(now))
}

func isSame(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func (p *filePool) note() error {
	now, err := os.Stat(p.file.Path)
	if err != nil || p.left != nil && !os.SameFile(now, p.left) {
		return errOverwritten
	}
	p.left = now
	return nil
}

func (p *filePool) End(tx *sql.Tx, commit bool) error {
	defer p.mu.Unlock()
	if now, err := os.Stat(p.file.Path); err != nil || !isSame(now, p.left) {
		_ = tx.Rollback()
		return errors.Join(errOverwritten, p.close())
	}
	if !commit || !p.writing {
		_ = tx.Rollback() // it has written nothing
		return nil
	}
	leave, noCommands := p.file.tryQueue()
	p.visits.take()
	err := tx.Commit()
	replaced := p.note() != nil
	visited := noCommands && p.visits.take()
	leave()
	// The commit's own writes would hide those of a copy that began and ended meanwhile. But most visitors only read.
	// A copy has either damaged the file or undone the commit, which the witness notices.
	if replaced || visited && p.file.Check() != nil {
		return errors.Join(errOverwritten, p.close())
	}
	return err
}

// A damaged file is rebuilt once it has not changed for copyPause. A copy that pauses for longer goes on into the file that is set aside.
const copyPause = 2 * time.Second

func (p *filePool) Mend(*DB) (life string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.close() // its cache may be of another file
	if err = p.awaitWhole(); err == nil {
		err = p.open()
	}
	return strconv.Itoa(p.life), err
}

// awaitWhole returns once the file is sound, or gone.
func (p *filePool) awaitWhole() error {
	for {
		before, err := os.Stat(p.file.Path)
		if errors.Is(err, os.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		err = statefile.ErrDamaged // since a copy begins by emptying the file
		if before.Size() > 0 {
			err = p.file.initAndCheck()
		}
		if errors.Is(err, statefile.ErrDamaged) {
			time.Sleep(copyPause)
		} else if err != nil {
			return err
		}
		if now, statErr := os.Stat(p.file.Path); statErr != nil || !isSame(now, before) {
			continue
		}
		if err != nil {
			_, err = p.file.Rebuild()
		}
		return err
	}
}

func (p *filePool) Writable() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn == nil {
		return errOverwritten
	}
	defer p.file.holdQueue()()
	_, err := p.conn.ExecContext(context.Background(), "PRAGMA busy_timeout = 0; BEGIN EXCLUSIVE; ROLLBACK")
	_, restored := p.conn.ExecContext(context.Background(), "PRAGMA busy_timeout = "+lockWait)
	return errors.Join(err, restored)
}

func (p *filePool) open() error {
	if err := p.file.Init(); err != nil {
		return err
	}
	now, err := os.Stat(p.file.Path)
	if err != nil {
		return err
	}
	p.sql, err = p.file.open("&_pragma=cache_spill(false)") // so that only a commit writes to the file
	if err != nil {
		return err
	}
	p.conn, err = p.sql.Conn(context.Background())
	if err != nil {
		return errors.Join(err, p.sql.Close())
	}
	p.left, p.visits, p.prepared = now, watchVisits(p.file.Path), map[string]*sql.Stmt{}
	p.life++
	return nil
}

func (p *filePool) close() error {
	if p.conn == nil {
		return nil
	}
	var err error
	for _, stmt := range p.prepared {
		err = errors.Join(err, stmt.Close())
	}
	err = errors.Join(err, p.conn.Close(), p.sql.Close())
	p.conn = nil
	p.visits.close()
	return err
}

func (p *filePool) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.close()
}
