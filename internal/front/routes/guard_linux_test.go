package routes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	vnetlink "github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/sys/nft"
)

func flushRuleset() error {
	var c nftables.Conn
	c.FlushRuleset()
	return c.Flush()
}

func TestWhatOtherProgramsRemoveIsPutBack(t *testing.T) {
	if !isolate(t) {
		return
	}
	before := snapshot(t)
	_, crash := capture(t)
	state := func() string {
		filter, _ := sourceFilter()
		return fmt.Sprint(ip(t, "-4 rule"), ip(t, "-6 rule"), ip(t, "route show table all dev "+Device+" type unicast root 0/0 scope link"),
			ip(t, "-6 route show table 19543"), ip(t, "-4 route show table 19543"), filter, notedFilter(), holds(new(nftables.Conn), firewall, fixedChains()))
	}
	want := state()
	for name, damage := range map[string]func() error{
		"the firewall": flushRuleset,
		"its rules":    func() error { var c nftables.Conn; c.FlushTable(firewall); return c.Flush() },
		"the routes":   func() error { ip(t, "route flush table 19543"); return nil },
		"a rule":       func() error { ip(t, "rule del pref 19502"); ip(t, "-6 rule del pref 19500"); return nil },
		"the device":   func() error { ip(t, "link set "+Device+" down"); return nil },
		"the filter":   func() error { return os.WriteFile(filterPath, []byte("0"), 0) },
	} {
		testkit.Check(t, damage())
		expect(t, "just after a change to "+name, false, bound, private...)
		testkit.Eventually(t, name+" is back", func() bool { return state() == want })
	}

	time.Sleep(10 * checkPause)
	changes := testkit.Must(netlink.Dial(unix.NETLINK_NETFILTER, &netlink.Config{Groups: 1 << (unix.NFNLGRP_NFTABLES - 1)}))
	defer changes.Close()
	ip(t, "route add 192.168.99.0/24 dev lan")
	testkit.Check(t, changes.SetDeadline(time.Now().Add(10*checkPause)))
	if _, err := changes.Receive(); err == nil {
		t.Error("the firewall is replaced though it is whole")
	}
	ip(t, "route del 192.168.99.0/24 dev lan")
	crash()
	requireRestored(t, before)
}

// addBridges removes them one by one. Left to the end of their namespace, they would all go under
// one hold of the lock that the interfaces of every namespace share, some 40 ms for each.
func addBridges(t *testing.T, n int) {
	for i := range n {
		bridge := &vnetlink.Bridge{LinkAttrs: vnetlink.LinkAttrs{Name: fmt.Sprint("br", i), TxQLen: -1}}
		testkit.Check(t, vnetlink.LinkAdd(bridge))
		t.Cleanup(func() { testkit.Check(t, vnetlink.LinkDel(bridge)) })
	}
}

func TestAMachineMayHaveManyBridges(t *testing.T) {
	if !isolate(t) {
		return
	}
	probe := testkit.Must(unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_NETFILTER))
	defer unix.Close(probe)
	if unix.SetsockoptInt(probe, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, nft.BatchRoom) != nil {
		t.Skip("only the machine's root can enlarge a socket's buffers")
	}
	addBridges(t, 300)
	_, crash := capture(t)
	if !holds(new(nftables.Conn), held, testkit.Must(interfaces()).chains()) {
		t.Error("the held table is not whole")
	}
	crash()
}

func TestTheHeldTableOutlivesRepliesThatWereLost(t *testing.T) {
	if !isolate(t) {
		return
	}
	h := testkit.Must(holdTable(testkit.Must(interfaces()), 0))
	defer h.close()
	testkit.Check(t, h.socket.SetReadBuffer(16<<10))
	addBridges(t, 1)
	if err := h.mend(testkit.Must(interfaces())); !errors.Is(err, unix.ENOBUFS) {
		t.Fatalf("the replies fitted: %v", err)
	}
	mended := make(chan error, 1)
	go func() { mended <- h.mend(testkit.Must(interfaces())) }()
	testkit.Check(t, testkit.Receive(t, mended))
}

