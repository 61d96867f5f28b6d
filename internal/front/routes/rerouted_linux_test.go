package routes

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// marking is another firewall's chain that gives the machine's packets a mark, if they have none or if all is set.
func marking(hook *nftables.ChainHook, all bool) chain {
	var match []expr.Any
	if !all {
		match = meta(expr.MetaKeyMARK, 0, 0, 0, 0)
	}
	c := filter("marking", hook, nftables.ChainPolicyAccept, []rule{accept("mark", match, []expr.Any{
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, 1)}, &expr.Meta{Key: expr.MetaKeyMARK, Register: 1, SourceRegister: true},
	})})
	if hook == nftables.ChainHookOutput {
		c.Type = nftables.ChainTypeRoute
	}
	return c.at(*nftables.ChainPriorityMangle)
}

func TestAPacketThatAMarkRoutesAgainStaysOffTheUplink(t *testing.T) {
	if !isolate(t) {
		return
	}
	provider(t)
	ip(t, "route add default via 172.20.9.2 table 100")
	ip(t, "route add default via 2001:db8:9::2 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false))
	w := tap(t)
	_, client := serve(t)
	send := func() {
		for _, from := range []string{":0", "172.20.9.1:0", "[2001:db8:9::1]:0"} {
			c := listenIn(t, nil, from)
			sendTo(c, "172.20.9.2", dnsPort, "secret")
			for _, site := range sites {
				sendTo(c, site, 443, "secret")
			}
		}
	}
	for _, rank := range []string{"1001", "50"} {
		w.during(t, "with a rule at "+rank, func() {
			ip(t, "rule add fwmark 1 table 100 pref "+rank)
			ip(t, "-6 rule add fwmark 1 table 100 pref "+rank)
			send()
			awaitMend(t, client.(crasher).guard)
			send()
		})
	}
}

func TestAMarkStillLeadsToAnotherVPNsPrivateHosts(t *testing.T) {
	if !isolate(t) {
		return
	}
	office := attach(t, "vpn", 3)
	testkit.Check(t, office.IP("addr add 10.20.0.5 dev eth0"))
	ip(t, "route add default via 172.20.3.2 table 100")
	ip(t, "rule add pref 1001 fwmark 1 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false), masking(leavesBy("vpn")))
	serve(t, "vpn")
	program, host := listenIn(t, nil, "0.0.0.0:6310"), listenIn(t, office, "10.20.0.5:631")
	sendUntilHeard(t, program, "10.20.0.5", 631, host)
	sendUntilHeard(t, host, "172.20.3.1", 6310, program)
}

func TestAMarkThatIsSetLateStopsNoCarrier(t *testing.T) {
	if !isolate(t) {
		return
	}
	capture(t)
	for _, c := range []chain{marking(nftables.ChainHookOutput, true).at(100), marking(nftables.ChainHookPostrouting, true)} {
		testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, nil))
		addOtherFirewall(t, c)
		expect(t, "with a late mark", true, exempt, private...)
	}
}

