//go:build unix

package accounts

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/logdb/postgres"
	"larchway.example/larchway/internal/lab/shop"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// postgresPrograms returns where Debian installs them.
func postgresPrograms(t *testing.T) string {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres")
	if len(found) == 0 {
		t.Skip("PostgreSQL's server is not installed; Debian's package is postgresql")
	}
	return filepath.Dir(found[len(found)-1])
}

// A server is one PostgreSQL with its own folder.
type server struct {
	r    *rig
	data string
	addr netip.AddrPort
	as   *syscall.Credential // it refuses to run as root
	*testbed.Process
}

func (r *rig) newServer() *server {
	dir := testkit.Must(os.MkdirTemp("", "larchway-postgres"))
	s := &server{r: r, data: filepath.Join(dir, "data"), addr: r.bed.OriginHost.Endpoint(5432)}
	if os.Geteuid() == 0 {
		id := testkit.Must(strconv.Atoi(testkit.Must(user.Lookup("postgres")).Uid))
		s.as = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
		testkit.Check(r, os.Chown(dir, id, id))
	}
	r.Cleanup(func() {
		s.crash()
		os.RemoveAll(dir)
	})
	return s
}

func (s *server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(postgresPrograms(s.r.T), program), args...)
	cmd.Dir, cmd.SysProcAttr = filepath.Dir(s.data), &syscall.SysProcAttr{Credential: s.as}
	return cmd
}

func (s *server) run(program string, args ...string) {
	if out, err := s.command(program, args...).CombinedOutput(); err != nil {
		s.r.Fatalf("%s: %v\n%s", program, err, out)
	}
}

func urlOf(servers ...*server) string {
	var hosts []string
	for _, s := range servers {
		hosts = append(hosts, s.addr.String())
	}
	return "postgres://shop@" + strings.Join(hosts, ",") + "/postgres?sslmode=disable"
}

func (s *server) query(sql string) string {
	out, _ := s.command("psql", "-XAtc", sql, urlOf(s)).Output()
	return strings.TrimSpace(string(out))
}

func (s *server) wipe() {
	testkit.Check(s.r, os.RemoveAll(s.data))
	s.run("initdb", "--no-sync", "--no-locale", "-A", "trust", "-U", "shop", s.data)
}

func (s *server) backUpTo(dir string, flags ...string) {
	testkit.Check(s.r, os.RemoveAll(dir))
	s.run("pg_basebackup", append(flags, "--no-sync", "--checkpoint=fast", "-d", urlOf(s), "-D", dir)...)
}

// start runs a server that, as a primary, commits nothing until a standby has it.
// It keeps its log past a backup's checkpoint, or a standby that lags then could never catch up.
func (s *server) start() {
	s.Process = testkit.Must(testbed.Spawn(s.r.bed.Dir, fmt.Sprint("postgres", s.addr.Port()), s.command("postgres", "-D", s.data, "-k", "",
		"-h", s.addr.Addr().String(), "-p", fmt.Sprint(s.addr.Port()), "-c", "synchronous_standby_names=*", "-c", "shared_buffers=16MB", "-c", "wal_keep_size=128MB")))
	s.r.await("PostgreSQL to start", func() bool { return s.query("SELECT 1") == "1" })
}

func (s *server) follow(primary *server) {
	primary.backUpTo(s.data, "--write-recovery-conf")
	s.start()
	s.r.await("the standby to be synchronous", func() bool { return primary.query("SELECT sync_state FROM pg_stat_replication") == "sync" })
}

// crash ends all of the server's processes with no checkpoint.
func (s *server) crash() {
	if s.Process != nil {
		_ = s.Signal(syscall.SIGQUIT) // it may have ended
		<-s.Done()
	}
}

func TestACommitWaitsForTheDiskWhateverPostgreSQLIsSetTo(t *testing.T) {
	testkit.Slow(t)
	postgresPrograms(t)
	s := newRig(t).newServer()
	s.wipe()
	s.start()
	var db logdb.DB
	testkit.Check(t, postgres.Attach(&db, urlOf(s)+"&synchronous_commit=off"))
	defer db.Pool.Close()
	tx, _, err := db.Pool.Begin(t.Context(), false)
	testkit.Check(t, err)
	var setting string
	testkit.Check(t, tx.QueryRow("SHOW synchronous_commit").Scan(&setting))
	if testkit.Check(t, tx.Rollback()); setting == "off" {
		t.Error("a crash of one backend would lose this transaction")
	}
}

func TestAServerThatIsMadeReadOnlyIsLeft(t *testing.T) {
	testkit.Long(t)
	postgresPrograms(t)
	r := newRig(t)
	first, second := r.newServer(), r.newServer()
	for _, s := range []*server{first, second} {
		s.wipe()
		s.start()
	}
	r.serve(r.newKey("shop", "90d"), "--database", urlOf(first, second)+"&synchronous_commit=local")
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	first.query("ALTER SYSTEM SET default_transaction_read_only = on")
	first.query("SELECT pg_reload_conf()")
	r.await("the reload", func() bool { return first.query("SHOW transaction_read_only") == "on" })
	r.await("a change to be made", func() bool { return r.once("POST", "/api/user", `{"username":"bo"}`) == 200 })
}

