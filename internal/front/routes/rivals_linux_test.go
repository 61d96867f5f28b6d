package routes

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/names"
)

// resolvedWith fakes a systemd-resolved that runs as this user, and has these global servers and domains.
func resolvedWith(t *testing.T, servers, domains string) {
	dir, _ := fakeResolved(t)
	script := fmt.Sprintf("#!/bin/sh\ncase $* in\ndns) echo 'Global: %s';;\ndomain) echo 'Global: %s';;\nesac", servers, domains)
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "resolvectl"), []byte(script), 0o700))
	testkit.Check(t, os.WriteFile(resolvedUplinks, []byte("nameserver 192.168.7.1\n"), 0o600))
}

func TestAResolverThatClaimsAllNamesDoesNotAnswerPastTheDevice(t *testing.T) {
	if !isolate(t) {
		return
	}
	serve(t)
	c := dialFrom(t, nil, "tcp", fmt.Sprint("192.0.2.1:", ft.Serve(t, ft.Echo))) // by now the device is served
	c.Close()
	relay := testkit.Must(listenForLookUps())
	defer relay.close()
	go relay.serve()
	claimed := rivals{claimedScopes(map[string][]string{"": {"127.0.0.1:5353", "192.0.2.9#dns.test"}}, map[string][]string{"": {"~."}})[""], uint32(os.Getuid())}
	addOtherFirewall(t, claimed.chains(relay.port)...)
	for _, network := range []string{"udp", "tcp"} {
		resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return plain.DialContext(ctx, network, "127.0.0.1:5353")
		}}
		if addrs, err := resolver.LookupNetIP(t.Context(), "ip4", "site.test."); err != nil || !names.IsStandIn(addrs[0].Unmap()) {
			t.Errorf("over %s: %v, %v", network, addrs, err)
		}
	}
	if _, err := net.DialTimeout("tcp", "192.0.2.9:853", ft.Timeout); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Error("over TLS:", err)
	}
	expect(t, "from the client", false, exempt, deviceResolver.String())
}

func TestAResolverOnTheMachineOrAtAnotherPortIsKnown(t *testing.T) {
	for _, c := range []struct{ servers, domains, asked, rivals string }{
		{"127.0.0.1:5353", "~.", "[127.0.0.1:5353]", "[127.0.0.1:5353]"},
		{"192.0.2.9:5353", "", "[192.168.7.1:53 192.0.2.9:5353]", "[]"},
	} {
		resolvedWith(t, c.servers, c.domains)
		asked, found := ReadScopes().For("bank.test"), new(resolvedSteering).currentRivals()
		if fmt.Sprint(asked) != c.asked || fmt.Sprint(found.servers) != c.rivals {
			t.Errorf("%+v: a direct name is asked of %v, and the rivals are %v", c, asked, found.servers)
		}
	}
}

func TestNoNameIsAskedOfTheUplinksHostsByLLMNR(t *testing.T) {
	if !isolate(t) {
		return
	}
	testkit.Check(t, Block())
	expect(t, "by LLMNR", false, bound, "224.0.0.252:5355")
	expect(t, "for television", true, bound, "239.1.1.1:5000")
}
