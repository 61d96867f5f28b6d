package routes

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func addOtherFirewall(t *testing.T, chains ...chain) {
	testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, chains))
}

func TestOnlyARoutersOwnPublicSubnetsAreReachedOutsideTheTunnel(t *testing.T) {
	expectOnlyOwnSubnets(t, func() {
		testkit.Check(t, Block())
		advertise(t, "home", "2001:db8:1::")
	})
}

// expectOnlyOwnSubnets calls speak before the client starts, to show that "home" is a LAN.
func expectOnlyOwnSubnets(t *testing.T, speak func()) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "home", 1, true)
	for _, args := range []string{
		"route add 2001:db8:1:10::/60 via fe80::99 dev home", "route add 3fff::/60 via fe80::99 dev home",
		"link add cafe up type veth", "addr add 2001:db8:2::1/64 dev cafe nodad noprefixroute", "route add 2001:db8:2::/64 dev cafe proto ra",
		"link add modem up type veth", "addr add 198.18.0.7/22 dev modem",
		"link add office up type veth", "addr add 172.21.0.7/24 dev office", "route add 198.18.200.0/24 via 172.21.0.1",
		"link add hotel up type veth", "addr add 198.51.100.7/24 dev hotel valid_lft 600 preferred_lft 600",
	} {
		ip(t, args)
	}
	before := ip(t, "-6 rule")
	speak()
	_, crash := capture(t)
	for query, want := range map[string]string{
		"2001:db8:1::2": "home", "2001:db8:1::2 mark 1": "home", "2001:db8:1:10::2": "home",
		"2001:db8:1::2 ipproto udp dport 53": Device, "3fff::2": Device, "2001:db8:2::2": Device, "198.51.100.2": Device, "198.18.0.2": Device,
	} {
		if got := ip(t, "route get "+query); !strings.Contains(got, "dev "+want) {
			t.Errorf("%s should use %s: %v", query, want, strings.Fields(got))
		}
	}
	if uplinks := testkit.Must(interfaces()).uplinks; fmt.Sprint(uplinks) != "[lan office hotel]" {
		t.Errorf("the uplinks are %v", uplinks)
	}
	ip(t, "route del 2001:db8:1:10::/60")
	testkit.Eventually(t, "its rules go with it", func() bool { return !strings.Contains(ip(t, "-6 rule"), "/60") })
	crash()
	awaitNoDevice(t)
	if testkit.Check(t, Unblock()); ip(t, "-6 rule") != before {
		t.Errorf("rules were left:\n%s", ip(t, "-6 rule"))
	}
}

func TestADatagramForTheRealAddressReachesOnlyTheClient(t *testing.T) {
	if !isolate(t) {
		return
	}
	internet, guest := provider(t), attach(t, "box", 1)
	peer, router := listenIn(t, internet, outside[0]+":0"), listenIn(t, internet, "172.20.9.2:0")
	serveKnowingSockets(t)
	for host, program := range map[string]net.PacketConn{"172.20.9.1": listenIn(t, nil, ":6881"), "172.20.1.2": listenIn(t, guest, ":6881")} {
		sendTo(peer, host, 6881, "from outside")
		if heard := sendUntilHeard(t, router, host, 6881, program); heard != nil {
			t.Errorf("%s heard %q", host, heard)
		}
	}
	own := testkit.Must((&net.ListenConfig{Control: Exempt}).ListenPacket(t.Context(), "udp", ":6882"))
	defer own.Close()
	sendUntilHeard(t, peer, "172.20.9.1", 6882, own)
	sendUntilHeard(t, peer, "239.1.1.1", 6883, join(t, "239.1.1.1", 6883)) // as a provider's television comes
}

