package routes

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/lab/netns"
)

// homeNetwork makes two hosts on a bridge, where macvlans stand for a wired port and a radio.
// The second also has a site's address, as a router with a line of its own would.
func homeNetwork(t *testing.T) (phone, server *netns.Namespace) {
	phone, server = attach(t, "radio", 1), attach(t, "cable", 2)
	ip(t, "link add br0 up type bridge")
	for _, name := range []string{"radio", "cable"} {
		ip(t, "addr flush dev "+name)
		ip(t, fmt.Sprintf("link add %s0 link %[1]s master br0 up type macvlan mode passthru", name))
	}
	ip(t, "addr add 172.20.2.1/24 dev br0")
	ip(t, "addr add 2001:db8:aa::1/64 dev br0 nodad")
	testkit.Check(t, server.IP("addr add 192.0.2.1/32 dev eth0\naddr add 2001:db8:aa::2/64 dev eth0 nodad"))
	testkit.Check(t, phone.IP("addr add 172.20.2.3/24 dev eth0\naddr add 2001:db8:aa::3/64 dev eth0 nodad\nroute replace default via 172.20.2.2"))
	return phone, server
}

func TestTheHostsOfARoutersLANReachEachOther(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	testkit.Check(t, Block("br0"))
	for _, addr := range []string{"[2001:db8:aa::2]:8000", "172.20.2.2:53"} {
		testkit.Check(t, server.Do(func() error {
			l, err := net.Listen("tcp", addr)
			t.Cleanup(func() { l.Close() })
			return err
		}))
		dialFrom(t, phone, "tcp", addr)
	}
	expectFirstOut(t, phone, server, ":53") // and not the site; ARP is done, so packets stay in order
}

func TestABridgeIsNoLANOnAMachineWithNoOtherWayOut(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, router := homeNetwork(t)
	ip(t, "link del lan")
	testkit.Check(t, Block())
	expectFirstOut(t, phone, router, ":631")
}

func TestAContainerOnTheLANAsksNoResolverThere(t *testing.T) {
	if !isolate(t) {
		return
	}
	_, router := homeNetwork(t)
	guest := attach(t, "box", 3)
	ip(t, "link set box master br0")
	testkit.Check(t, guest.IP("addr add 172.20.2.4/24 dev eth0\nroute replace default via 172.20.2.2"))
	testkit.Check(t, Block("br0"))
	expectFirstOut(t, guest, router, ":631")
}

func TestAFirewallThatRefusesGuestsIsReported(t *testing.T) {
	if !isolate(t) {
		return
	}
	allowed, refused := attach(t, "docker", 1), attach(t, "home", 2)
	other := filter("forward", nftables.ChainHookForward, nftables.ChainPolicyDrop, []rule{accept("in", comesBy("docker")), accept("out", leavesBy("docker"))})
	testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, []chain{other}))
	_, client := serve(t)
	guard, site := client.(crasher).guard, fmt.Sprint("192.0.2.1:", ft.Serve(t, ft.Echo))
	dialFrom(t, allowed, "tcp", site)
	if warning := guard.Warning(); warning != "" {
		t.Errorf("before any refusal: %s", warning)
	}
	ft.Send(t, dialFrom(t, refused, "udp", site), "hello")
	testkit.Eventually(t, "the refusal is known", func() bool { return strings.Contains(guard.Warning(), "from home to "+Device) })

	// A firewall may be loaded after the client has started, and guests have been served.
	other.rules = nil
	testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, []chain{other}))
	late := dialFrom(t, allowed, "udp", site)
	testkit.Eventually(t, "the later refusal is known", func() bool {
		for range refusedInARow {
			ft.Send(t, late, "hello")
		}
		return strings.Contains(guard.Warning(), "from docker or home to "+Device)
	})
}

