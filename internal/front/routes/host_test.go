package routes

import (
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestANameWithFewDotsIsSearchedFirst(t *testing.T) {
	defer func(was string) { resolvConf = was }(resolvConf)
	resolvConf = filepath.Join(t.TempDir(), "resolv.conf")
	for text, want := range map[string]bool{"": false, "options edns0 ndots:1": false, "options ndots:5 rotate": true} {
		testkit.Check(t, os.WriteFile(resolvConf, []byte(text), 0o600))
		if got := (Host{}).SearchesFirst("mail.test"); got != want {
			t.Errorf("%q: %v", text, got)
		}
	}
}
