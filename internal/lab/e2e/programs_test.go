package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// Real programs, against real servers, through the packet-level middlebox.
func TestPrograms(t *testing.T) {
	t.Parallel()
	// With UDP blocked, kernel TCP at 30% loss is a trickle.
	for profile, size := range map[string]int{"hostile": 3_000_000, "tcp-only": 60_000} {
		t.Run(profile, func(t *testing.T) {
			t.Parallel()
			bed, client := bedtest.Start(t, profile, testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1}})
			s := serveSite(t, bed.OriginHost, size)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			v := visitor{ctx, client, s, bed}
			var all sync.WaitGroup
			for name, visit := range map[string]func(*testing.T){"curl": v.curl, "chromium": v.chromium, "git": v.git} {
				all.Go(func() { t.Run(name, func(t *testing.T) { bedtest.Need(t, name); visit(t) }) })
			}
			all.Wait()

			// The origin is reachable without the tunnel too, but the middlebox would know.
			st := bed.Box.Stats()
			if len(st.Relays) != len(bed.Relays) || st.MostDials > 6 {
				t.Errorf("connections went to %d addresses, and %d in one minute", len(st.Relays), st.MostDials)
			}
			for _, up := range must(client.Events(report.CarrierUp)) {
				if profile == "tcp-only" && up.Kind != "tls" {
					t.Errorf("a %s carrier came up with UDP blocked", up.Kind)
				}
			}
		})
	}
}

// A site serves one random file over HTTP and HTTPS: alone, in a page and in a repository.
type site struct {
	plain, secure *httptest.Server
	file          []byte
	dir           string
	reports       chan string // what the page computed
}

const page = `<!doctype html><link rel=icon href="data:,"><script type=module>
const parts = await Promise.all([0, 1, 2, 3].map(async i => (await fetch("/part/" + i)).blob()));
const hash = await crypto.subtle.digest("SHA-256", await new Blob(parts).arrayBuffer());
const hex = [...new Uint8Array(hash)].map(b => b.toString(16).padStart(2, "0")).join("");
fetch("/report", {method: "POST", body: hex});
</script>`

func serveSite(t *testing.T, h *testbed.Host, size int) *site {
	s := &site{file: make([]byte, size), dir: t.TempDir(), reports: make(chan string, 8)}
	must(rand.NewChaCha8([32]byte{}).Read(s.file))
	mux := http.NewServeMux()
	serve := func(path string, body []byte) {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
		})
	}
	serve("/{$}", []byte(page))
	serve("/file", s.file)
	for i := range 4 {
		serve(fmt.Sprint("/part/", i), s.file[i*size/4:(i+1)*size/4])
	}
	mux.HandleFunc("POST /report", func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			s.reports <- string(body)
		}
	})
	git, _ := exec.LookPath("git")
	mux.Handle("/repo/", &cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: []string{"GIT_PROJECT_ROOT=" + s.dir, "GIT_HTTP_EXPORT_ALL=1"}})
	listen := func(port uint16) *httptest.Server {
		config := &http.Server{Handler: mux, ErrorLog: log.New(t.Output(), "", 0)}
		server := &httptest.Server{Listener: must(h.Listen("tcp", h.Endpoint(port).String())), Config: config}
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		return server
	}
	s.plain, s.secure = listen(80), listen(443)
	s.plain.Start()
	s.secure.StartTLS()
	return s
}

// A visitor runs programs on the client's host.
type visitor struct {
	ctx    context.Context
	client *testbed.Client
	*site
	bed *testbed.Bed
}