func TestOnMeansThatNothingGetsOut(t *testing.T) {
	if !isolate(t) {
		return
	}
	for name, c := range map[string]struct {
		damage func() error
		on     bool
	}{
		"nothing":         {func() error { return nil }, true},
		"the routes":      {func() error { return eachFamily(family.unblock) }, true},
		"the firewall":    {flushRuleset, false},
		"its rules":       {func() error { var c nftables.Conn; c.FlushTable(firewall); return c.Flush() }, false},
		"all but a route": {func() error { ip(t, "rule del pref 19502"); return flushRuleset() }, false},
	} {
		testkit.Check(t, errors.Join(Block(), c.damage()))
		if on, caveat := InForce(); on != c.on || on != (caveat == "") {
			t.Errorf("without %s, it is on: %v (%s)", name, on, caveat)
		}
	}
}

// attach makes a host behind one of our interfaces, whose subnet is 172.20.n.0/24.
func attach(t *testing.T, name string, n int) *netns.Namespace {
	ns := testkit.Must(netns.New())
	t.Cleanup(func() { netns.Close(ns) })
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	ip(t, fmt.Sprintf("link add %s up type veth peer name eth0 netns %s", name, ns.Path()))
	ip(t, fmt.Sprintf("addr add 172.20.%d.1/24 dev %s", n, name))
	testkit.Check(t, ns.IP("link set lo up\nlink set eth0 up\naddr add 172.20.%d.2/24 dev eth0\nroute add default via 172.20.%[1]d.1", n))
	return ns
}

// leadOut gives a host a link of its own to the world, which tells it from a container.
func leadOut(t *testing.T, host *netns.Namespace) *netns.Namespace {
	testkit.Check(t, host.IP("link add internet up type veth"))
	return host
}

func dialFrom(t *testing.T, ns *netns.Namespace, network, addr string) (c net.Conn) {
	testkit.Check(t, ns.Do(func() (err error) { c, err = net.DialTimeout(network, addr, ft.Timeout); return err }))
	t.Cleanup(func() { c.Close() })
	testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
	return c
}

func TestTheFirewallCoversGuests(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, outside := attach(t, "box", 1), attach(t, "wan", 2)
	ip(t, "route replace default via 172.20.2.2")
	testkit.Check(t, errors.Join(outside.IP("addr add 192.0.2.1/32 dev eth0"), Block(), eachFamily(family.unblock)))
	expectFirstOut(t, guest, outside, "172.20.2.2:631")
}

// expectFirstOut sends to a site, to the router's resolver and then to its printer.
func expectFirstOut(t *testing.T, guest, router *netns.Namespace, want string) {
	t.Helper()
	var heard net.PacketConn
	testkit.Check(t, router.Do(func() (err error) { heard, err = net.ListenPacket("ip4:udp", "0.0.0.0"); return err }))
	defer heard.Close()
	for _, addr := range []string{"192.0.2.1:443", "172.20.2.2:53", "172.20.2.2:853", "172.20.2.2:631"} {
		ft.Send(t, dialFrom(t, guest, "udp", addr), addr)
	}
	testkit.Check(t, heard.SetDeadline(time.Now().Add(ft.Timeout)))
	buf := make([]byte, 100)
	if n, _, err := heard.ReadFrom(buf); err != nil || !strings.HasSuffix(string(buf[:n]), want) {
		t.Errorf("the first to get out was %q, %v", buf[:n], err)
	}
}

// bridgeToTheUplink leaves the machine itself no address on the bridge.
func bridgeToTheUplink(t *testing.T) (guest, router *netns.Namespace) {
	guest, router = attach(t, "box", 1), attach(t, "wan", 2)
	for _, args := range []string{"link add br0 up type bridge", "link set box master br0", "link set wan master br0", "addr flush dev wan"} {
		ip(t, args)
	}
	testkit.Check(t, errors.Join(router.IP("addr add 192.0.2.1/32 dev eth0"), guest.IP("addr add 172.20.2.3/24 dev eth0\nroute replace default via 172.20.2.2")))
	return guest, router
}

