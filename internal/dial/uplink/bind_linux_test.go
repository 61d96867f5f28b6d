package uplink

import (
	"net"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

func TestWhichUplinksAreUsedAndBound(t *testing.T) {
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(ns)
	if err := ns.IP("tuntap add vpn mode tun\nlink add wifi type bridge\nlink add cable type veth peer name socket"); err != nil {
		t.Skip(err)
	}
	defer func(was string) { routeTable = was }(routeTable)
	routeTable = "/proc/thread-self/net/route"
	// A bridge that has never had a port counts as running at once.
	add := func(device, prefix, metric string) string {
		return "address add " + prefix + " dev " + device + "\nlink set " + device + " up\nroute add default dev " + device + " metric " + metric
	}
	var f Finder
	relay := netip.MustParseAddr("203.0.113.1")
	for _, step := range []struct {
		name, commands string
		ways           int
		bound          string
	}{
		{"one uplink", add("wifi", "192.0.2.2/24", "600"), 1, ""},
		{"a VPN behind it", add("vpn", "10.8.0.2/24", "800"), 1, ""},
		{"an unplugged cable", add("cable", "10.9.0.2/24", "900"), 1, ""},
		{"a second uplink", "link add mobile type bridge\n" + add("mobile", "198.51.100.2/24", "700"), 2, "wifi"},
		{"the first has gone", "link del wifi", 1, "mobile"},
		{"two on one subnet", "link add dock type bridge\n" + add("dock", "198.51.100.3/24", "100"), 2, ""},
	} {
		testkit.Check(t, ns.IP("%s", step.commands))
		testkit.Check(t, ns.Do(func() error {
			routes, _ := f.Routes([]netip.Addr{relay})
			if ways := routes[relay]; len(ways) != step.ways {
				t.Errorf("%s: the ways are %v", step.name, ways)
			} else if got := f.bind(ways[0]).Device; got != step.bound {
				t.Errorf("%s: a socket is bound to %q", step.name, got)
			}
			return nil
		}))
	}
}

func TestAPortOutlivesASocketWhoseUplinkHasGone(t *testing.T) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Check(t, err)
	socket, err := conn.SyscallConn()
	testkit.Check(t, err)
	f := Finder{Several: true}
	f.HoldPort(socket, netip.MustParseAddr("203.0.113.77"))
	conn.Close()
	if again, err := net.ListenPacket("udp4", conn.LocalAddr().String()); err == nil {
		again.Close()
		t.Error("the port is closed, so the kernel would answer a relay from it")
	}
}

func TestAnUplinksOtherAddressHidesNoSecondUplink(t *testing.T) {
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(ns)
	defer func(was string) { routeTable = was }(routeTable)
	routeTable = "/proc/thread-self/net/route"
	testkit.Check(t, ns.IP(`link add cable up type bridge
link add mobile up type bridge
address add 192.168.100.2/24 dev cable
address add 192.0.2.2/24 dev cable
address add 198.51.100.2/24 dev mobile
route add default via 192.0.2.1 metric 100
route add default via 198.51.100.1 metric 700`))
	relay := netip.MustParseAddr("203.0.113.1")
	testkit.Check(t, ns.Do(func() error {
		if routes, _ := new(Finder).Routes([]netip.Addr{relay}); len(routes[relay]) != 2 {
			t.Errorf("the ways are %v", routes[relay])
		}
		return nil
	}))
}

// Nobody is told of such uplinks, so nobody would close a bound socket when the VPN is back.
func TestUplinksUnderAVPNBindNoLaterSocket(t *testing.T) {
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(ns)
	defer func(was string) { routeTable = was }(routeTable)
	routeTable = "/proc/thread-self/net/route"
	testkit.Check(t, ns.IP(`link add cable up type bridge
link add wifi up type bridge
link add vpn up type bridge
address add 192.0.2.2/24 dev cable
address add 198.51.100.2/24 dev wifi
address add 10.8.0.2/24 dev vpn
route add default via 192.0.2.1 metric 100
route add default via 198.51.100.1 metric 600
route add 128.0.0.0/1 dev vpn`))
	var f Finder
	relay := netip.MustParseAddr("203.0.113.1")
	for _, change := range []string{"link set vpn up", "link del cable\nlink del vpn"} {
		testkit.Check(t, ns.IP("%s", change))
		testkit.Check(t, ns.Do(func() error {
			if routes, _ := f.Routes([]netip.Addr{relay}); len(routes[relay]) != 1 || f.bind(routes[relay][0]).Device != "" {
				t.Errorf("after %q, the ways are %v, or a socket is bound", change, routes[relay])
			}
			return nil
		}))
	}
}