// dumpData returns what puts the present rows back into the tables that the database has.
func (s *server) dumpData() (restore func()) {
	dump := testkit.Must(s.command("pg_dump", "--data-only", urlOf(s)).Output())
	script := "SET synchronous_commit = local; TRUNCATE entries, bodies, states, names, dropped, notes;\n" + string(dump)
	return func() {
		s.r.await("the dump to be loaded", func() bool { // it can lose a deadlock with the service
			load := s.command("psql", "-Xq1", "-v", "ON_ERROR_STOP=1", "-f", "-", urlOf(s))
			load.Stdin = strings.NewReader(script)
			return load.Run() == nil
		})
	}
}

func TestADumpOfDataAloneIsNoticedByEveryInstance(t *testing.T) {
	testkit.Long(t)
	postgresPrograms(t)
	r := newRig(t)
	s := r.newServer()
	s.wipe()
	s.start()
	key, url := r.newKey("shop", "90d"), urlOf(s)+"&synchronous_commit=local"
	instances := []*instance{r.serve(key, "--database", url), r.serve(key, "--database", url)}
	sell := func(at int, name string) int {
		bot := &shop.Client{URLs: r.URLs[at : at+1], Token: r.Token}
		return testkit.Must(bot.Do(r.ctx, "POST", "/api/user", shop.Fields{"username": name})).Code
	}
	for i := range 6 {
		name, seller := fmt.Sprint("user", i), i%2 // the second instance is asked again, whether or not it has seen the sale
		sell(0, "first")
		sell(1, "first")
		restore := s.dumpData()
		if seller == 0 {
			testkit.Check(t, instances[1].Signal(syscall.SIGSTOP))
		}
		first := sell(seller, name)
		testkit.Check(t, instances[0].Signal(syscall.SIGSTOP))
		restore()
		testkit.Check(t, instances[1].Signal(syscall.SIGCONT))
		if second := sell(1, name); first != 200 || second != 409 {
			t.Errorf("instance %d answered a sale with %d, and after the restore the same name got %d", seller, first, second)
		}
		testkit.Check(t, instances[0].Signal(syscall.SIGCONT))
	}
}

// pooler starts PgBouncer before the server, and returns the URL that leads through it.
func (s *server) pooler(mode string) string {
	addr, dir := s.r.bed.OriginHost.Endpoint(6432), filepath.Dir(s.data)
	settings := fmt.Sprintf("[databases]\npostgres = host=%v port=%d\n[pgbouncer]\nlisten_addr = %v\nlisten_port = %d\nunix_socket_dir =\n"+
		"auth_type = trust\nauth_file = users\npool_mode = %s\nserver_round_robin = 1\n", s.addr.Addr(), s.addr.Port(), addr.Addr(), addr.Port(), mode)
	testkit.Check(s.r, os.WriteFile(filepath.Join(dir, "users"), []byte(`"shop" ""`), 0o644))
	testkit.Check(s.r, os.WriteFile(filepath.Join(dir, "pooler.ini"), []byte(settings), 0o644))
	cmd := exec.Command("pgbouncer", "pooler.ini")
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: s.as}
	s.r.Cleanup(testkit.Must(testbed.Spawn(s.r.bed.Dir, "pgbouncer", cmd)).Kill)
	url := urlOf(&server{addr: addr})
	s.r.await("PgBouncer to start", func() bool { return s.command("psql", "-XAtc", "SELECT 1", url).Run() == nil })
	return url
}

func TestTheServiceSharesADatabaseBehindAPooler(t *testing.T) {
	testkit.Slow(t)
	postgresPrograms(t)
	bedtest.Need(t, "pgbouncer")
	for _, mode := range []string{"session", "transaction"} {
		t.Run(mode, func(t *testing.T) {
			r := newRig(t)
			s := r.newServer()
			s.wipe()
			s.start()
			r.newServer().follow(s)
			s.query("CREATE TABLE notes (id serial, body text); INSERT INTO notes (body) VALUES ('paid')")
			url, key := s.pooler(mode), r.newKey("shop", "1d")
			r.serve(key, "--database", url)
			r.serve(key, "--database", url)
			r.ok("POST /api/user", shop.Fields{"username": "ada"})
			for i := range 50 {
				if status := r.once("POST", "/api/user", fmt.Sprintf(`{"username": "u%d"}`, i)); status != http.StatusOK {
					t.Fatalf("sale %d got %d", i, status)
				}
			}

			var db logdb.DB
			testkit.Check(t, postgres.Attach(&db, url))
			defer db.Pool.Close()
			paused, _, err := db.Pool.Begin(t.Context(), false)
			testkit.Check(t, err)
			r.ok("POST /api/user", shop.Fields{"username": "bob"})
			if paused.Commit() == nil {
				t.Error("a paused writer kept its lock")
			}
			if got := s.query("SELECT body FROM notes"); got != "paid" {
				t.Errorf("the shop's own table has %q", got)
			}
		})
	}
}