func TestAGuestThatIsBridgedToTheUplinkIsKeptIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, router := bridgeToTheUplink(t)
	ip(t, "addr add 172.20.2.1/24 dev br0")
	ip(t, "route replace default via 172.20.2.2")
	_, client := serve(t)
	testkit.Check(t, flushRuleset())
	expectFirstOut(t, guest, router, ":631")
	testkit.Check(t, client.Close())
	expectFirstOut(t, guest, router, ":631")
	testkit.Check(t, replace(new(nftables.Conn), bridgeFirewall, nil))
	if on, _ := InForce(); on {
		t.Error("it is on without the bridge's table")
	}
	testkit.Eventually(t, "the switch goes off", func() bool { return errors.Join(Block(), Unblock()) == nil })
	expectFirstOut(t, guest, router, ":443")
}

func TestABridgeThatIsMadeAfterTheSwitchWentOnKeepsItsGuestsIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	testkit.Check(t, Block())
	guest, router := attach(t, "box", 1), attach(t, "wan", 2)
	for _, args := range []string{ // a macvlan stands for a network card
		"addr flush dev wan", "link add card link wan up type macvlan mode passthru", "link add br0 up type bridge", "link set box master br0", "link set card master br0",
	} {
		ip(t, args)
	}
	testkit.Check(t, errors.Join(router.IP("addr add 192.0.2.1/32 dev eth0"), guest.IP("addr add 172.20.2.3/24 dev eth0\nroute replace default via 172.20.2.2")))
	expectFirstOut(t, guest, router, ":631")
	if on, caveat := InForce(); !on {
		t.Error("it is off:", caveat)
	}
}

func TestABridgeWhoseWayOutIsAVethKeepsItsGuestsIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, router := bridgeToTheUplink(t)
	testkit.Check(t, Block())
	expectFirstOut(t, guest, router, ":631")
}

func TestABridgeWithAnAddressButNoRouteKeepsItsGuestsIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, router := bridgeToTheUplink(t)
	testkit.Check(t, router.IP("link add internet up type veth")) // without this it is a guest, whose only way out is the machine
	ip(t, "addr add 172.20.2.1/24 dev br0")
	testkit.Check(t, Block())
	expectFirstOut(t, guest, router, ":631")
}

func TestABridgeOfVethsThatIsMadeWhileNoClientRunsKeepsItsGuestsIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	// A kernel with br_netfilter would show the frames to the inet table, which drops them.
	if err := os.WriteFile("/proc/sys/net/bridge/bridge-nf-call-iptables", []byte("0"), 0); !errors.Is(err, os.ErrNotExist) {
		testkit.Check(t, err)
	}
	testkit.Check(t, Block())
	guest, router := bridgeToTheUplink(t)
	expectFirstOut(t, guest, router, ":631")
}

func TestAGuestOnTheMachinesOwnBridgeMayBeAnothersGateway(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, gateway := bridgeToTheUplink(t)
	ip(t, "addr add 172.20.2.1/24 dev br0")
	testkit.Check(t, Block())
	expectFirstOut(t, guest, gateway, ":443")
}

// checkTheWayBack adds the rule of firewalld's IPv6_rpfilter, for both versions of IP.
func checkTheWayBack(t *testing.T) {
	check := filter("rpfilter", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept, []rule{
		drop("no way back", equals(make([]byte, 4), &expr.Fib{Register: 1, FlagSADDR: true, FlagMARK: true, FlagIIF: true, ResultOIF: true})),
	})
	check.Priority = nftables.ChainPriorityRef(10)
	testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, []chain{check}))
}

