package uplink

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

const routedHost = "203.0.113.53"

// addPPP makes a TUN device that has the link type of PPP.
func addPPP(t *testing.T, name string) error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	t.Cleanup(func() { unix.Close(fd) })
	request := testkit.Must(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TUN)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	return unix.IoctlSetInt(fd, unix.TUNSETLINK, unix.ARPHRD_PPP)
}

// besideMobile returns a machine that prefers ppp0, and has a route to routedHost by its second uplink.
func besideMobile(t *testing.T) *netns.Namespace {
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { netns.Close(ns) })
	if err := ns.Do(func() error { return addPPP(t, "ppp0") }); err != nil {
		t.Skip(err)
	}
	was := routeTable
	t.Cleanup(func() { routeTable = was })
	routeTable = "/proc/thread-self/net/route"
	testkit.Check(t, ns.IP(`link set ppp0 up
		address add 192.0.2.2/24 dev ppp0
		route add default dev ppp0 metric 100
		link add mobile up type bridge
		address add 198.51.100.2/24 dev mobile
		route add default via 198.51.100.1 metric 700
		route add %s via 198.51.100.1`, routedHost))
	return ns
}

func TestAPPPLinkIsALineUnlessItIsNamedAsAVPN(t *testing.T) {
	ns := besideMobile(t)
	relay := netip.MustParseAddr("203.0.113.1")
	for _, c := range []struct {
		vpns  []string
		ways  int
		doubt string
	}{{nil, 2, "ppp0"}, {[]string{"ppp0"}, 1, ""}, {[]string{"ppp*"}, 1, ""}} {
		testkit.Check(t, ns.Do(func() error {
			f := Finder{VPNs: c.vpns}
			routes, _ := f.Routes([]netip.Addr{relay})
			if doubt := f.PPPLine(); len(routes[relay]) != c.ways || doubt != c.doubt {
				t.Errorf("with the VPNs %v, the ways are %v, and the line is %q", c.vpns, routes[relay], doubt)
			}
			return nil
		}))
	}
}

func TestNoDialGoesRoundAPPPLinkThatHasAServerBehindAnotherUplink(t *testing.T) {
	dialUDP := func(to string) func() (io.Closer, error) {
		return func() (io.Closer, error) { return net.Dial("udp4", to) }
	}
	for name, c := range map[string]struct {
		open func() (io.Closer, error)
		ways int
	}{
		"L2TP in the kernel": {dialUDP(routedHost + ":1701"), 1},
		"L2TP in a program":  {func() (io.Closer, error) { return net.ListenPacket("udp4", ":1701") }, 1},
		"SSTP or PPTP":       {func() (io.Closer, error) { return connectToRoutedHost(t) }, 1},
		"a look-up":          {dialUDP(routedHost + ":53"), 2},
		"another host":       {dialUDP("203.0.113.54:1701"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			ns := besideMobile(t)
			testkit.Check(t, ns.IP("link set lo up\naddress add %s dev lo", routedHost))
			testkit.Check(t, ns.Do(func() error {
				socket, err := c.open()
				if err != nil {
					return err
				}
				defer socket.Close()
				relay := netip.MustParseAddr("203.0.113.1")
				if routes, _ := new(Finder).Routes([]netip.Addr{relay}); len(routes[relay]) != c.ways {
					t.Errorf("the ways are %v", routes[relay])
				}
				return nil
			}))
		})
	}
}

func connectToRoutedHost(t *testing.T) (net.Conn, error) {
	server, err := net.Listen("tcp4", routedHost+":443")
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { server.Close() })
	return net.Dial("tcp4", server.Addr().String())
}
