//go:build unix

package accounts

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

func TestNoChangeIsLostWhenABackupIsCopiedOverTheFile(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	key := r.newKey("shop", "90d")
	r.serve(key)
	path, backup := filepath.Join(filepath.Dir(key), "accounts.db"), []byte(nil)
	copyBack := func(flags int, pause time.Duration) func() {
		return func() {
			file := testkit.Must(os.OpenFile(path, os.O_WRONLY|flags, 0))
			defer file.Close()
			for _, part := range [][]byte{backup[:len(backup)/2], backup[len(backup)/2:]} {
				time.Sleep(pause)
				testkit.Must(file.Write(part))
			}
		}
	}
	r.underLoad(
		func() { backup = testkit.Must(os.ReadFile(path)) }, // which may be torn
		copyBack(os.O_TRUNC, 0), copyBack(os.O_TRUNC, 400*time.Millisecond), copyBack(0, 400*time.Millisecond), copyBack(os.O_TRUNC, 3*time.Second),
	)
}

// load runs a script as psql does by default, which goes on after an error.
func (s *server) load(script string) {
	load := s.command("psql", "-Xq", "-f", "-", urlOf(s))
	load.Stdin = strings.NewReader("SET synchronous_commit = local;\n" + script)
	testkit.Check(s.r, load.Run())
}

func TestNoChangeIsLostHoweverADumpIsLoaded(t *testing.T) {
	testkit.Long(t)
	postgresPrograms(t)
	r := newRig(t)
	s := r.newServer()
	s.wipe()
	s.start()
	key, url := r.newKey("shop", "90d"), urlOf(s)+"&synchronous_commit=local"
	r.serve(key, "--database", url)
	r.serve(key, "--database", url)
	const tables, pause = "entries, bodies, states, names, dropped, notes", "SELECT pg_sleep(0.3);\n"
	var plain, data string
	slowly := func(dump string) string { return strings.ReplaceAll(dump, "\nCOPY ", "\n"+pause+"COPY ") }
	r.underLoad(
		func() {
			plain = string(testkit.Must(s.command("pg_dump", urlOf(s)).Output()))
			data = string(testkit.Must(s.command("pg_dump", "--data-only", urlOf(s)).Output()))
		},
		func() { s.load("DROP TABLE " + tables + "; SELECT pg_sleep(2);\n" + plain) },
		func() { s.load("TRUNCATE " + tables + ";\n" + slowly(data)) },
		func() { s.load("DELETE FROM names;") },
		func() { // a restore that is cut short before it makes the keys
			rows, _, _ := strings.Cut(plain, "ALTER TABLE ONLY")
			s.load("BEGIN; DROP TABLE " + tables + ";\n" + rows + "COMMIT;")
		},
	)
}

func TestANameIsOneInAnyCaseWhateverPostgreSQLsLocale(t *testing.T) {
	testkit.Slow(t)
	postgresPrograms(t)
	r := newRig(t)
	s := r.newServer()
	s.wipe()
	s.start()
	s.load("CREATE DATABASE turkish TEMPLATE template0 ENCODING 'UTF8' LOCALE_PROVIDER icu ICU_LOCALE 'tr-TR';")
	if s.query("SELECT 1 FROM pg_database WHERE datname = 'turkish'") != "1" {
		t.Skip("this PostgreSQL has no Turkish locale")
	}
	r.serve(r.newKey("shop", "90d"), "--database", fmt.Sprintf("postgres://shop@%v/turkish?sslmode=disable&synchronous_commit=local", s.addr))
	for sold, other := range map[string]string{"Iman": "iman", "Иван": "иван"} {
		id := r.ok("POST /api/user", shop.Fields{"username": sold}).ID
		r.expect(409, "POST /api/user", shop.Fields{"username": other})
		if got := r.ok("GET /api/user/"+other, nil); got.ID != id {
			t.Errorf("%s leads to %+v", other, got)
		}
	}
}

func TestTheServiceMendsAFoldersLogThatWasRestoredInPart(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	service := r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	service.restartAfter(func() {
		path := filepath.Join(r.bed.Net, "log.db")
		testkit.Check(t, os.Truncate(path, testkit.Must(os.Stat(path)).Size()/2))
	})()
	r.await("it to serve", func() bool { return strings.Contains(string(service.Tail()), "log was damaged") })
	r.expect(409, "POST /api/user", shop.Fields{"username": "ada"})
}