func TestAnotherVPNsSocketsGoThroughTheTunnel(t *testing.T) {
	if !isolate(t) {
		return
	}
	for _, args := range []string{
		"link add vpn up type veth", "route add 100.64.0.0/10 dev vpn table 52", "rule add pref 5270 lookup 52", "rule add pref 100 uidrange 7-7 prohibit",
		"-4 rule add pref 5210 fwmark 0x80000/0xff0000 lookup main", "-6 rule add pref 5210 fwmark 0x80000/0xff0000 lookup main",
	} {
		ip(t, args)
	}
	before := snapshot(t)
	_, crash := capture(t)
	for query, want := range map[string]string{
		"192.0.2.1 mark 0x80000": Device, "2001:db8::1 mark 0x80000": Device, "192.168.7.1 ipproto udp dport 53 mark 0x80000": Device,
		"192.168.7.9 mark 0x80000": "lan", "100.64.0.9": "vpn", "100.64.0.9 mark 1": "vpn", "192.0.2.1 mark 0x4c57": "lan",
	} {
		if got := ip(t, "route get "+query); !strings.Contains(got, "dev "+want) {
			t.Errorf("%s should use %s: %s", query, want, got)
		}
	}
	if out, err := exec.Command("ip", "route", "get", "192.0.2.1", "uid", "7").Output(); err == nil {
		t.Errorf("a user whom the machine's own rules keep offline has a route: %s", out)
	}
	crash()
	requireRestored(t, before)
}

func TestALongListOfRoutesIsReadOnlyWhenItMatters(t *testing.T) {
	if !isolate(t) {
		return
	}
	attach(t, "modem", 1)
	_, guard, err := Capture(device.MTU, testLog)
	testkit.Check(t, err)
	defer guard.Close()
	var first *summary
	testkit.Eventually(t, "the summary is kept", func() bool {
		first = testkit.Must(guard.routes.get())
		time.Sleep(4 * checkPause)
		return first == testkit.Must(guard.routes.get())
	})
	for _, args := range []string{
		"route add 198.51.100.0/24 via 192.168.7.1 table 100", "route del 203.0.113.0/24", "route add 10.1.0.0/16 via 172.20.1.2", "link add box up type veth", "link del box",
	} {
		ip(t, args)
	}
	testkit.Check(t, flushRuleset())
	testkit.Eventually(t, "the firewall is back", func() bool { return holds(new(nftables.Conn), firewall, fixedChains()) })
	if first != testkit.Must(guard.routes.get()) {
		t.Error("the routes were read again")
	}

	// The list comes faster than it can be announced, and the route that matters is its last.
	var list strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&list, "route add 11.%d.%d.0/24 via 192.168.7.1 table 100\n", i>>8, i&255)
	}
	list.WriteString("route add 12.0.0.0/8 via 172.20.1.2\n")
	batch := t.TempDir() + "/list"
	testkit.Check(t, os.WriteFile(batch, []byte(list.String()), 0o600))
	for _, step := range []struct {
		args   string
		uplink bool
	}{
		{"-batch " + batch, true}, {"route del 12.0.0.0/8", false}, {"route add 12.0.0.0/8 via 172.20.1.2", true},
		{"route replace 12.0.0.0/8 via 192.168.7.1", false}, {"route add 13.0.0.0/8 via 172.20.1.2", true}, {"addr flush dev modem", false},
	} {
		ip(t, step.args)
		testkit.Eventually(t, "the uplinks follow "+step.args, func() bool {
			return slices.Contains(testkit.Must(survey(nil, guard.routes.get)).uplinks, "modem") == step.uplink && holds(new(nftables.Conn), firewall, testkit.Must(interfaces()).chains())
		})
	}
}

func TestARuleThatKeepsAMarkOfflineStillHolds(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "rule add pref 1000 fwmark 7 prohibit")
	capture(t)
	if out, err := exec.Command("ip", "route", "get", "192.0.2.1", "mark", "7").Output(); err == nil {
		t.Errorf("it has a route: %s", out)
	}
}

func TestProhibitionsAreFollowedAsTheyComeAndGo(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "rule add pref 5210 fwmark 8 lookup main")
	ip(t, "rule add pref 5250 fwmark 8 unreachable")
	ip(t, "rule add pref 300 from 192.168.7.99 blackhole")
	before := snapshot(t)
	_, crash := capture(t)
	tunnelled := func() bool {
		out, _ := exec.Command("ip", "route", "get", "192.0.2.1", "mark", "8", "uid", "7").Output()
		return strings.Contains(string(out), Device)
	}
	for _, verb := range []string{"add", "del"} {
		if was := tunnelled(); was != (verb == "add") {
			t.Errorf("before %s, it is tunnelled: %v", verb, was)
		}
		ip(t, "rule "+verb+" pref 200 uidrange 7-7 prohibit")
		testkit.Eventually(t, "the rule is followed", func() bool { return tunnelled() == (verb == "del") })
	}
	crash()
	requireRestored(t, before)
}

