package routes

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/ipv6"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/lab/netns"
)

const anHour = " valid_lft 3600 preferred_lft 3600"

// advertise sends a router advertisement with an MTU, and then these prefixes of 64 bits.
func advertise(t *testing.T, link string, prefixes ...string) {
	message := []byte{byte(ipv6.ICMPTypeRouterAdvertisement), 16: 5, 1, 22: 5, 0}
	for _, prefix := range prefixes {
		message = slices.Concat(message, []byte{3, 4, 64, 15: 0}, net.ParseIP(prefix))
	}
	radvd := testkit.Must(net.ListenPacket("ip6:58", "fe80::1%"+link))
	defer radvd.Close()
	testkit.Eventually(t, "an advertisement is sent", func() bool {
		_, err := radvd.WriteTo(message, &net.IPAddr{IP: net.IPv6linklocalallnodes, Zone: link})
		return err == nil
	})
}

// sendThrough has a host use the machine as its router, from its private IPv4 address.
func sendThrough(t *testing.T, host *netns.Namespace) {
	c := listenIn(t, host, ":0")
	sendUntilHeard(t, c, "192.0.2.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
}

func expectNoPublicGuests(t *testing.T) {
	t.Helper()
	if got := testkit.Must(interfaces()).publicGuests; got != nil {
		t.Errorf("%v is reached in the clear", got)
	}
}

// awaitMend returns once a mend has begun and ended. The first notice may be an old one, and each comes before its mend.
func awaitMend(t *testing.T, g *Guard) {
	for range 3 {
		g.signal()
		testkit.Receive(t, g.Checked())
	}
}

func TestASubnetWithALifetimeTakesItsOwnHostsOrAnAdvertisement(t *testing.T) {
	if !isolate(t) {
		return
	}
	host := attachBoth(t, "cable", 1, false)
	for _, addr := range []string{"2001:db8:1::1/64", "2001:db8:2::1/64"} {
		ip(t, "addr add "+addr+" dev cable nodad"+anHour)
	}
	testkit.Check(t, host.IP("addr add 2001:db8:1::2/64 dev eth0 nodad"))
	_, client := serve(t)
	c := listenIn(t, host, "[2001:db8:1::2]:0")
	sendUntilHeard(t, c, "2001:db8::1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
	if got := testkit.Must(interfaces()).publicGuests; len(got) != 1 {
		t.Errorf("the guests have %v", got)
	}
	awaitMend(t, client.(crasher).guard)
	if advertise(t, "cable", "2001:db8:1::", "2001:db8:2::"); len(testkit.Must(interfaces()).publicGuests) != 2 {
		t.Error("the machine's advertisement does not vouch for both subnets")
	}
}

func TestAFormerLANsAdvertisementVouchesForNoLaterSubnet(t *testing.T) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "cable", 1, false)
	advertise(t, "cable")
	ip(t, "addr add 3fff::7/64 dev cable nodad"+anHour)
	expectNoPublicGuests(t)
}

func TestAnAdvertisementVouchesOnlyForItsOwnPrefixesAndLink(t *testing.T) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "cable", 1, false)
	attachBoth(t, "home", 2, false)
	ip(t, "addr add 3fff::7/64 dev cable nodad")
	testkit.Check(t, Block())
	advertise(t, "cable", "fd00:1::")
	advertise(t, "home", "3fff::")
	expectNoPublicGuests(t)
}

func TestAFormerLANsHostsVouchForNoLaterSubnet(t *testing.T) {
	if !isolate(t) {
		return
	}
	host := attachBoth(t, "cable", 1, false)
	_, client := serve(t)
	sendThrough(t, host)
	ip(t, "addr add 3fff::7/64 dev cable nodad")
	awaitMend(t, client.(crasher).guard)
	expectByDevice(t, "3fff::2")

	sendThrough(t, host) // so it is still a LAN
	client.(crasher).guard.signal()
	awaitRoute(t, "3fff::2", "cable")
}