func TestTheRouterAndWhatItHasARouteForAreReachedAsBefore(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "route add 10.1.0.0/16 via 192.168.7.1")
	ip(t, "route add fd01::/32 via fd07::1")
	testkit.Check(t, Block())
	ip(t, "route add 10.2.0.0/16 via 192.168.7.1")
	expect(t, "with no client", true, plain, "10.2.0.1:80")
	ip(t, "route add default via 192.168.7.1 table 100")
	ip(t, "rule add pref 100 to 10.5.0.0/16 lookup 100")
	capture(t)
	expect(t, "running", true, plain, "10.5.0.1:80", "192.168.7.1:80", "[fd07::1]:80", "10.1.0.1:80", "[fd01::1]:80")
}

func TestAGuestsSocketOnPort53IsAnswered(t *testing.T) {
	if !isolate(t) {
		return
	}
	c := listenIn(t, attach(t, "box", 1), ":53")
	serve(t)
	sendUntilHeard(t, c, "192.0.2.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
}

func TestAGuestsBusySocketIsMasqueradedAfterAStop(t *testing.T) {
	if !isolate(t) {
		return
	}
	site, c := listenIn(t, provider(t), ":5004"), listenIn(t, attach(t, "box", 1), ":0")
	masquerade(t, leavesBy("wan"))
	w, client := serve(t)
	sendTo(c, outside[0], 5004, "through the tunnel")
	testkit.Receive(t, w.guests)
	testkit.Check(t, client.Close())
	awaitNoDevice(t)
	testkit.Check(t, errors.Join(Unblock(), site.SetDeadline(time.Now().Add(ft.Timeout))))
	sendTo(c, outside[0], 5004, "in the clear")
	if _, from, err := site.ReadFrom(make([]byte, 100)); err != nil || !strings.HasPrefix(from.String(), "172.20.9.1:") {
		t.Errorf("it came from %v, %v", from, err)
	}
}

func TestASocketThatIsTiedToALinkIsAnsweredAfterARestart(t *testing.T) {
	if !isolate(t) {
		return
	}
	c := testkit.Must(bound.Dial("udp", "192.168.7.1:53"))
	isAnswered := func() bool {
		_, _ = c.Write(testkit.Must(dnsstub.Query("site.test", dnsmessage.TypeA)))
		testkit.Check(t, c.SetReadDeadline(time.Now().Add(time.Second)))
		_, err := c.Read(make([]byte, 512))
		return err == nil
	}
	_, client := serve(t)
	testkit.Eventually(t, "the first client answers", isAnswered)
	restart(t, client)
	testkit.Eventually(t, "the second client answers", isAnswered)
}

func TestARestartAbortsAConnectionThatIsBoundToTheRealAddress(t *testing.T) {
	if !isolate(t) {
		return
	}
	_, client := serve(t)
	c := testkit.Must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(192, 168, 7, 2)}}).Dial("tcp", fmt.Sprint("192.0.2.1:", ft.Serve(t, ft.Echo))))
	ft.Send(t, c, "hello")
	ft.Expect(t, c, "hello")
	restart(t, client)
	testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
		t.Error(err)
	}
}

func TestCarriersPassAFirewallThatSetsMarks(t *testing.T) {
	if !isolate(t) {
		return
	}
	relay := listenIn(t, provider(t), ":443")
	serveKnowingSockets(t)
	for name, load := range map[string]expr.Any{"the flow's": &expr.Ct{Key: expr.CtKeyMARK, Register: 1}, "its own": &expr.Immediate{Register: 1, Data: []byte{1, 1, 1, 1}}} {
		other := filter("out", nftables.ChainHookOutput, nftables.ChainPolicyAccept, []rule{
			accept(name, []expr.Any{load, &expr.Meta{Key: expr.MetaKeyMARK, Register: 1, SourceRegister: true}, &expr.Ct{Key: expr.CtKeyMARK, Register: 1, SourceRegister: true}}),
		}).at(*nftables.ChainPriorityMangle)
		other.Type = nftables.ChainTypeRoute
		addOtherFirewall(t, other)
		carrier := testkit.Must((&net.ListenConfig{Control: Exempt}).ListenPacket(t.Context(), "udp", ":0"))
		for _, host := range outside {
			sendUntilHeard(t, carrier, host, 443, relay)
		}
		carrier.Close()
	}
}

