package cover

import (
	"testing"

	"github.com/caddyserver/certmagic"
)

func TestOnlyLetsEncryptIsAskedForItsProfileForAddresses(t *testing.T) {
	for _, c := range []struct{ name, directory, want string }{
		{"192.0.2.1", certmagic.LetsEncryptProductionCA, "shortlived"},
		{"2001:db8::1", certmagic.LetsEncryptStagingCA, "shortlived"},
		{"www.example.org", certmagic.LetsEncryptProductionCA, ""},
		{"192.0.2.1", "https://acme.example/directory", ""},
	} {
		if got := profileFor(c.name, c.directory); got != c.want {
			t.Errorf("%s at %s has the profile %q", c.name, c.directory, got)
		}
	}
}
