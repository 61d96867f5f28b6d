package uplink

import (
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/dial"
)

// The examples of RFC 6052, section 2.4.
func TestNAT64Addresses(t *testing.T) {
	for prefix, want := range map[string]string{
		"2001:db8::/32":         "2001:db8:c000:221::",
		"2001:db8:100::/40":     "2001:db8:1c0:2:21::",
		"2001:db8:122::/48":     "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::/96": "2001:db8:122:344::192.0.2.33",
	} {
		p := netip.MustParsePrefix(prefix)
		if got := synthesize(p, netip.MustParseAddr("192.0.2.33")); got != netip.MustParseAddr(want) {
			t.Errorf("in %v: %v", p, got)
		}
		if got, ok := prefixOf(synthesize(p, probeAddrs[1])); !ok || got != p {
			t.Errorf("%v was read as %v", p, got)
		}
	}
	if p, ok := prefixOf(netip.MustParseAddr("2001:db8::1")); ok {
		t.Errorf("an ordinary address gave %v", p)
	}
}

func TestRoutes(t *testing.T) {
	loopback, v6 := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("::1")
	routes, guessed := new(Finder).Routes([]netip.Addr{loopback})
	if ways := routes[loopback]; guessed || len(ways) != 1 || ways[0] != (dial.Route{Source: loopback}) {
		t.Errorf("to the machine itself: %v", ways)
	}
	routes, _ = (&Finder{LocalAddr: loopback}).Routes([]netip.Addr{loopback, v6})
	if ways, known := routes[v6]; !known || ways != nil || len(routes[loopback]) != 1 {
		t.Errorf("from an IPv4 address: %v", routes)
	}
}

func TestALocalAddressThatTheMachineLacksHasNoRoute(t *testing.T) {
	relay := netip.MustParseAddr("127.0.0.1")
	routes, _ := (&Finder{LocalAddr: netip.MustParseAddr("192.0.2.77")}).Routes([]netip.Addr{relay})
	if ways, known := routes[relay]; !known || ways != nil {
		t.Errorf("the routes are %v", routes)
	}
}

func TestAVPNIsNotBypassed(t *testing.T) {
	wifi, cell := dial.Route{Source: netip.MustParseAddr("192.0.2.2"), Device: "wlan0"}, dial.Route{Source: netip.MustParseAddr("192.0.2.66"), Device: "wwan0"}
	relay := netip.MustParseAddr("198.51.100.1")
	if got := besides([]dial.Route{wifi, cell}, wifi.Source, relay); len(got) != 1 || got[0] != cell {
		t.Errorf("beside the default route: %v", got)
	}
	if got := besides([]dial.Route{wifi, cell}, netip.MustParseAddr("10.8.0.2"), relay); got != nil {
		t.Errorf("beside a tunnel: %v", got)
	}
}

func TestNamesMayHaveSpacesBetweenThem(t *testing.T) {
	for _, typed := range []Names{{"br-lan", " wg*"}, {"br-lan wg*"}, {"br-lan", "wg*\r", ""}} {
		if names := typed.Split(); len(names) != 2 || names.Check() != nil || !names.Has("br-lan") || !names.Has("wg0") {
			t.Errorf("%q gives %q", typed, names)
		}
	}
}