func TestAQuietLANsSubnetOutlastsAShortBreak(t *testing.T) {
	if !isolate(t) {
		return
	}
	host := attachBoth(t, "home", 1, true)
	_, client := serve(t)
	sendThrough(t, host)
	awaitRoute(t, "2001:db8:1::2", "home")
	for _, args := range []string{"link set home down", "link set home up", "addr add 2001:db8:1::1/64 dev home nodad"} {
		ip(t, args)
		awaitMend(t, client.(crasher).guard)
	}
	awaitRoute(t, "2001:db8:1::2", "home")
}

func TestAProviderWithFixedAddressesHearsNothingOfTheClient(t *testing.T) {
	if !isolate(t) {
		return
	}
	var heard net.PacketConn
	testkit.Check(t, attachBoth(t, "modem", 1, true).Do(func() (err error) { heard, err = net.ListenPacket("ip6:58", "::"); return err }))
	defer heard.Close()
	testkit.Eventually(t, "the link is ready", func() bool { return strings.Contains(ip(t, "-6 route show table local dev modem"), "ff00::/8") })
	_, client := serve(t)
	awaitMend(t, client.(crasher).guard)
	advertise(t, "modem") // which ends the recording
	for message := make([]byte, 1500); ; {
		_, from, err := heard.ReadFrom(message)
		testkit.Check(t, err)
		switch kind := ipv6.ICMPType(message[0]); kind {
		case ipv6.ICMPTypeRouterAdvertisement:
			return
		case ipv6.ICMPTypeNeighborSolicitation, ipv6.ICMPTypeNeighborAdvertisement:
		default:
			t.Errorf("the provider heard %v from %v", kind, from)
		}
	}
}

func TestAQuietLANNeedNotWaitForTheNextAdvertisement(t *testing.T) {
	if !isolate(t) {
		return
	}
	attachBoth(t, "home", 1, false)
	ip(t, "addr add 2001:db8:1::1/64 dev home nodad"+anHour)
	advertise(t, "home", "2001:db8:1::")
	radvd := ipv6.NewPacketConn(testkit.Must(net.ListenPacket("ip6:58", "2001:db8:1::1")))
	defer radvd.Close()
	testkit.Check(t, radvd.SetControlMessage(ipv6.FlagHopLimit|ipv6.FlagInterface, true))
	capture(t)
	testkit.Check(t, radvd.SetDeadline(time.Now().Add(ft.Timeout)))
	message := make([]byte, 1500)
	_, came, from, err := radvd.ReadFrom(message)
	for err == nil && from.(*net.IPAddr).IP.IsLinkLocalUnicast() { // a kernel solicits too, on a link that is new
		_, came, from, err = radvd.ReadFrom(message)
	}
	testkit.Check(t, err)
	if kind := ipv6.ICMPType(message[0]); kind != ipv6.ICMPTypeRouterSolicitation || from.String() != "::" || came.HopLimit != 255 || came.IfIndex != testkit.Must(net.InterfaceByName("home")).Index {
		t.Fatalf("it got %v from %v, with %v", kind, from, came)
	}
	advertise(t, "home", "2001:db8:1::")
	awaitRoute(t, "2001:db8:1::2", "home")
}

const silentLAN = "a LAN's public IPv6 subnet that the machine does not advertise gets only replies, until a host there sends through the machine"

func TestASilentLANsPublicSubnetIsReached(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1|^2001:db8:1:(10:)?:2 (mark 1 )?should use home`, silentLAN)
	expectOnlyOwnSubnets(t, func() {})
}

func TestASilentLANWithASecondRouterIsNoUplinkWhileTheLineIsDown(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1|^gave up waiting: 2001:db8:1::2 uses home`, silentLAN)
	expectNoUplinkAtASecondRouter(t, func(*testing.T, *netns.Namespace) {})
}

func TestASilentLANIsWholeIfItsRouterStartsWithItsLineDown(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1|is not taken for a port of the LAN`, "a router whose client starts while its line is down keeps its LAN's hosts from each other's DNS and public IPv6, until one sends through it")
	if !isolate(t) {
		return
	}
	homeNetwork(t)
	ip(t, "link set lan down")
	if ports := testkit.Must(interfaces()).ports; ports[0].lan == nil {
		t.Errorf("%s is not taken for a port of the LAN", ports[0].name)
	}
}
