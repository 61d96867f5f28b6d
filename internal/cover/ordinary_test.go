package cover

import (
	"bytes"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/cover/identity"
)

// A chain of over 2,000 bytes would take a fourth datagram, and a lean carrier pays for the leaf.
func TestTheMadeUpChainIsSoundAndOfOrdinaryLength(t *testing.T) {
	for i := range 200 {
		seed, now := identity.Seed{2, byte(i)}, time.Date(2030, time.Month(i), 1, 0, 0, 0, 0, time.UTC)
		der := slices.Concat(testkit.Must(madeUpChain(seed, seed.Name(), now)).Certificate...)
		chain := testkit.Must(x509.ParseCertificates(der))
		if len(der) < 1300 || len(der) > 2000 || len(chain[0].Raw) > 750 {
			t.Errorf("a chain of %d bytes has a leaf of %d", len(der), len(chain[0].Raw))
		}
		if last := chain[len(chain)-1]; bytes.Equal(last.RawIssuer, last.RawSubject) {
			t.Error("the chain ends in a root that signs itself")
		}
		options := x509.VerifyOptions{DNSName: seed.Name(), CurrentTime: now, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
		options.Intermediates.AddCert(chain[1])
		options.Roots.AddCert(chain[2])
		if _, err := chain[0].Verify(options); err != nil {
			t.Error(err)
		}
	}
}

func TestSitesAnswerAsAFileServerDoes(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "index.html"), []byte("text"), 0o600))
	site := testkit.Must(openContent(Config{Seed: identity.Seed{1}, Dir: dir}))
	for request, want := range map[[2]string]int{{"GET", "/"}: 200, {"GET", "/missing"}: 404, {"POST", "/"}: 405, {"POST", "/missing"}: 404} {
		w := httptest.NewRecorder()
		site.ServeHTTP(w, httptest.NewRequest(request[0], request[1], nil))
		modified, err := http.ParseTime(w.Header().Get("Last-Modified"))
		if found := want == http.StatusOK; w.Code != want || found != (w.Body.Len() > 0) || found != (err == nil) || time.Until(modified) > time.Minute {
			t.Errorf("%v: %d %v %q", request, w.Code, w.Header(), w.Body)
		}
	}
}

func TestTheDefaultSiteHasNothingToSearchFor(t *testing.T) {
	if w := visit(t, Config{Seed: identity.Seed{1}}, "/any"); w.Code != http.StatusOK || w.Body.Len() > 0 || len(w.Header()) > 0 {
		t.Errorf("%d %v %q", w.Code, w.Header(), w.Body)
	}
}