func TestTheThirdReleasesKillSwitchIsOn(t *testing.T) {
	if !isolate(t) {
		return
	}
	testkit.Check(t, replace(new(nftables.Conn), firewall, append([]chain{{Chain: nftables.Chain{Name: linksChain}}}, formerChains()...)))
	if on, caveat := InForce(); !on || caveat != "" {
		t.Errorf("it is on: %v (%s)", on, caveat)
	}
}

func serveKnowingSockets(t *testing.T) {
	if _, client := serve(t); !client.(crasher).guard.held.knowsSockets {
		t.Skip("the kernel lacks nft_socket")
	}
}

func masquerade(t *testing.T, match []expr.Any) {
	addOtherFirewall(t, chain{nftables.Chain{Name: "out", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource},
		[]rule{{"masquerade", append(match, &expr.Masq{})}}})
}

func TestARestartResetsAMasqueradedGuestsConnections(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest := attachBoth(t, "box", 1, false)
	masquerade(t, nil)
	_, client := serve(t)
	var conns []net.Conn
	for _, site := range []string{"192.0.2.1:", "[2001:db8::1]:"} {
		c := dialFrom(t, guest, "tcp", fmt.Sprint(site, ft.Serve(t, ft.Echo)))
		ft.Send(t, c, "hello")
		ft.Expect(t, c, "hello")
		conns = append(conns, c)
	}
	restart(t, client)
	for _, c := range conns {
		testkit.Check(t, c.(*net.TCPConn).SetKeepAlive(false))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Error(err)
		}
	}
}

func TestAFlowThatWasForwardedInTheClearIsForgotten(t *testing.T) {
	if !isolate(t) {
		return
	}
	site, c := listenIn(t, provider(t), ":5004"), listenIn(t, attach(t, "box", 1), ":0")
	masquerade(t, leavesBy("wan"))
	sendUntilHeard(t, c, outside[0], 5004, site)
	sendUntilHeard(t, c, "172.20.9.2", 5004, site)
	testkit.Check(t, Block())
	flows := testkit.Must(whole(func() ([]*netlink.ConntrackFlow, error) {
		return netlink.ConntrackTableList(netlink.ConntrackTable, syscall.AF_INET)
	}))
	if len(flows) == 0 || slices.ContainsFunc(flows, func(flow *netlink.ConntrackFlow) bool { return flow.Forward.DstIP.String() == outside[0] }) {
		t.Errorf("the kernel has %v", flows)
	}
}

func TestARoutersLANOutlastsItsLine(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	_, client := serve(t)
	ip(t, "link del lan")
	testkit.Check(t, client.Close()) // which mends once more
	sendUntilHeard(t, listenIn(t, phone, ":0"), "172.20.2.2", dnsPort, listenIn(t, server, ":53"))
}

func TestWithNoClientAndNoRulesPrivateAddressesTakeNoDefaultRoute(t *testing.T) {
	if !isolate(t) {
		return
	}
	check := func(when string) {
		ip(t, "-4 rule del pref 19502")
		ip(t, "-6 rule del pref 19502")
		expect(t, when, false, plain, "10.20.0.5:443", "[fd20::5]:443")
		expect(t, when, true, plain, local...)
	}
	testkit.Check(t, Block())
	ip(t, "route replace default via 192.168.7.254")
	check("before the first start")
	_, crash := capture(t)
	if got := ip(t, "route get 10.20.0.5"); !strings.Contains(got, Device) {
		t.Error(got)
	}
	crash()
	check("after a crash")
}

