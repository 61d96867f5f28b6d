package cover

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/caddyserver/certmagic"

	"larchway.example/larchway/internal/base/testkit"
)

func TestARenewalThatCannotWriteItsFolderIsLogged(t *testing.T) {
	var log strings.Builder
	config := Config{Name: "www.example.org", StateDir: t.TempDir(), ACMEDirectory: "https://ca.invalid/", Log: slog.New(slog.NewTextHandler(&log, nil))}
	testkit.Check(t, os.WriteFile(filepath.Join(config.StateDir, "acme"), nil, 0o600))
	a := testkit.Must(openACME(config)).(*acmeCertificates)
	defer a.Close()
	a.magic.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(a.magic, a.issuer)}
	if err := a.magic.RenewCertSync(t.Context(), config.Name, true); err == nil || !strings.Contains(log.String(), "cannot get a certificate") {
		t.Errorf("the renewal gave %v, and the log has %q", err, &log)
	}
}