func TestAGuestMayHaveAPublicAddress(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest := attach(t, "box", 1)
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv6/conf/all/forwarding", []byte("1"), 0))
	ip(t, "addr add 2001:db8:88::1/64 dev box nodad")
	testkit.Check(t, guest.IP("addr add 2001:db8:88::2/64 dev eth0 nodad\nroute add default via 2001:db8:88::1"))
	checkTheWayBack(t)
	serve(t)
	c := dialFrom(t, guest, "tcp", fmt.Sprint("[2001:db8::1]:", ft.Serve(t, ft.Echo)))
	ft.Send(t, c, "hello")
	ft.Expect(t, c, "hello")
}

func TestRepliesPassAFirewallThatChecksTheWayBack(t *testing.T) {
	if !isolate(t) {
		return
	}
	relay := attach(t, "wan", 2)
	ip(t, "route replace default via 172.20.2.2")
	testkit.Check(t, relay.IP("addr add 192.0.2.1/32 dev eth0"))
	testkit.Check(t, relay.Do(func() error {
		l, err := net.Listen("tcp", ":443")
		t.Cleanup(func() { l.Close() })
		return err
	}))
	checkTheWayBack(t)
	serve(t)
	c, err := (&net.Dialer{Control: Exempt, Timeout: ft.Timeout}).Dial("tcp", "192.0.2.1:443")
	testkit.Check(t, err)
	c.Close()
}

// witness tells of each association whether it is a guest's.
type witness struct {
	ft.Network
	guests chan bool
}

func (w *witness) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	w.guests <- device.ForGuest(ctx)
	return w.Network.Associate(ctx, receive)
}

func (w *witness) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	w.guests <- device.ForGuest(ctx)
	return w.Network.Dial(ctx, to)
}

// serve runs a device. Closing what it returns is a crash.
func serve(t *testing.T, lans ...string) (*witness, io.Closer) {
	fd, guard, err := Capture(device.MTU, testLog, lans...)
	testkit.Check(t, err)
	w, dev := &witness{guests: make(chan bool, 10)}, testkit.Must(device.Open(fd))
	go func() { _ = (&device.Server{Network: w, MTU: device.MTU}).Serve(t.Context(), dev) }()
	return w, crasher{guard, dev}
}

type crasher struct {
	guard *Guard
	dev   tun.Device
}

func (c crasher) Close() error { return errors.Join(c.guard.Close(), c.dev.Close()) }

func TestGuestsAreKnownAndNeighboursKeptOut(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, neighbour := attach(t, "box", 1), attach(t, "wifi", 2)
	w, _ := serve(t)
	ip(t, "route add default via 172.20.2.2 metric 600")
	testkit.Eventually(t, "the new uplink is known", func() bool { return holds(new(nftables.Conn), firewall, testkit.Must(interfaces()).chains()) })
	for network, port := range map[string]uint16{"udp": ft.ServeUDP(t, ft.EchoUDP), "tcp": ft.Serve(t, ft.Echo)} {
		ft.Send(t, dialFrom(t, neighbour, "udp", fmt.Sprint("192.0.2.1:", port)), "a stranger")
		for _, ns := range []*netns.Namespace{nil, guest} {
			c := dialFrom(t, ns, network, fmt.Sprint("192.0.2.1:", port))
			ft.Send(t, c, "hello")
			ft.Expect(t, c, "hello")
			if isGuest := <-w.guests; isGuest != (ns != nil) || len(w.guests) > 0 {
				t.Fatalf("%s from a guest: %v; taken for one: %v; %d others got in", network, ns != nil, isGuest, len(w.guests))
			}
		}
	}
}

func TestANetworkThatLeasedUsAnAddressHasNoGuests(t *testing.T) {
	if !isolate(t) {
		return
	}
	attach(t, "box", 1)
	ip(t, "link add cafe up type veth")
	ip(t, "addr add 10.9.0.7/24 dev cafe valid_lft 600 preferred_lft 600")
	if l, err := interfaces(); err != nil || fmt.Sprint(l.uplinks) != "[wire lan veth0 cafe]" {
		t.Errorf("the uplinks are %v, %v", l.uplinks, err)
	}
}