func TestARoutersLANIsWholeIfItStartsWithItsLineDown(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	testkit.Check(t, phone.IP("route replace default via 172.20.2.1"))
	ip(t, "link set lan down")
	_, client := serve(t)
	c := listenIn(t, phone, ":0")
	sendUntilHeard(t, c, "192.0.2.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
	client.(crasher).guard.signal() // as its clock soon would
	sendUntilHeard(t, c, "172.20.2.2", dnsPort, listenIn(t, server, ":53"))
	sendUntilHeard(t, c, "2001:db8:aa::2", 8000, listenIn(t, server, ":8000"))
}

func TestAQuietLANOutlastsARestartWithTheLineDown(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	_, client := serve(t)
	ip(t, "link del lan")
	restart(t, client)
	sendUntilHeard(t, listenIn(t, phone, ":0"), "172.20.2.2", dnsPort, listenIn(t, server, ":53"))
}

func awaitRoute(t *testing.T, query, link string) {
	t.Helper()
	testkit.Eventually(t, query+" uses "+link, func() bool { return strings.Contains(ip(t, "route get "+query), "dev "+link) })
}

func expectByDevice(t *testing.T, sites ...string) {
	t.Helper()
	for _, site := range sites {
		if got := ip(t, "route get "+site); !strings.Contains(got, "dev "+Device) {
			t.Errorf("%s is reached in the clear: %s", site, got)
		}
	}
}

func TestASecondProvidersFixedSubnetIsNotTheGuests(t *testing.T) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "home", 1, true)
	for _, args := range []string{
		"link add modem up type veth", "addr add 2001:db8:2::7/64 dev modem nodad", "addr add 100.64.0.7/24 dev modem",
		"link add br-wan up type bridge", "link add cable up type veth", "link add card link cable up master br-wan type macvlan mode passthru",
		"addr add 198.18.0.7/22 dev br-wan", "addr add 2001:db8:3::7/64 dev br-wan nodad",
	} {
		ip(t, args)
	}
	capture(t)
	expectByDevice(t, "2001:db8:2::2", "2001:db8:3::2", "198.18.0.2")
}

func TestThePublicSubnetsOfABridgeOfContainersAreTheGuests(t *testing.T) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "box", 1, false)
	for _, args := range []string{
		"link add boxes up type bridge", "link set box master boxes", "addr add 198.18.0.1/24 dev boxes", "addr add 2001:db8:3::1/64 dev boxes nodad",
	} {
		ip(t, args)
	}
	if got := testkit.Must(interfaces()).publicGuests; len(got) != 2 {
		t.Errorf("the guests have %v", got)
	}
}

func TestASecondProvidersLinkWithAPrivateAddressIsNoLAN(t *testing.T) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "home", 1, true)
	for _, args := range []string{"link add modem up type veth", "addr add 3fff::7/64 dev modem nodad", "addr add 192.168.100.7/24 dev modem"} {
		ip(t, args)
	}
	capture(t)
	expectByDevice(t, "3fff::2")
}

// publicLink makes a link with 198.18.0.0/24, whose host has the machine for its router.
func publicLink(t *testing.T) *netns.Namespace {
	host := attach(t, "cable", 1)
	ip(t, "addr flush dev cable")
	ip(t, "addr add 198.18.0.1/24 dev cable")
	testkit.Check(t, host.IP("addr flush dev eth0\naddr add 198.18.0.2/24 dev eth0\nroute replace default via 198.18.0.1"))
	return host
}

