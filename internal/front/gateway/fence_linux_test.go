package gateway

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

func listenOn(t *testing.T, host *netns.Namespace) (l *net.TCPListener) {
	testkit.Check(t, host.Do(func() (err error) {
		l, err = net.ListenTCP("tcp", &net.TCPAddr{Port: 80})
		return err
	}))
	t.Cleanup(func() { l.Close() })
	return l
}

func expectOutside(t *testing.T, f *fence, want bool, destinations ...string) {
	t.Helper()
	for _, to := range destinations {
		if f.IsOutside(t.Context(), netip.MustParseAddrPort(to)) != want {
			t.Errorf("%s: want outside to be %v", to, want)
		}
	}
}

func TestARoutersPublicAddressIsNotOutsideThoughNobodyNamedIt(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	router := above(t, machine, "192.168.1", 1)
	site := above(t, router, "203.0.113", 2)
	listenOn(t, router)
	served := listenOn(t, site)
	f := &fence{home: newHome()}
	expectOutside(t, f, false, "203.0.113.2:80", "203.0.113.2:81", "[2001:db8:2::2]:80", "[2001:db8:2::2]:81")
	for port := 80; port < 100; port++ { // more than the router reports on
		expectOutside(t, f, true, fmt.Sprint("203.0.113.1:", port), fmt.Sprint("[2001:db8:2::1]:", port))
	}
	testkit.Check(t, served.SetDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := served.Accept(); !os.IsTimeout(err) {
		t.Error("the site accepted a probe:", err)
	}
}

func TestTheOuterOfTwoRoutersIsNotOutside(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	modem := above(t, above(t, machine, "192.168.1", 1), "192.168.2", 2)
	listenOn(t, modem)
	listenOn(t, above(t, modem, "203.0.113", 3))
	f := &fence{home: newHome()}
	expectOutside(t, f, false, "203.0.113.2:80", "[2001:db8:3::2]:80")
	expectOutside(t, f, true, "203.0.113.1:80", "[2001:db8:3::1]:80")
}

func TestARouterIsNotOutsideIfTheShortProbesAreLost(t *testing.T) {
	testkit.Slow(t)
	if ranIsolated(t) {
		return
	}
	router := above(t, machine, "192.168.1", 1)
	listenOn(t, router)
	listenOn(t, above(t, router, "203.0.113", 2))
	const loss = "table inet loss { chain in { type filter hook prerouting priority 0; ip ttl 1 drop; meta l4proto tcp ip6 hoplimit 1 drop; }; }"
	if err := router.NFT(loss); err != nil {
		t.Skip(err)
	}
	f := &fence{home: newHome()}
	expectOutside(t, f, false, "203.0.113.2:80", "[2001:db8:2::2]:80")
	expectOutside(t, f, true, "203.0.113.1:80", "[2001:db8:2::1]:80")
}

func TestARouterThatRejectsTCPIsNotTakenToForwardIt(t *testing.T) {
	testkit.Slow(t)
	if ranIsolated(t) {
		return
	}
	router := above(t, machine, "192.168.1", 1)
	site := above(t, router, "203.0.113", 2)
	const firewall = "table inet wall { chain in { type filter hook input priority 0; meta l4proto tcp %s; }; }"
	if err := errors.Join(router.NFT(firewall, "reject with icmpx host-unreachable"), site.NFT(firewall, "drop")); err != nil {
		t.Skip(err)
	}
	f := &fence{home: newHome()}
	expectOutside(t, f, true, "203.0.113.1:5060", "[2001:db8:2::1]:5060") // which serves only UDP
	expectOutside(t, f, false, "203.0.113.2:5060", "[2001:db8:2::2]:5060")
}

func TestWhatHasARouteOfItsOwnOrSharesTheSiteIsNotOutside(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	far := above(t, above(t, machine, "192.168.1", 1), "203.0.113", 2)
	testkit.Check(t, far.IP("addr add 198.51.100.1 dev lo\naddr add 198.51.100.129 dev lo\naddr add 2001:db8:77::1 dev lo"))
	testkit.Check(t, machine.IP("route add 198.51.100.0/25 via 192.168.1.1 table 7\nroute add 2001:db8:77::/64 dev wan"))
	f := &fence{home: newHome()}
	expectOutside(t, f, true, "198.51.100.129:80")
	for _, addr := range []string{"198.51.100.1", "2001:db8:77::1", "2001:db8:1:7::1", "2001:db8:64::192.168.1.1"} {
		if !f.home.mayHave(netip.MustParseAddr(addr)) {
			t.Error(addr, "is not taken for the home's")
		}
	}
	expectOutside(t, f, false, "198.51.100.1:80")
}

func TestManyPeersThatIgnoreTCPAreAllOutside(t *testing.T) {
	testkit.Slow(t)
	if ranIsolated(t) {
		return
	}
	site := above(t, above(t, machine, "192.168.1", 1), "203.0.113", 2)
	if err := site.NFT("table inet quiet { chain in { type filter hook input priority 0; meta l4proto tcp drop; }; }"); err != nil {
		t.Skip(err)
	}
	const peers = 12
	f := &fence{home: newHome()}
	var outside atomic.Int64
	var probes sync.WaitGroup
	for i := range uint16(peers) {
		probes.Go(func() {
			if f.IsOutside(t.Context(), netip.AddrPortFrom(netip.MustParseAddr("203.0.113.1"), 9000+i)) {
				outside.Add(1)
			}
		})
	}
	probes.Wait()
	if n := outside.Load(); n == 0 {
		t.Error("no peer was taken to be outside")
	} else if n < peers {
		testkit.KnownFailure(t, "a gateway's probes use up its router's ICMP, so direct peers that ignore TCP take the tunnel", fmt.Sprint(n, " were outside"))
	}
}
