package routes

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func addOtherFirewall(t *testing.T, chains ...chain) {
	testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, chains))
}

func TestOnlyARoutersOwnPublicSubnetsAreReachedOutsideTheTunnel(t *testing.T) {
	if !isolate(t) {
		return
	}
	leadOut(t, attachBoth(t, "home", 1, true))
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
	_, crash := capture(t, "home")
	for query, want := range map[string]string{
		"2001:db8:1::2": "home", "2001:db8:1::2 mark 1": "home", "2001:db8:1:10::2": "home",
		"2001:db8:1::2 ipproto udp dport 53": Device, "3fff::2": Device, "2001:db8:2::2": Device, "198.51.100.2": Device, "198.18.0.2": Device,
	} {
		if got := ip(t, "route get "+query); !strings.Contains(got, "dev "+want) {
			t.Errorf("%s should use %s: %v", query, want, strings.Fields(got))
		}
	}
	if guests := testkit.Must(interfaces("home")).downlinks; fmt.Sprint(guests) != "[home]" {
		t.Errorf("the guests are on %v", guests)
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

func TestARoutersLANOutlastsItsLine(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	_, client := serve(t, "br0")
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
	serve(t, "br0")
	c := listenIn(t, phone, ":0")
	sendUntilHeard(t, c, "172.20.2.2", dnsPort, listenIn(t, server, ":53"))
	sendUntilHeard(t, c, "2001:db8:aa::2", 8000, listenIn(t, server, ":8000"))
	sendUntilHeard(t, c, "192.0.2.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
}

func TestAQuietLANOutlastsARestartWithTheLineDown(t *testing.T) {
	if !isolate(t) {
		return
	}
	phone, server := homeNetwork(t)
	_, client := serve(t, "br0")
	ip(t, "link del lan")
	restart(t, client, "br0")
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

func TestAPrivateRouteThatComesAfterACrashIsTaken(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1$|^after a crash, a datagram for 10\.2\.0\.1:80 left: false`, "after a crash, the kill switch drops traffic on a private route that is added later by the usual gateway")
	if !isolate(t) {
		return
	}
	_, crash := capture(t)
	crash()
	ip(t, "route add 10.2.0.0/16 via 192.168.7.1")
	expect(t, "after a crash", true, plain, "10.2.0.1:80")
	expect(t, "meanwhile", true, plain, local...)
	awaitNoDevice(t)
	capture(t)
	expect(t, "after a restart", true, plain, "10.2.0.1:80")
}

// expectNoLANAtAProviderThatPosesAsAGuest gives the machine's private address on that link a lifetime.
func expectNoLANAtAProviderThatPosesAsAGuest(t *testing.T, lifetime string) {
	if !isolate(t) {
		return
	}
	modem := leadOut(t, attachBoth(t, "modem", 1, true))
	testkit.Check(t, modem.IP("addr add fd77::2/64 dev eth0 nodad"))
	c := listenIn(t, modem, ":0")
	ip(t, "-4 addr flush dev modem")
	ip(t, fmt.Sprintf("addr add fd77::7/64 dev modem nodad valid_lft %s preferred_lft %[1]s", lifetime))
	w, client := serve(t)
	sendTo(c, "2001:db8::1", 5004, "a stranger")
	sendUntilHeard(t, c, "fd77::7", 5004, listenIn(t, nil, ":5004")) // the first has arrived by then
	awaitMend(t, client.(crasher).guard)
	expectByDevice(t, "2001:db8:1::2")
	if len(w.guests) > 0 {
		t.Error("its packet entered the tunnel")
	}
}

func TestAProviderCannotAnnounceThatItsLinkIsALAN(t *testing.T) {
	expectNoLANAtAProviderThatPosesAsAGuest(t, "3600")
}

func TestAProviderCannotPoseAsAGuestOnALinkWithFixedAddresses(t *testing.T) {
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
