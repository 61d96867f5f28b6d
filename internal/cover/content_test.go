package cover

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/cover/identity"
)

func get(h http.Handler, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestARebuiltFolderIsServed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "public")
	testkit.Check(t, os.Mkdir(dir, 0o700))
	site := testkit.Must(Open(Config{Seed: identity.Seed{1}, Dir: dir}))
	defer site.Close()
	testkit.Check(t, os.Remove(dir))
	if w := get(site.content, "/"); w.Code != http.StatusNotFound {
		t.Errorf("with no folder: %d", w.Code)
	}
	testkit.Check(t, os.Mkdir(dir, 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "index.html"), []byte("second"), 0o600))
	if w := get(site.content, "/"); w.Body.String() != "second" {
		t.Errorf("got %d %q", w.Code, w.Body)
	}
}

func TestAProxyKeepsToItsFolder(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := r.URL.Query().Get("to"); to != "" {
			w.Header().Set("Location", to)
			w.WriteHeader(http.StatusFound)
			fmt.Fprint(w, "on to ")
			return
		}
		fmt.Fprint(w, r.URL.Path)
	}))
	defer other.Close()
	for path, want := range map[string]string{
		"/":                  "/blog/",
		"/blog/style.css":    "/blog/style.css",
		"/blogroll":          "/blog/blogroll",
		"/../plan":           "404 page not found",
		"/blog/%2e%2e/plan":  "404 page not found",
		"/..;/plan":          "404 page not found",
		"/x%5c..%5c..%5cy":   "404 page not found",
		"/?to=/blogroll/":    "on to /blogroll/",
		"/?to=/blog/blog/me": "on to /blog/blog/me",
	} {
		w := visit(t, Config{Seed: identity.Seed{1}, Proxy: other.URL + "/blog"}, path)
		if got := strings.TrimSpace(w.Body.String() + w.Header().Get("Location")); got != want {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}

func TestAProxyFollowsItsSiteToHTTPS(t *testing.T) {
	secure := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "home") }))
	defer secure.Close()
	plain := httptest.NewServer(http.RedirectHandler(secure.URL+"/", http.StatusMovedPermanently))
	defer plain.Close()
	p := testkit.Must(newProxy(plain.URL)).(*proxy)
	defer p.Close()
	p.transport.TLSClientConfig = secure.Client().Transport.(*http.Transport).TLSClientConfig
	if w := get(p, "/"); w.Body.String() != "home" {
		t.Errorf("got %d, %v", w.Code, w.Header())
	}
	w, overHTTP3 := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", strings.NewReader(""))
	overHTTP3.ContentLength = -1
	if p.ServeHTTP(w, overHTTP3); w.Body.String() != "home" {
		t.Errorf("with a body of unknown length, got %d, %v", w.Code, w.Header())
	}
}