func TestAPublicSubnetIsTunnelledUntilItsHostsAreSeenToBeGuests(t *testing.T) {
	if !isolate(t) {
		return
	}
	c := listenIn(t, publicLink(t), ":0")
	_, client := serve(t)
	site := dialFrom(t, nil, "tcp", fmt.Sprint("198.18.0.2:", ft.Serve(t, ft.Echo)))
	ft.Send(t, site, "hello")
	ft.Expect(t, site, "hello")

	sendUntilHeard(t, c, "192.0.2.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
	ip(t, "link add spare up type bridge") // so that the firewall is made anew
	restart(t, client)
	if got := testkit.Must(interfaces()).doubtful; len(got) != 1 || got[0].tunnelled {
		t.Errorf("a connection to a guest would come back by the uplink: %v", got)
	}
}

func TestOnlyRepliesTakeALinkThatMayBeAProviders(t *testing.T) {
	if !isolate(t) {
		return
	}
	host, own := listenIn(t, publicLink(t), ":5004"), listenIn(t, nil, "198.18.0.1:53")
	serve(t)
	sendUntilHeard(t, host, "198.18.0.1", dnsPort, own)
	sendTo(listenIn(t, nil, "198.18.0.1:0"), "198.18.0.2", 5004, "secret")
	if heard := sendUntilHeard(t, own, "198.18.0.2", 5004, host); heard != nil {
		t.Errorf("it heard %q", heard)
	}
}

func TestWhatAProviderRoutesToTheMachineMakesItsLinkNoLAN(t *testing.T) {
	if !isolate(t) {
		return
	}
	internet := publicLink(t)
	testkit.Check(t, internet.IP("addr add %s dev eth0", outside[0]))
	w, _ := serve(t)
	scanner := listenIn(t, internet, outside[0]+":0")
	testkit.Eventually(t, "a packet is forwarded", func() bool { sendTo(scanner, "192.0.2.1", 5004, "hello"); return len(w.guests) > 0 })
	if served := servedLinks(); len(served) > 0 {
		t.Errorf("%v are served", served)
	}
}

func TestALANWithASecondRouterIsNoUplinkWhileTheLineIsDown(t *testing.T) {
	expectNoUplinkAtASecondRouter(t, sendThrough)
}

func expectNoUplinkAtASecondRouter(t *testing.T, speak func(*testing.T, *netns.Namespace)) {
	if !isolate(t) {
		return
	}
	host := attachBoth(t, "home", 1, true)
	ip(t, "route add 2001:db8:1:10::/60 via fe80::99 dev home")
	serve(t)
	speak(t, host)
	awaitRoute(t, "2001:db8:1::2", "home")
	ip(t, "link del lan")
	testkit.Eventually(t, "there is no uplink", func() bool { return testkit.Must(interfaces()).uplinks == nil })
}

func TestAPrivateRouteThatComesAfterACrashIsTaken(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1|^after a crash`, "after a crash, the kill switch drops traffic on a private route that is added later by the usual gateway")
	if !isolate(t) {
		return
	}
	_, crash := capture(t)
	crash()
	ip(t, "route add 10.2.0.0/16 via 192.168.7.1")
	expect(t, "after a crash", true, plain, "10.2.0.1:80")
}

// expectNoLANAtAProviderThatPosesAsAGuest gives the machine's private address on that link a lifetime.
func expectNoLANAtAProviderThatPosesAsAGuest(t *testing.T, lifetime string) {
	if !isolate(t) {
		return
	}
	c := listenIn(t, attachBoth(t, "modem", 1, true), ":0")
	ip(t, "-4 addr flush dev modem")
	ip(t, fmt.Sprintf("addr add fd77::7/64 dev modem nodad valid_lft %s preferred_lft %[1]s", lifetime))
	serve(t)
	sendUntilHeard(t, c, "2001:db8::1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
	expectNoPublicGuests(t)
}

func TestAProviderCannotAnnounceThatItsLinkIsALAN(t *testing.T) {
	expectNoLANAtAProviderThatPosesAsAGuest(t, "3600")
}

func TestAProviderCannotPoseAsAGuestOnALinkWithFixedAddresses(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1|is reached in the clear`, "a second provider that sends through the machine, on a link with no default route and a fixed private address, has its IPv6 subnet taken for a LAN")
	expectNoLANAtAProviderThatPosesAsAGuest(t, "forever")
}

func TestAGuestWithAPublicAddressIsAnsweredByTheLocalNetwork(t *testing.T) {
	if !isolate(t) {
		return
	}
	router := provider(t)
	ip(t, "addr add fd09::1/64 dev wan nodad")
	testkit.Check(t, router.IP("addr add fd09::2/64 dev eth0 nodad"))
	guest, host := listenIn(t, attachBoth(t, "home", 1, true), ":5004"), listenIn(t, router, "[fd09::2]:631")
	capture(t)
	sendUntilHeard(t, guest, "fd09::2", 631, host)
	sendUntilHeard(t, host, "2001:db8:1::2", 5004, guest)
}
