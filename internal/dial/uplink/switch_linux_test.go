package uplink

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

var beyondTheModems = netip.MustParseAddr("203.0.113.1")

// behindTwoModems runs f on a machine whose switch has two gateways, the first with two routes. It takes further commands of ip.
func behindTwoModems(t *testing.T, f func(), more ...string) {
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(ns)
	defer func(was string) { routeTable = was }(routeTable)
	routeTable = "/proc/thread-self/net/route"
	testkit.Check(t, ns.IP(`link add cable up type veth peer name switch
link set switch up
address add 192.168.8.100/24 dev cable
route add default via 192.168.8.1 metric 10
route add default via 192.168.8.1 metric 15
route add default via 192.168.8.2 metric 20
%s`, strings.Join(more, "\n")))
	testkit.Check(t, ns.Do(func() error { f(); return nil }))
}

func TestTwoModemsOnOneSwitchAreTwoUplinks(t *testing.T) {
	behindTwoModems(t, func() {
		finder := new(Finder)
		routes, _ := finder.Routes([]netip.Addr{beyondTheModems})
		if n := len(routes[beyondTheModems]); n != 2 {
			t.Errorf("there are %d ways to the relay", n)
			return
		}
		// A packet makes the kernel ask for the gateway that it is to take. The second way is taken twice, with its rule in place.
		for _, c := range []struct {
			way   int
			asked []string
		}{{1, []string{"192.168.8.2"}}, {1, []string{"192.168.8.2"}}, {0, []string{"192.168.8.1", "192.168.8.2"}}} {
			dialer := net.Dialer{Control: finder.ControlFor(routes[beyondTheModems][c.way])}
			conn := testkit.Must(dialer.Dial("udp", netip.AddrPortFrom(beyondTheModems, discardPort).String()))
			testkit.Must(conn.Write([]byte{0}))
			conn.Close()
			if asked := askedFor(); !slices.Equal(asked, c.asked) {
				t.Errorf("after a packet by way %d, the kernel has asked for %v", c.way, asked)
			}
		}
	})
}

func TestModemsWhoseAddressesEndAlikeKeepTheirOwnSockets(t *testing.T) {
	behindTwoModems(t, func() {
		finder := new(Finder)
		routes, _ := finder.Routes([]netip.Addr{beyondTheModems})
		var conns []net.Conn
		for _, route := range routes[beyondTheModems][1:] {
			dialer := net.Dialer{Control: finder.ControlFor(route)}
			conn := testkit.Must(dialer.Dial("udp", netip.AddrPortFrom(beyondTheModems, discardPort).String()))
			defer conn.Close()
			conns = append(conns, conn)
		}
		for _, conn := range conns {
			testkit.Must(conn.Write([]byte{0}))
		}
		if asked := askedFor(); !slices.Equal(asked, []string{"192.168.8.2", "192.168.9.2"}) {
			t.Errorf("after a packet by each later modem, the kernel has asked for %v", asked)
		}
	}, "address add 192.168.9.100/24 dev cable", "route add default via 192.168.9.2 metric 30")
}

// askedFor returns the gateways that packets were to take.
func askedFor() (asked []string) {
	for _, n := range testkit.Must(netlink.NeighList(0, netlink.FAMILY_V4)) {
		asked = append(asked, n.IP.String())
	}
	slices.Sort(asked)
	return asked
}

func TestTwoModemsOnOneSwitchAreTwoUplinksForMarkedSockets(t *testing.T) {
	testkit.KnownIssue(t, `^there are 1 ways to the relay$`, "only a mark sends a socket to a second gateway, and those of --tun have one already")
	behindTwoModems(t, func() {
		finder := Finder{Control: func(string, string, syscall.RawConn) error { return nil }}
		if routes, _ := finder.Routes([]netip.Addr{beyondTheModems}); len(routes[beyondTheModems]) != 2 {
			t.Errorf("there are %d ways to the relay", len(routes[beyondTheModems]))
		}
	})
}