func TestALookUpReadsNoRoutes(t *testing.T) {
	if !isolate(t) {
		return
	}
	host := &Host{Guard: &Guard{lans: LANs{"lan"}}}
	host.Guard.routes.kept = &summary{} // which knows of no uplink, unlike the kernel
	if !host.IsGuest(netip.MustParseAddr("192.168.7.1")) {
		t.Error("the routes were read again")
	}
}

func TestGuestsBehindNATAreToldApart(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest, site := attach(t, "box", 1), attach(t, "wan", 2)
	nat := chain{nftables.Chain{Name: "out", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource},
		[]rule{{"masquerade", []expr.Any{&expr.Masq{}}}}}
	testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, []chain{nat}))
	dst := netip.MustParseAddrPort("172.20.2.2:8000")
	var l net.Listener
	testkit.Check(t, site.Do(func() (err error) { l, err = net.Listen("tcp", dst.String()); return err }))
	defer l.Close()
	dialFrom(t, guest, "tcp", dst.String())
	src := netip.MustParseAddrPort(testkit.Must(l.Accept()).RemoteAddr().String())
	if sender := new(Host).Sender("tcp", src, dst); sender.String() != "172.20.1.2" || sender == src.Addr() {
		t.Errorf("what came from %v was sent by %v", src, sender)
	}
	if sender := new(Host).Sender("udp", src, dst); sender != src.Addr() {
		t.Errorf("with no flow, the sender is %v", sender)
	}
}

func TestTheHostsOfAVLANReachEachOtherAndASecondRoutersPrefix(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	for _, args := range []string{
		"addr flush dev br0", "link add br0.1 link br0 up type macvlan", // since not every kernel has VLANs
		"addr add 172.20.2.1/24 dev br0.1", "addr add 2001:db8:aa::1/64 dev br0.1 nodad", "route add 2001:db8:aa:10::/60 via 2001:db8:aa::2",
	} {
		ip(t, args)
	}
	for _, name := range []string{"ipv6/conf/all/forwarding", "ipv4/conf/all/arp_ignore"} {
		testkit.Check(t, os.WriteFile("/proc/sys/net/"+name, []byte("1"), 0))
	}
	testkit.Check(t, server.IP("addr add 2001:db8:aa:10::5 dev eth0 nodad"))
	testkit.Check(t, phone.IP("route replace default via 172.20.2.1\nroute add 2001:db8:aa:10::/60 via 2001:db8:aa::2"))
	serve(t, "br0.1")
	c := listenIn(t, phone, ":0")
	sendUntilHeard(t, c, "198.51.100.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
	sendUntilHeard(t, c, "172.20.2.2", dnsPort, listenIn(t, server, ":53"))
	sendUntilHeard(t, c, "2001:db8:aa:10::5", 8000, listenIn(t, server, ":8000"))
}

func TestAContainerOnASecondProvidersBridgeReachesNoSiteThere(t *testing.T) {
	if !isolate(t) {
		return
	}
	_, provider := homeNetwork(t)
	guest := attach(t, "box", 3)
	ip(t, "link set box master br0")
	ip(t, "addr add 192.0.2.7/24 dev br0")
	testkit.Check(t, guest.IP("addr add 172.20.2.4/24 dev eth0\nroute replace default via 172.20.2.2"))
	testkit.Check(t, Block())
	expectFirstOut(t, guest, provider, ":631")
}

func TestAVLANOnTheUplinksBridgeOpensItToNoGuest(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, router := homeNetwork(t)
	// The macvlan stays down. Unlike a VLAN, it would make the machine route a copy of each frame.
	for _, args := range []string{"route replace default via 172.20.2.2", "link add br0.1 link br0 type macvlan", "addr add 192.0.2.7/24 dev br0.1"} {
		ip(t, args)
	}
	testkit.Check(t, Block("br0*"))
	expectFirstOut(t, phone, router, ":631")
}
