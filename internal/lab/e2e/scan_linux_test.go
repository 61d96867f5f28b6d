package e2e

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestAHiddenRelayAnswersOnlyToNamesThatClientsUse(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	ctx := t.Context()
	bed, client := bedtest.Start(t, "clean", testbed.Config{RelayFlags: []string{"--hide-from-scans"}, NetworkConfig: testbed.NetworkConfig{Relays: 1}})
	relay := bed.Relays[0]
	answersTo := func(name string) bool {
		conn, err := relay.Host.Dial(ctx, "tcp", relay.Addr.String())
		if err != nil {
			return false
		}
		defer conn.Close()
		return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, ServerName: name}).HandshakeContext(ctx) == nil
	}
	redirects := func() bool {
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+relay.Addr.Addr().String(), nil))
		response, err := (&http.Transport{DialContext: relay.Host.Dial}).RoundTrip(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusPermanentRedirect
	}
	isHidden := func(when string) {
		t.Helper()
		if answersTo("") || answersTo("other.example.org") || !redirects() {
			t.Errorf("%s, a scan tells the relay from an ordinary server", when)
		}
	}
	testkit.Check(t, client.User().Fetch(ctx))
	isHidden("at first")

	list := filepath.Join(t.TempDir(), "names.txt")
	testkit.Check(t, os.WriteFile(list, []byte("listed.example.org\n"), 0o600))
	must(bed.Operate(ctx, "fleet", "names", bed.Net, "--file", list))
	testkit.Eventually(t, "the relay answers to a listed name", func() bool { return answersTo("listed.example.org") })

	must(bed.Operate(ctx, "fleet", "names", bed.Net, "--clear"))
	testkit.Check(t, relay.Upgrade(ctx, relay.Binary))
	if !answersTo("listed.example.org") {
		t.Error("an upgrade forgot a name that clients may still use")
	}
	isHidden("after an upgrade")
	testkit.Check(t, client.User().Fetch(ctx))
}