func TestAPacketFromAnUnusualSourceStaysOffTheUplinkToo(t *testing.T) {
	if !isolate(t) {
		return
	}
	provider(t)
	ip(t, "addr add 169.254.7.7/16 dev wan")
	ip(t, "route add local 192.168.79.0/24 dev lo")
	ip(t, "route add default via 172.20.9.2 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false))
	w := tap(t)
	serve(t)
	w.during(t, "with an early rule", func() {
		ip(t, "rule add fwmark 1 table 100 pref 50")
		for _, from := range []string{"169.254.7.7:0", "192.168.79.5:0"} {
			sendTo(listenIn(t, nil, from), sites[0], 443, "secret")
		}
	})
}

// expectNoPrivatePacketAtASecondProvider gives the machine an address on a link whose default route is only in a mark's table.
func expectNoPrivatePacketAtASecondProvider(t *testing.T, address, gateway string) {
	if !isolate(t) {
		return
	}
	ip(t, "link add second up type veth")
	ip(t, "addr add dev second "+address)
	ip(t, "route add default via "+gateway+" table 100")
	ip(t, "route add 10.30.0.0/16 via "+gateway+" table 100")
	ip(t, "rule add pref 1001 fwmark 1 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false))
	serve(t)
	for to, leaves := range map[string]bool{"10.20.0.5": false, "10.30.0.5": true} {
		if _, err := listenIn(t, nil, ":0").WriteTo([]byte("x"), &net.UDPAddr{IP: net.ParseIP(to), Port: 631}); (err == nil) != leaves {
			t.Errorf("a datagram for %s left: %v (%v)", to, !leaves, err)
		}
	}
}

func TestAMarkSendsNoPrivatePacketToAProviderThatLeasesAnAddress(t *testing.T) {
	expectNoPrivatePacketAtASecondProvider(t, "192.168.8.2/24"+anHour, "192.168.8.1")
}

func TestAMarkSendsNoPrivatePacketToAProviderThatGaveAPublicAddress(t *testing.T) {
	expectNoPrivatePacketAtASecondProvider(t, "198.51.100.2/24", "198.51.100.1")
}

func TestAMarkSendsNoPrivatePacketToAProviderBehindAFixedPrivateAddress(t *testing.T) {
	expectNoPrivatePacketAtASecondProvider(t, "192.168.8.2/24", "192.168.8.1")
}

func TestAContainersPublishedPortForDNSOverTLSIsReached(t *testing.T) {
	if !isolate(t) {
		return
	}
	box := attach(t, "box", 1)
	addOtherFirewall(t, redirecting(map[string]string{"192.168.7.2": "172.20.1.2", "172.20.1.1": "192.168.7.1"}))
	serve(t)
	sendUntilHeard(t, listenIn(t, nil, ":0"), "192.168.7.2", dnsOverTLSPort, listenIn(t, box, ":853"))
	if _, err := listenIn(t, nil, ":0").WriteTo([]byte("x"), &net.UDPAddr{IP: net.ParseIP("172.20.1.1"), Port: dnsOverTLSPort}); err == nil {
		t.Error("the network's resolver is reached that way too")
	}
}

func TestALookUpAtAContainersPortOnLoopbackIsAnswered(t *testing.T) {
	if !isolate(t) {
		return
	}
	attach(t, "box", 1)
	addOtherFirewall(t, redirecting(map[string]string{"127.0.0.1": "172.20.1.2"}), masking(wasRedirected()))
	serve(t)
	c := dialFrom(t, nil, "udp", "127.0.0.1:53")
	ft.Send(t, c, string(testkit.Must(dnsstub.Query("site.test", dnsmessage.TypeA))))
	_, err := c.Read(make([]byte, 512))
	testkit.Check(t, err)
	if _, err := listenIn(t, nil, "127.0.0.1:0").WriteTo([]byte("x"), &net.UDPAddr{IP: net.ParseIP(sites[0]), Port: 443}); err == nil {
		t.Error("a socket on loopback reaches the Internet")
	}
}

// masking is another firewall's chain that masquerades some packets.
func masking(match []expr.Any) chain {
	return chain{
		nftables.Chain{Name: "masking", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource},
		[]rule{{"masquerade", append(match, &expr.Masq{})}},
	}
}

// redirecting is another firewall's chain that turns the machine's packets for some IPv4 addresses to others.
func redirecting(addrs map[string]string) chain {
	c := chain{Chain: nftables.Chain{Name: "redirecting", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityNATDest}}
	for from, to := range addrs {
		c.rules = append(c.rules, rule{from, append(goesTo(netip.MustParsePrefix(from+"/32")),
			&expr.Immediate{Register: 1, Data: netip.MustParseAddr(to).AsSlice()}, &expr.NAT{Type: expr.NATTypeDestNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: 1})})
	}
	return c
}

func TestAPrivatePacketStaysInThoughTheRulesAreFlushedAfterACrash(t *testing.T) {
	if !isolate(t) {
		return
	}
	_, crash := capture(t)
	crash()
	testkit.Check(t, eachFamily(family.unblock))
	expect(t, "after a crash and a flush", false, plain, "10.2.0.1:80", "[fd20::5]:80")
}

func TestWithNoClientAMarkSendsNoPrivatePacketToTheProvider(t *testing.T) {
	if !isolate(t) {
		return
	}
	internet, guest := provider(t), attachBoth(t, "box", 1, false)
	ip(t, "route add default via 172.20.9.2 table 100")
	ip(t, "route add default via 2001:db8:9::2 table 100")
	testkit.Check(t, Block())
	ip(t, "rule add pref 1001 fwmark 1 table 100")
	ip(t, "-6 rule add pref 1001 fwmark 1 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookPrerouting, false))
	c := listenIn(t, guest, ":0")
	testkit.Check(t, internet.IP("addr add 10.20.0.5 dev eth0\naddr add fd20::5 dev eth0 nodad"))
	heard := listenIn(t, internet, ":631")
	for range 2 { // the second time, every neighbour is known
		sendTo(c, "10.20.0.5", 631, "secret")
		sendTo(c, "fd20::5", 631, "secret")
		if others := sendUntilHeard(t, c, "172.20.9.2", 631, heard); others != nil {
			t.Errorf("the provider heard %v", others)
		}
	}
}

func TestTheFenceIsNotTakenForARuleThatSparesPrivateAddresses(t *testing.T) {
	if !isolate(t) {
		return
	}
	testkit.Check(t, Block())
	if spared := testkit.Must(interfaces()).policies; spared != nil {
		t.Errorf("a client that starts now spares %q", spared[0].comment)
	}
}

func TestAPacketFromALocalRouteStaysOffAnUplinkThatIsABridge(t *testing.T) {
	if !isolate(t) {
		return
	}
	for _, args := range []string{
		"link add up0 up type bridge", "link add port up master up0 type veth", "addr add 172.21.0.2/24 dev up0",
		"route add local 192.168.79.0/24 dev lo", "route add default via 172.21.0.1 table 100",
	} {
		ip(t, args)
	}
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false))
	serve(t)
	ip(t, "rule add fwmark 1 table 100 pref 50")
	if _, err := listenIn(t, nil, "192.168.79.5:0").WriteTo([]byte("x"), &net.UDPAddr{IP: net.ParseIP(sites[0]), Port: 443}); err == nil {
		t.Error("it left")
	}
}

func TestARuleWithNoMarkStillLeadsToAnOfficeThatLeasesAnAddress(t *testing.T) {
	if !isolate(t) {
		return
	}
	office := attach(t, "second", 3)
	ip(t, "addr change 172.20.3.1/24 dev second"+anHour)
	testkit.Check(t, office.IP("addr add 10.20.0.5 dev eth0"))
	ip(t, "route add default via 172.20.3.2 table 100")
	ip(t, "rule add pref 1001 dport 631 table 100")
	serve(t, "second")
	sendUntilHeard(t, listenIn(t, nil, ":0"), "10.20.0.5", 631, listenIn(t, office, ":631"))
}

func TestOnlyANamedLinksSecondGatewayTakesPrivatePackets(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "route add default via 192.168.7.254 table 100")
	ip(t, "rule add pref 1001 dport 631 table 100")
	_, crash := capture(t)
	expect(t, "unnamed", false, plain, "10.20.0.5:631")
	crash()
	awaitNoDevice(t)
	capture(t, "lan")
	expect(t, "named", true, plain, "10.20.0.5:631")
}

func TestARuleForASourceSendsNoPrivatePacketToTheProvider(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "route add default via 192.168.7.1 table 7")
	ip(t, "rule add pref 200 from 192.168.7.0/24 lookup 7")
	capture(t)
	fromTheLink := net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP("192.168.7.2")}}
	expect(t, "by source", false, fromTheLink, "10.20.0.5:631")
	expect(t, "by source", true, fromTheLink, local[0])
}
