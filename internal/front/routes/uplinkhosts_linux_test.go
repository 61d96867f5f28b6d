package routes

import (
	"net"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestALeaseIsRenewedByTheUplink(t *testing.T) {
	if !isolate(t) {
		return
	}
	internet := provider(t)
	testkit.Check(t, internet.IP("addr add 10.20.0.5 dev eth0"))
	before := ip(t, "rule")
	_, client := serve(t)
	dhclient, server := listenIn(t, nil, "0.0.0.0:68"), listenIn(t, internet, "0.0.0.0:67")
	for _, addr := range []string{outside[0], "10.20.0.5"} {
		sendUntilHeard(t, dhclient, addr, 67, server)
	}
	sendUntilHeard(t, listenIn(t, internet, outside[0]+":0"), "172.20.9.1", 68, dhclient)
	expectByDevice(t, outside[0]+" ipproto udp sport 69 dport 67", outside[0]+" ipproto udp sport 68 dport 68", outside[0]+" ipproto tcp sport 68 dport 67")
	if _, err := listenIn(t, nil, ":546").WriteTo([]byte("renew"), &net.UDPAddr{IP: net.ParseIP(outside[1]), Port: 547}); err == nil {
		t.Error("a renewal of IPv6 takes the device")
	}
	testkit.Check(t, client.Close())
	awaitNoDevice(t)
	if testkit.Check(t, Unblock()); ip(t, "rule") != before {
		t.Errorf("rules were left:\n%s", ip(t, "rule"))
	}
}

func join(t *testing.T, group string, port int) net.PacketConn {
	c := testkit.Must(net.ListenMulticastUDP("udp", testkit.Must(net.InterfaceByName("wan")), &net.UDPAddr{IP: net.ParseIP(group), Port: port}))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAPublicNeighboursSearchReachesNoProgram(t *testing.T) {
	if !isolate(t) {
		return
	}
	internet := provider(t)
	serveKnowingSockets(t)
	testkit.Check(t, internet.IP("addr add fd09::2/64 dev eth0 nodad\nroute add 224.0.0.0/4 dev eth0"))
	for i, group := range []string{"239.255.255.250", "224.0.0.1", "ff02::1", "ff05::c", "ff05::2", "ff05::1:3", "ff05::fb"} {
		public, private := outside[0], "172.20.9.2"
		if netip.MustParseAddr(group).Is6() {
			public, private = outside[1], "fd09::2"
		}
		program, neighbour := join(t, group, 1900+i), listenIn(t, internet, net.JoinHostPort(private, "0"))
		sendUntilHeard(t, neighbour, group, 1900+i, program)
		sendTo(listenIn(t, internet, net.JoinHostPort(public, "0")), group, 1900+i, "search")
		if heard := sendUntilHeard(t, neighbour, group, 1900+i, program); heard != nil {
			t.Errorf("by %s, a program heard %v", group, heard)
		}
	}
}

func TestAServiceThatTheFirewallTranslatesToAContainerIsReached(t *testing.T) {
	if !isolate(t) {
		return
	}
	box := attach(t, "box", 1)
	addOtherFirewall(t, redirecting(map[string]string{"10.43.0.10": "172.20.1.2"}))
	var listener net.Listener
	testkit.Check(t, box.Do(func() (err error) { listener, err = net.Listen("tcp", ":8000"); return err }))
	defer listener.Close()
	serve(t)
	c := dialFrom(t, nil, "tcp", "10.43.0.10:8000")
	ft.Send(t, testkit.Must(listener.Accept()), "hello")
	ft.Expect(t, c, "hello")
}

func TestTheMachinesProgramsHearEachOthersSearches(t *testing.T) {
	if !isolate(t) {
		return
	}
	provider(t)
	ip(t, "addr add 203.0.113.7/24 dev wan")
	serveKnowingSockets(t)
	sendUntilHeard(t, listenIn(t, nil, "203.0.113.7:0"), "239.255.255.250", 1900, join(t, "239.255.255.250", 1900))
	sendUntilHeard(t, listenIn(t, nil, "[2001:db8:9::1]:0"), "ff05::c", 1901, join(t, "ff05::c", 1901))
}

func TestWithNoClientALeaseIsRenewedAtAPrivateServerOffTheLink(t *testing.T) {
	testkit.KnownIssue(t, `^exit status 1$|^a renewal at 10\.20\.0\.5: .*no route to host$`, `after "kill-switch on" with no client, a lease cannot be renewed at a private server off the link`)
	if !isolate(t) {
		return
	}
	testkit.Check(t, Block())
	dhclient := listenIn(t, nil, "0.0.0.0:68")
	for _, server := range []string{"10.20.0.5", "192.168.7.1", "198.51.100.1", "255.255.255.255"} {
		if _, err := dhclient.WriteTo([]byte("renew"), &net.UDPAddr{IP: net.ParseIP(server), Port: 67}); err != nil {
			t.Errorf("a renewal at %s: %v", server, err)
		}
	}
}