func (v visitor) run(t *testing.T, program string, args ...string) []byte {
	t.Helper()
	// With none of the user's own proxy settings or configuration.
	out, err := v.client.Host.Output(v.ctx, "env", append([]string{"-i", "PATH=" + os.Getenv("PATH"), program}, args...)...)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func (v visitor) expect(t *testing.T, got []byte) {
	t.Helper()
	if sha256.Sum256(got) != sha256.Sum256(v.file) {
		t.Errorf("got %d bytes with the wrong hash, for a file of %d", len(got), len(v.file))
	}
}

func (v visitor) curl(t *testing.T) {
	proxy, ca := v.client.Addr.String(), filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: v.secure.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	v.expect(t, v.run(t, "curl", "-qfsS", "-x", "http://"+proxy, v.plain.URL+"/file"))
	// The certificate is for example.com, which --connect-to keeps from being looked up.
	v.expect(t, v.run(t, "curl", "-qfsS", "-x", "socks5h://"+proxy, "--cacert", ca,
		"--connect-to", "::"+v.secure.Listener.Addr().String(), "https://example.com/file"))
}

func (v visitor) git(t *testing.T) {
	repo, clone := filepath.Join(v.dir, "repo"), t.TempDir()
	v.run(t, "git", "init", repo)
	if err := os.WriteFile(filepath.Join(repo, "file"), v.file, 0o600); err != nil {
		t.Fatal(err)
	}
	v.run(t, "git", "-C", repo, "add", "file")
	v.run(t, "git", "-C", repo, "-c", "user.name=Test", "-c", "user.email=test@example.com", "commit", "-m", "Add a file")
	v.run(t, "git", "-c", "http.proxy=socks5h://"+v.client.Addr.String(), "clone", v.plain.URL+"/repo", clone)
	v.expect(t, must(os.ReadFile(filepath.Join(clone, "file"))))
}

func (v visitor) chromium(t *testing.T) {
	// Chromium gives a handshake 30 s. If all of the client's first relays freeze, P5 makes it wait for 60.
	if !v.browse(t, time.After(20*time.Second)) {
		testkit.KnownFailure(t, "a new client whose first relays all freeze waits out its minute", "Chromium had to start again")
		testkit.Check(t, v.client.User().Download(v.ctx, 150_000)) // more than a minute's frozen carriers can bring
		v.browse(t, nil)
	}
}

// stranded reports whether the client has dialled at least three times, and reached only relays that the middlebox freezes.
func (v visitor) stranded() bool {
	ups := must(v.client.Events(report.CarrierUp))
	for _, relay := range v.bed.Box.Stats().Relays {
		if !relay.Freezes && slices.ContainsFunc(ups, func(up report.Event) bool { return up.Relay == relay.Addr.String() }) {
			return false
		}
	}
	return len(ups) > 0 && len(must(v.client.Events(report.Dial))) >= 3
}

// browse has a new browser load the page. It gives up, and reports false, only if the client is stranded at the review.
func (v visitor) browse(t *testing.T, review <-chan time.Time) bool {
	pin := sha256.Sum256(v.secure.Certificate().RawSubjectPublicKeyInfo)
	// Not t.TempDir: the browser's child processes write here until the network closes.
	home := must(os.MkdirTemp(filepath.Dir(v.client.StateDir), "chromium"))
	temp := must(os.MkdirTemp("", "chromium")) // short enough for a socket's path
	defer os.RemoveAll(temp)
	args := strings.Fields(`--headless --disable-gpu --no-first-run --disable-background-networking
		--disable-component-update --disable-sync --remote-debugging-port=0`)
	args = append(args, "--user-data-dir="+home,
		"--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(pin[:]),
		"--proxy-server=socks5://"+v.client.Addr.String(),
		// Its own calls home are kept from the proxy, and then fail without a packet.
		"--proxy-bypass-list=*.com;*.net;*.org", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	cmd := exec.Command("chromium", append(args, v.secure.URL)...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "TMPDIR=" + temp}
	browser := must(v.client.Host.Spawn("chromium", cmd))
	defer browser.Kill()
	for {
		select {
		case <-review:
			if v.stranded() {
				return false
			}
			continue
		case got := <-v.reports:
			if want := fmt.Sprintf("%x", sha256.Sum256(v.file)); got != want {
				t.Errorf("the page computed %s, want %s", got, want)
			}
		case <-browser.Done():
			t.Errorf("the browser ended:\n%s", browser.Tail())
		case <-v.ctx.Done():
			t.Errorf("the page never reported:\n%s", browser.Tail())
		}
		return true
	}
}
