//go:build unix

package accounts

import (
	"bufio"
	"database/sql"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/logdb/postgres"
	"larchway.example/larchway/internal/lab/shop"
)

func TestAServiceWhoseFileIsLockedIsNotHealthy(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	key := r.newKey("shop", "90d")
	service := r.serve(key)
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	browser := testkit.Must(sql.Open("sqlite", filepath.Join(filepath.Dir(key), "accounts.db")+"?_pragma=busy_timeout(60000)"))
	defer browser.Close()
	for i, change := range []func(){func() {}, func() { r.once("PUT", "/api/user/ada", `{"note":"waits"}`) }} {
		reading := testkit.Must(browser.Begin())
		testkit.Must(reading.Exec("SELECT count(*) FROM names"))
		change()
		r.await("its health to fail, and its log to say why", func() bool {
			return r.once("GET", "/health", "") == http.StatusServiceUnavailable && strings.Count(string(service.Tail()), "has locked it") > i
		})
		testkit.Check(t, reading.Rollback())
		r.await("it to recover with no request", func() bool { return r.once("GET", "/health", "") == http.StatusOK })
	}
}

func TestABodyThatDoesNotArriveIsNotCalledWrong(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	for _, path := range []string{"/api/user/ada/extend", "/api/admin/token"} {
		conn := testkit.Must(net.Dial("tcp", strings.TrimPrefix(r.URLs[0], "http://")))
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: shop\r\nAuthorization: Bearer %s\r\nContent-Length: 20\r\n\r\n{", path, r.Token)
		testkit.Check(t, conn.(*net.TCPConn).CloseWrite())
		response := testkit.Must(http.ReadResponse(bufio.NewReader(conn), nil))
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s gets %s", path, response.Status)
		}
		response.Body.Close()
		conn.Close()
	}
}

func TestAWriterThatIsCutOffWithinAStatementLosesItsLock(t *testing.T) {
	testkit.Slow(t)
	postgresPrograms(t)
	r := newRig(t)
	s := r.newServer()
	s.wipe()
	s.start()
	url := urlOf(s) + "&synchronous_commit=local"
	r.serve(r.newKey("shop", "90d"), "--database", url)
	r.ok("POST /api/user", shop.Fields{"username": "ada"})

	var db logdb.DB
	testkit.Check(t, postgres.Attach(&db, url))
	defer db.Pool.Close()
	cut, _, err := db.Pool.Begin(t.Context(), false)
	testkit.Check(t, err)
	defer func() { _ = cut.Rollback() }()                                                         // it has been ended
	unread := testkit.Must(cut.Query("SELECT repeat('x', 1000) FROM generate_series(1, 100000)")) // as if the line had failed
	defer unread.Close()
	r.await("a sale", func() bool { return r.once("POST", "/api/user", `{"username":"bob"}`) == http.StatusOK })
}

func TestAServiceWhoseTableIsLockedIsNotHealthy(t *testing.T) {
	testkit.Slow(t)
	postgresPrograms(t)
	r := newRig(t)
	s := r.newServer()
	s.wipe()
	s.start()
	url := urlOf(s) + "&synchronous_commit=local"
	r.serve(r.newKey("shop", "90d"), "--database", url)
	r.ok("GET /health", nil)
	other := testkit.Must(sql.Open("pgx", url))
	defer other.Close()
	locking := testkit.Must(other.Begin())
	testkit.Must(locking.Exec("LOCK TABLE states IN SHARE MODE"))
	r.await("its health to fail", func() bool { return r.once("GET", "/health", "") == http.StatusServiceUnavailable })
	testkit.Check(t, locking.Rollback())
	r.await("it to recover", func() bool { return r.once("GET", "/health", "") == http.StatusOK })
}