func TestALookUpThatIsTiedToALinkIsAnswered(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "addr add fe80::2/64 dev lan nodad")
	serve(t)
	lan := testkit.Must(net.InterfaceByName("lan")).Index
	for server, dialer := range map[string]net.Dialer{fmt.Sprintf("[fe80::1%%%d]:53", lan): plain, "192.168.7.1:53": bound} {
		testkit.Check(t, vnetlink.ConntrackTableFlush(vnetlink.ConntrackTable))
		for _, network := range []string{"udp", "tcp"} {
			resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return dialer.DialContext(ctx, network, server)
			}}
			if addrs, err := resolver.LookupNetIP(t.Context(), "ip4", "site.test."); err != nil || !names.IsStandIn(addrs[0].Unmap()) {
				t.Errorf("%s over %s: %v, %v", server, network, addrs, err)
			}
		}
		if meant := Meant(deviceResolver); meant.String() != server {
			t.Errorf("a query for %s was taken for one for %v", server, meant)
		}
	}
}

func TestARestartAbortsWhatACrashLeftWaitingInAGuest(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest := attach(t, "box", 1)
	_, client := serve(t)
	c := dialFrom(t, guest, "tcp", fmt.Sprint("192.0.2.1:", ft.Serve(t, ft.Echo)))
	ft.Send(t, c, "hello")
	ft.Expect(t, c, "hello")
	restart(t, client)
	testkit.Check(t, errors.Join(c.(*net.TCPConn).SetKeepAlive(false), c.SetDeadline(time.Now().Add(ft.Timeout))))
	if _, err := c.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it still waits")
	}
}

func restart(t *testing.T, client io.Closer, lans ...string) {
	testkit.Check(t, client.Close())
	awaitNoDevice(t)
	serve(t, lans...)
}

func TestARestartAbortsWhatACrashLeftWaiting(t *testing.T) {
	if !isolate(t) {
		return
	}
	_, client := serve(t)
	port := ft.Serve(t, ft.Echo)
	var conns []net.Conn
	for _, addr := range []string{"192.0.2.1", "2001:db8::1", "127.0.0.1"} {
		c := dialFrom(t, nil, "tcp", netip.AddrPortFrom(netip.MustParseAddr(addr), port).String())
		ft.Send(t, c, "hello")
		ft.Expect(t, c, "hello")
		conns = append(conns, c)
	}
	restart(t, client)
	for _, c := range conns[:2] {
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
			t.Errorf("to %v: %v", c.RemoteAddr(), err)
		}
	}
	ft.Send(t, conns[2], "local")
	ft.Expect(t, conns[2], "local")
}

func TestASocketThatTheKernelForgotGivesItsPlaceBack(t *testing.T) {
	testkit.Long(t)
	if !isolate(t) {
		return
	}
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv4/tcp_fin_timeout", []byte("1"), 0))
	serve(t)
	ended := make(chan error, 1)
	dialFrom(t, nil, "tcp", fmt.Sprint("192.0.2.1:", ft.Serve(t, func(_ context.Context, c *front.Conn) {
		_, _ = io.Copy(io.Discard, c)
		_ = c.SetDeadline(time.Now().Add(100 * time.Second))
		ended <- c.WaitClosed()
	}))).Close()
	testkit.Check(t, <-ended)
}

func TestAGuestIsToldFromANeighbour(t *testing.T) {
	if !isolate(t) {
		return
	}
	for _, args := range []string{"link add box type veth peer name inner", "link set box up", "link set inner up", "addr add 172.17.0.1/16 dev box"} {
		ip(t, args)
	}
	_, crash := capture(t)
	defer crash()
	for addr, want := range map[string]bool{"172.17.0.2": true, "172.17.0.1": false, "192.168.7.1": false, "192.0.2.1": false, "fd07::1": false, "fe80::1%lan": false} {
		if (&Guard{lans: LANs{"box"}}).IsGuest(netip.MustParseAddr(addr)) != want {
			t.Errorf("%s is a guest: %v", addr, !want)
		}
	}
}
