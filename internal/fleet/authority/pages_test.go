package authority

import (
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func mirrorAt(ip string) fleet.Mirror {
	return fleet.Mirror{URL: "https://" + ip + "/", Addr: netip.MustParseAddrPort(ip + ":443")}
}

func TestALinkNamesItsAddressFirstUnlessThatFallsWithItsRelay(t *testing.T) {
	a := testkit.Must(Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	testkit.Must(a.AddNode(NodeSpec{Role: fleet.RoleExit, Name: "e", Addr: netip.MustParseAddrPort("192.0.2.1:7000")}, ""))
	testkit.Must(a.AddNode(NodeSpec{Role: fleet.RoleRelay, Name: "r", Addr: netip.MustParseAddrPort("192.0.2.2:443")}, ""))
	testkit.Must(a.AddUser("ada", fleet.Account{}))
	expect := func(host, want string) {
		t.Helper()
		testkit.Check(t, a.SetPages(Pages{Host: mirrorAt(host)}))
		var got []string
		for _, m := range testkit.Must(fleet.ParseInvite(testkit.Must(a.Invite("ada")).String())).Mirrors {
			got = append(got, strings.TrimPrefix(m.Addr.Addr().String(), "192.0.2."))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("with pages at %s, the link names %v", host, got)
		}
	}
	expect("192.0.2.2", "2")
	testkit.Check(t, a.SetMirrors([]fleet.Mirror{mirrorAt("192.0.2.7"), mirrorAt("192.0.2.8"), mirrorAt("192.0.2.9")}))
	expect("192.0.2.2", "7 8 9")
	expect("192.0.2.3", "3 8 9")
}

func TestAPageLinksOnlyToTheWebAndToMail(t *testing.T) {
	for _, bad := range []string{"javascript:alert(1)", "data:text/html,x", "example.org", "https://", "https://example.org/a b", "mailto:"} {
		for _, p := range []Pages{{Support: bad}, {Renew: bad}, {Downloads: []Download{{"App", bad}}}} {
			if p.Validate() == nil {
				t.Errorf("%+v is taken", p)
			}
		}
	}
}
