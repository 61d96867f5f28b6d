package hop

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"larchway.example/larchway/internal/base/testkit"
)

func TestEachDialChecksTheRoutes(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread and its namespace end with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs a network namespace: %v", err)
	}
	testkit.Check(t, netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "dish"}, PeerName: "home"}))
	addDefault := func(name, addr string, metric int) *netlink.Route {
		link := testkit.Must(netlink.LinkByName(name))
		route := &netlink.Route{LinkIndex: link.Attrs().Index, Dst: testkit.Must(netlink.ParseIPNet("0.0.0.0/0")), Priority: metric}
		testkit.Check(t, errors.Join(netlink.LinkSetUp(link), netlink.AddrAdd(link, testkit.Must(netlink.ParseAddr(addr))), netlink.RouteAdd(route)))
		return route
	}
	dialer := net.Dialer{Control: leaveBy("dish")}
	dial := func() error {
		conn, err := dialer.Dial("udp4", "198.18.0.1:443") // which sends nothing
		if err == nil {
			conn.Close()
		}
		return err
	}
	addDefault("dish", "192.0.2.2/24", 100)
	testkit.Check(t, dial())
	later := addDefault("home", "198.51.100.2/24", 50)
	if err := dial(); !errors.Is(err, errRepliesStray) {
		t.Errorf("with a better route by the other line, a dial gave: %v", err)
	}
	testkit.Check(t, netlink.RouteDel(later))
	testkit.Check(t, dial())

	address := testkit.Must(netlink.ParseAddr("2001:db8:1::2/64"))
	if err := netlink.AddrAdd(testkit.Must(netlink.LinkByName("dish")), address); err != nil {
		t.Skipf("needs IPv6: %v", err)
	}
	testkit.Check(t, netlink.RouteAdd(&netlink.Route{LinkIndex: later.LinkIndex, Dst: testkit.Must(netlink.ParseIPNet("::/0"))}))
	if err := dial(); err != nil {
		t.Errorf("with only IPv6 routed by the other line, a dial over IPv4 gave: %v", err)
	}
	for _, to := range []string{"[2001:db8:2::1]:443", "[::]:0", ":0"} { // the last two may serve both families
		if err := dialer.Control("udp6", to, nil); !errors.Is(err, errRepliesStray) {
			t.Errorf("a socket for %s gave: %v", to, err)
		}
	}
}
