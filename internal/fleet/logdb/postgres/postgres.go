// Package postgres keeps a logdb in PostgreSQL, where several processes on different machines can share it.
package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"larchway.example/larchway/internal/fleet/logdb"
)

const (
	// writersLock is the number of an advisory lock.
	writersLock = 0x6c61726368
	// idleLimit is how long a process that is paused or cut off can keep that lock from the others.
	idleLimit = "3s"
	// connectLimit is for each of the servers in the URL.
	connectLimit = 3 * time.Second
	connections  = 4

	// A server that was restarted or replaced has a new start time, and tables that were restored from a dump have new ids.
	// A crash of one backend changes neither, and loses nothing. The result is null if there are no tables.
	life = "SELECT pg_postmaster_start_time() || ' ' || to_regclass('notes')::oid"
	// lock begins a writer's transaction. It insists on a commit that outlives such a crash.
	lock = `SELECT pg_advisory_xact_lock($1),
		CASE current_setting('synchronous_commit') WHEN 'off' THEN set_config('synchronous_commit', 'local', true) END`
)

// Is reports whether text is meant as a PostgreSQL URL.
func Is(text string) bool {
	return strings.HasPrefix(text, "postgres://") || strings.HasPrefix(text, "postgresql://")
}

// Attach has db use the database that a URL names. If that lists several servers, it uses the one that takes writes.
func Attach(db *logdb.DB, url string) error {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return err
	}
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	config.ConnectTimeout = connectLimit
	config.RuntimeParams["idle_in_transaction_session_timeout"] = idleLimit
	config.RuntimeParams["enable_seqscan"] = "off" // or a plan that was made for an empty table would be kept as that fills
	config.RuntimeParams["jit"] = "off"
	p := &pool{DB: stdlib.OpenDB(*config, stdlib.OptionResetSession(checkWritable))}
	p.SetMaxOpenConns(connections)
	p.SetMaxIdleConns(connections)
	db.UsePool(p)
	db.Remote = true
	db.Path = fmt.Sprintf("PostgreSQL database %q at %s", config.Database, net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port))))
	return nil
}

// checkWritable has the pool replace a connection whose server has been made read-only.
func checkWritable(_ context.Context, conn *pgx.Conn) error {
	if conn.PgConn().ParameterStatus("default_transaction_read_only") == "on" {
		return driver.ErrBadConn
	}
	return nil
}

type pool struct {
	*sql.DB
	life atomic.Value // as the last transaction found it
}

func (p *pool) Begin(ctx context.Context, readOnly bool) (_ *sql.Tx, _ string, err error) {
	options := &sql.TxOptions{Isolation: sql.LevelReadCommitted} // so that it sees what the lock's last holder wrote
	if readOnly {
		options = &sql.TxOptions{Isolation: sql.LevelRepeatableRead, ReadOnly: true}
	}
	tx, err := p.BeginTx(ctx, options)
	if err != nil {
		return nil, "", err
	}
	if !readOnly {
		_, err = tx.ExecContext(ctx, lock, int64(writersLock))
	}
	var found sql.NullString
	if err == nil {
		err = tx.QueryRowContext(ctx, life).Scan(&found)
	}
	if err == nil && !found.Valid && !readOnly {
		if _, err = tx.ExecContext(ctx, strings.NewReplacer("BLOB", "BYTEA", "INTEGER", "BIGINT", " WITHOUT ROWID", "").Replace(logdb.Schema)); err == nil {
			err = tx.QueryRowContext(ctx, life).Scan(&found)
		}
	}
	if err != nil {
		_ = tx.Rollback()
		return nil, "", err
	}
	if p.life.Swap(found.String) != found.String { // the other connections may lead to another server, so this closes them
		p.SetMaxIdleConns(0)
		p.SetMaxIdleConns(connections)
	}
	return tx, found.String, nil
}
