package uplink

import (
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

func TestTwoModemsOnOneSwitchAreTwoUplinks(t *testing.T) {
	testkit.KnownIssue(t, `^there are 1 ways to the relay$`, "a socket can be bound to an interface, but not to one of its gateways")
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(ns)
	defer func(was string) { routeTable = was }(routeTable)
	routeTable = "/proc/thread-self/net/route"
	testkit.Check(t, ns.IP(`link add cable up type bridge
address add 192.168.8.100/24 dev cable
route add default via 192.168.8.1 metric 10
route add default via 192.168.8.2 metric 20`))
	relay := netip.MustParseAddr("203.0.113.1")
	testkit.Check(t, ns.Do(func() error {
		if routes, _ := new(Finder).Routes([]netip.Addr{relay}); len(routes[relay]) != 2 {
			t.Errorf("there are %d ways to the relay", len(routes[relay]))
		}
		return nil
	}))
}
