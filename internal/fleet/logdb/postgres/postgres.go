// Package postgres keeps a logdb in PostgreSQL, where several processes on different machines can share it.
package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"regexp"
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
	// ownSchema is made only in a database where another program has a table with one of our names.
	ownSchema = "larchway"

	// settings begins every transaction. A pooler such as PgBouncer refuses or drops those that a connection would start with.
	// Without enable_seqscan, a plan that was made for an empty table would be kept as that fills.
	settings = `SELECT set_config('idle_in_transaction_session_timeout', '` + idleLimit + `', true),
		set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true),
		set_config('search_path', '` + ownSchema + `, ' || current_setting('search_path'), true)`
	// lock is that for a writer. It gives up after a second, and insists on a commit that outlives the crash of one backend.
	lock = settings + `, set_config('lock_timeout', '1s', true), pg_advisory_xact_lock($1), set_config('lock_timeout', '0', true),
		CASE current_setting('synchronous_commit') WHEN 'off' THEN set_config('synchronous_commit', 'local', true) END`
	// evict ends the session that has the lock, if that has waited for its client for idleLimit. The server's own
	// timer does not run within a statement, which a client may have sent in part, or whose result it may not be reading.
	evict = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND granted AND (classid::bigint << 32 | objid::bigint) = $1 AND datname = current_database()
		AND wait_event_type = 'Client' AND state_change < now() - interval '` + idleLimit + `'`
	lockNotAvailable = "55P03"
)

// life has the server's start time and the database, and then the schema and the files of those of its tables that have their keys.
// A table that was made anew or truncated has a new file. A crash of one backend changes none of this, and loses nothing.
// There is no row if there are no tables, or only another program's.
var life = `SELECT pg_postmaster_start_time() || ' ' || md5(current_database()) || '` + logdb.TablesMark + `' || relnamespace::regnamespace || ARRAY(
		SELECT t.relfilenode FROM pg_class t JOIN pg_index ON indrelid = t.oid AND indisprimary
		WHERE t.relnamespace = notes.relnamespace AND t.relname IN ('` + strings.Join(logdb.Tables, "', '") + `') ORDER BY 1)::text
	FROM pg_class notes WHERE oid = to_regclass('notes')
		AND ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = notes.oid AND attnum > 0 ORDER BY attnum) = '{name,value}'`

// noTables is the life of a database that has none.
const noTables = logdb.TablesMark + "none"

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
	p := new(pool)
	p.DB = stdlib.OpenDB(*config, stdlib.OptionResetSession(checkWritable), stdlib.OptionBeforeConnect(p.configure), stdlib.OptionAfterConnect(p.checkDirect))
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
	// pooled says that a pooler has been met. It may give each transaction another connection, on which nothing is prepared.
	pooled atomic.Bool
}

func (p *pool) configure(_ context.Context, config *pgx.ConnConfig) error {
	if p.pooled.Load() && config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	return nil
}

// checkDirect has a connection made again if it would prepare statements at a pooler. That is known by the process id, which a pooler makes up.
func (p *pool) checkDirect(ctx context.Context, conn *pgx.Conn) error {
	if conn.Config().DefaultQueryExecMode != pgx.QueryExecModeCacheStatement {
		return nil
	}
	var process uint32
	err := conn.QueryRow(ctx, "SELECT pg_backend_pid()", pgx.QueryExecModeExec).Scan(&process)
	if err == nil && process != conn.PgConn().PID() {
		p.pooled.Store(true)
		err = driver.ErrBadConn
	}
	if err != nil {
		conn.Close(ctx)
	}
	return err
}

var createdName = regexp.MustCompile(`CREATE \w+ (\w+)`)

// makeTables puts them in ownSchema if a name is taken.
func makeTables(ctx context.Context, tx *sql.Tx) error {
	for _, created := range createdName.FindAllStringSubmatch(schema, -1) {
		var taken bool
		if err := tx.QueryRowContext(ctx, "SELECT to_regclass($1) IS NOT NULL", created[1]).Scan(&taken); err != nil {
			return err
		} else if !taken {
			continue
		}
		if _, err := tx.ExecContext(ctx, "CREATE SCHEMA IF NOT EXISTS "+ownSchema); err != nil {
			return fmt.Errorf("another program has a table %q, and the schema %q cannot be made for ours: %w", created[1], ownSchema, err)
		}
		break
	}
	_, err := tx.ExecContext(ctx, schema)
	return err
}

var schema = strings.NewReplacer("BLOB", "BYTEA", "INTEGER", "BIGINT", " WITHOUT ROWID", "", " IF NOT EXISTS", "").Replace(logdb.Schema)

var tablesOfLife = regexp.MustCompile(`^.*` + logdb.TablesMark + `(.*)\{(.*)\}$`)

func shapeIn(life string) logdb.Shape {
	found := tablesOfLife.FindStringSubmatch(life)
	if found == nil {
		return logdb.Shape{Absent: true}
	}
	namespace, files, tables := found[1], strings.Split(found[2], ","), strings.Join(logdb.Tables, ", ")
	if len(files) == len(logdb.Tables) {
		return logdb.Shape{Whole: true, Hold: "LOCK TABLE bodies", Clear: "TRUNCATE " + tables}
	}
	return logdb.Shape{ // only in that schema, since another may have another program's tables
		Hold:  "SET LOCAL search_path = " + namespace + "; CREATE TABLE IF NOT EXISTS bodies (ref BIGINT, body BYTEA); LOCK TABLE bodies",
		Clear: "DROP TABLE IF EXISTS " + tables + ";" + schema,
	}
}

func (p *pool) Mend(db *logdb.DB) (string, error) { return db.MendTables(shapeIn) }

// touch needs the rights and the locks that a change does, and changes nothing. It is one message, so a slow line keeps no lock.
var touch = settings + fmt.Sprintf(", set_config('lock_timeout', '1s', true), pg_advisory_xact_lock(%d);", int64(writersLock)) +
	"DELETE FROM " + strings.Join(logdb.Tables, " WHERE false; DELETE FROM ") + " WHERE false"

func (p *pool) Writable() error {
	ctx, cancel := context.WithTimeout(context.Background(), connectLimit)
	defer cancel()
	_, err := p.ExecContext(ctx, touch)
	p.evictAfter(ctx, err)
	return err
}

// evictAfter reports whether an error is that of a wait for a lock, and then ends the session of a writer that is cut off.
func (p *pool) evictAfter(ctx context.Context, err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != lockNotAvailable {
		return false
	}
	_, _ = p.ExecContext(ctx, evict, int64(writersLock)) // a role may not end another's session, and then the wait goes on
	return true
}

func (p *pool) End(tx *sql.Tx, commit bool) error {
	if commit {
		return tx.Commit()
	}
	return tx.Rollback()
}

func lifeOf(ctx context.Context, tx *sql.Tx) (found string, _ error) {
	err := tx.QueryRowContext(ctx, life).Scan(&found)
	if errors.Is(err, sql.ErrNoRows) {
		return noTables, nil
	}
	return found, err
}

func (p *pool) Begin(ctx context.Context, readOnly bool) (*sql.Tx, string, error) {
	for {
		tx, life, err := p.begin(ctx, readOnly)
		if !p.evictAfter(ctx, err) {
			return tx, life, err
		}
	}
}

func (p *pool) begin(ctx context.Context, readOnly bool) (_ *sql.Tx, _ string, err error) {
	options := &sql.TxOptions{Isolation: sql.LevelReadCommitted} // so that it sees what the lock's last holder wrote
	if readOnly {
		options = &sql.TxOptions{Isolation: sql.LevelRepeatableRead, ReadOnly: true}
	}
	tx, err := p.BeginTx(ctx, options)
	if err != nil {
		return nil, "", err
	}
	if readOnly {
		_, err = tx.ExecContext(ctx, settings)
	} else {
		_, err = tx.ExecContext(ctx, lock, int64(writersLock))
	}
	var found string
	if err == nil {
		found, err = lifeOf(ctx, tx)
	}
	if err == nil && found == noTables && !readOnly {
		if err = makeTables(ctx, tx); err == nil {
			found, err = lifeOf(ctx, tx)
		}
	}
	if err != nil {
		_ = tx.Rollback()
		return nil, "", err
	}
	if p.life.Swap(found) != found { // the other connections may lead to another server, so this closes them
		p.SetMaxIdleConns(0)
		p.SetMaxIdleConns(connections)
	}
	return tx, found, nil
}
