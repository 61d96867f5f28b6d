package cover

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/identity"
)

func visit(t *testing.T, config Config, path string) *httptest.ResponseRecorder {
	t.Helper()
	site, err := Open(config)
	testkit.Check(t, err)
	defer site.Close()
	w := httptest.NewRecorder()
	site.content.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func leaf(t *testing.T, seed identity.Seed, now time.Time) *x509.Certificate {
	t.Helper()
	cert, err := madeUpChain(seed, seed.Name(), now)
	testkit.Check(t, err)
	parsed, err := x509.ParseCertificate(cert.Certificate[0])
	testkit.Check(t, err)
	return parsed
}

func TestDefaultsDifferBetweenRelays(t *testing.T) {
	testkit.Slow(t)
	now, seen := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), map[string]bool{}
	for i := range 200 {
		seed := identity.Seed{1, byte(i)}
		cert := leaf(t, seed, now)
		for what, value := range map[string]any{
			"name": seed.Name(), "subject": cert.Subject, "issuer": cert.Issuer, "serial": cert.SerialNumber,
			"start": cert.NotBefore, "end": cert.NotAfter, "key": cert.RawSubjectPublicKeyInfo,
		} {
			key := fmt.Sprint(what, " ", value)
			if seen[key] {
				t.Errorf("two relays have the %s", key)
			}
			seen[key] = true
		}
	}
}

func TestDefaultCertificateIsStableValidAndPinned(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for i := range 200 {
		seed, at := identity.Seed{1, byte(i % 10)}, now.AddDate(0, i, 0)
		cert := leaf(t, seed, at)
		if at.Before(cert.NotBefore) || at.After(cert.NotAfter) {
			t.Errorf("at %v, valid from %v to %v", at, cert.NotBefore, cert.NotAfter)
		}
		if carrier.PinOf(cert.RawSubjectPublicKeyInfo) != seed.Pin() {
			t.Error("the key is not the pinned one")
		}
		if !bytes.Equal(cert.Raw, leaf(t, seed, at.Add(time.Minute)).Raw) {
			t.Error("a restart changed the certificate")
		}
	}
}

func TestFolderShowsOnlyPublicFiles(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "site")
	for _, name := range []string{"secret", "site/index.html", "site/.git/config", "site/img/a.txt", "site/.well-known/x"} {
		path := filepath.Join(parent, name)
		testkit.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testkit.Check(t, os.WriteFile(path, []byte(name), 0o600))
	}
	testkit.Check(t, os.Symlink("../secret", filepath.Join(dir, "link")))
	for path, want := range map[string]int{
		"/": 200, "/img/a.txt": 200, "/.well-known/x": 200,
		"/img/": 404, "/.git/config": 404, "/link": 404, "/../secret": 404, "/missing": 404,
	} {
		if w := visit(t, Config{Seed: identity.Seed{1}, Dir: dir}, path); w.Code != want {
			t.Errorf("%s: got %d %q, want %d", path, w.Code, w.Body, want)
		}
	}
}

func TestProxyHidesTheVisitorAndTheOtherSite(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Alt-Svc", `h3=":1"`)
		w.Header().Set("Location", "http://"+r.Host+"/blog/new?a=1")
		w.WriteHeader(http.StatusFound)
		fmt.Fprint(w, r.URL.Path, r.Header["X-Forwarded-For"])
	}))
	defer other.Close()
	w := visit(t, Config{Seed: identity.Seed{1}, Proxy: other.URL + "/blog"}, "/old")
	if w.Body.String() != "/blog/old[]" || w.Header().Get("Location") != "/new?a=1" || w.Header().Get("Alt-Svc") != "" {
		t.Errorf("got %v %q", w.Header(), w.Body)
	}
}

func TestOpenNamesWhatIsWrong(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	for want, config := range map[string]Config{
		"not both":     {Dir: ".", Proxy: "http://site.example"},
		"not an http":  {Proxy: "site.example"},
		"go together":  {CertFile: missing},
		missing:        {CertFile: missing, KeyFile: missing},
		"real name":    {ACME: true},
		"state folder": {ACME: true, Name: "site.example"},
		"ACME roots":   {ACME: true, Name: "site.example", StateDir: missing, ACMERoots: missing},
		"the proxy's":  {BehindProxy: true, ACME: true},
	} {
		config.Seed = identity.Seed{1}
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestReloaderKeepsTheLastGoodCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var version byte
		var failure error
		source, err := newReloader(slog.New(slog.DiscardHandler), func() (tls.Certificate, error) {
			version++
			return tls.Certificate{Certificate: [][]byte{{version}}}, failure
		})
		testkit.Check(t, err)
		for _, step := range []struct {
			wait    time.Duration
			failure error
			want    byte
		}{{0, nil, 1}, {reloadPeriod, nil, 2}, {reloadPeriod, errors.New("half written"), 2}, {reloadPeriod, nil, 4}} {
			time.Sleep(step.wait)
			failure = step.failure
			if cert, _ := source.get(nil); cert.Certificate[0][0] != step.want {
				t.Errorf("got version %d, want %d", cert.Certificate[0][0], step.want)
			}
		}
	})
}
