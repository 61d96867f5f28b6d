package egress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
)

func TestNoFlowCanHaveThePortOfAQuery(t *testing.T) {
	resolver, cfg := listenUDP(t), loopback
	cfg.Resolver = udpAddr(resolver)
	e := New(cfg)
	for i := range 20 {
		connect(t, e, dest.Addr{Name: fmt.Sprint("private", i, ".test"), Port: 443}, 0)
		if from := hear(t, resolver); e.ports.ownsLocked(from.Port()) {
			t.Fatalf("a query left from port %d, where its late answer may meet a flow", from.Port())
		}
	}
}

func TestAnAccountLeavesQueryPortsToOthers(t *testing.T) {
	l, server := newLookups(portRange{61400, 61527}, new(portSet), 0, nil), udpAddr(listenUDP(t)).String()
	hog := accountLookups{l, member{Holder: 1}}
	for l.queries.Held(1) < 4 {
		defer testkit.Must(hog.DialResolver(t.Context(), netip.Addr{}, server)).Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), portRetry)
	defer cancel()
	if _, err := hog.DialResolver(ctx, netip.Addr{}, server); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("beyond its share, an account's query got %v", err)
	}
	testkit.Must(accountLookups{l, member{Holder: 2}}.DialResolver(t.Context(), netip.Addr{}, server)).Close()
}

func TestAServerIsHeardOnlyByAFlowThatHasAskedIt(t *testing.T) {
	m, resolver := &mapping{port: new(port)}, netip.MustParseAddrPort("192.0.2.1:53")
	if _, heard := m.source(resolver); heard {
		t.Error("a flow heard an answer that it had not asked for")
	}
	m.sending(resolver, dest.FromAddrPort(resolver))
	if _, heard := m.source(resolver); !heard {
		t.Error("a flow did not hear its own answer")
	}
}

func TestAFlowHearsEveryServerThatItHasAsked(t *testing.T) {
	m := &mapping{port: new(port)}
	for port := range uint16(4 * maxLabels) {
		m.sending(somePeer(port), dest.FromAddrPort(somePeer(port)))
	}
	for port := range uint16(4 * maxLabels) {
		if _, heard := m.source(somePeer(port)); !heard {
			t.Fatalf("the answer from port %d was dropped", port)
		}
	}
}

// namedServers are two of one name, on one port. The first has the name's A record,
// and the second its AAAA record, unless withdrawn is set.
func namedServers(t *testing.T, withdrawn *atomic.Bool) (f *Flow, o *owner, to dest.Addr, servers [2]*net.UDPConn) {
	servers[0] = listenUDP(t)
	to = dest.Addr{Name: "two.test", Port: udpAddr(servers[0]).Port()}
	second, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv6loopback, Port: int(to.Port)})
	if err != nil {
		t.Skip("needs the same port on ::1:", err)
	}
	t.Cleanup(func() { second.Close() })
	_ = second.SetDeadline(time.Now().Add(patience))
	servers[1] = second
	cfg := loopback
	cfg.Resolver = startResolver(t, func(kind dnsmessage.Type) netip.Addr {
		if kind == dnsmessage.TypeA || withdrawn.Load() {
			return udpAddr(servers[0]).Addr()
		}
		return netip.IPv6Loopback()
	})
	o = &owner{replies: make(chan []byte, 8)}
	o.drive(func() func(session.Time) session.Time { return nil }) // the test serves it, by its own clock
	f = start(t, New(cfg), new(keeper)).NewFlow(o)
	t.Cleanup(f.Close)
	return f, o, to, servers
}

// sendAt sends a datagram, and lets any look-up that it started end.
func sendAt(t *testing.T, f *Flow, now session.Time, to dest.Addr) {
	f.Send(now, to, nil)
	testkit.Eventually(t, "the look-up", func() bool { f.Serve(now); return f.names[f.findName(to)].answer == nil })
}

func TestUDPToANameLeavesADeadAddress(t *testing.T) {
	var withdrawn atomic.Bool
	f, o, to, servers := namedServers(t, &withdrawn)
	now := time.Second
	exchange := func(server *net.UDPConn) {
		sendAt(t, f, now, to)
		testkit.Must(server.WriteToUDPAddrPort(nil, hear(t, server)))
		testkit.Eventually(t, "the reply", func() bool { f.Serve(now); return len(o.replies) > 0 })
		if from, _, _ := dest.Decode(<-o.replies); from != to {
			t.Errorf("the reply came from %v", from)
		}
	}
	unanswered := func(server *net.UDPConn, count int, span time.Duration) {
		for range count {
			sendAt(t, f, now, to)
			hear(t, server)
			now += span
		}
	}
	unanswered(servers[0], 2, searchStep)
	exchange(servers[1])
	unanswered(servers[1], 100, searchStep) // no reason to leave one that has replied
	exchange(servers[1])
	withdrawn.Store(true)
	unanswered(servers[1], 2, silentFor) // nor is a pause, or a resolver that gives another in turn
	unanswered(servers[1], 100, searchStep)
	exchange(servers[1])
}

func TestAnOutageDoesNotEndAConversationWithAName(t *testing.T) {
	f, o, to, servers := namedServers(t, new(atomic.Bool))
	sendAt(t, f, time.Second, to)
	sendAt(t, f, time.Second+searchStep, to)
	now := time.Second + searchStep
	sendAt(t, f, now, to)
	testkit.Must(servers[1].WriteToUDPAddrPort(nil, hear(t, servers[1])))
	testkit.Eventually(t, "the reply", func() bool { f.Serve(now); return len(o.replies) > 0 })
	serverAfter := func(silence time.Duration) netip.AddrPort {
		now += silence
		sendAt(t, f, now, to)
		return f.names[0].addr
	}
	o.away += session.ResumeWindow
	if got := serverAfter(session.ResumeWindow); got != udpAddr(servers[1]) {
		t.Errorf("after an outage it went to %v", got)
	}
	if got := serverAfter(nameLife); got != udpAddr(servers[0]) {
		t.Errorf("after the program's own pause it went to %v, with no new look-up", got)
	}
}

func TestOneWayUDPToANameSettlesOnItsFirstAddress(t *testing.T) {
	f, _, to, servers := namedServers(t, new(atomic.Bool))
	for i := range 100 {
		sendAt(t, f, time.Duration(1+i)*searchStep, to)
		if i == 2 || i == 3 {
			hear(t, servers[1])
		} else {
			hear(t, servers[0])
		}
	}
}

func TestAFlowKeepsTheNameThatItIsUsing(t *testing.T) {
	var queries atomic.Int32
	cfg, server, o := loopback, listenUDP(t), new(owner)
	cfg.Resolver = startResolver(t, func(kind dnsmessage.Type) netip.Addr {
		if kind == dnsmessage.TypeA { // a look-up whose answer is late asks for the other family too
			queries.Add(1)
		}
		return udpAddr(server).Addr()
	})
	o.drive(func() func(session.Time) session.Time { return nil })
	f := start(t, New(cfg), new(keeper)).NewFlow(o)
	defer f.Close()
	const others = maxNames + 8
	for i := range others {
		now := time.Duration(1+i) * time.Millisecond
		sendAt(t, f, now, dest.Addr{Name: "call.test", Port: udpAddr(server).Port()})
		sendAt(t, f, now, dest.Addr{Name: fmt.Sprintf("other%d.test", i), Port: udpAddr(server).Port()})
	}
	if got := queries.Load(); got != 1+others {
		t.Errorf("%d look-ups of %d names", got, 1+others)
	}
}

// The exit has lost the address from which it sends IPv4. To choose sends nothing.
func TestAnAddressWithNoRouteIsNotChosenForUDP(t *testing.T) {
	cfg := loopback
	cfg.Source, cfg.Allow = netip.MustParseAddr("198.51.100.254"), []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
	cfg.Resolver = startResolver(t, resolveTo("198.51.100.7"))
	if to, err := New(cfg).chooseUDP(t.Context(), member{Holder: 1}, dest.Addr{Name: "far.test", Port: 9000}, func(netip.AddrPort) bool { return true }); !errors.Is(err, syscall.EADDRNOTAVAIL) {
		t.Errorf("chose %v, %v", to, err)
	}
}

func TestALookUpGivesOutNoAddressThatIsForbidden(t *testing.T) {
	resolver, cfg := listenUDP(t), loopback
	cfg.Resolver = udpAddr(resolver)
	go testkit.ServeDNS(resolver, func(q dnsmessage.Question) netip.Addr {
		addr, _ := netip.ParseAddr(map[string]string{"open.test.": "127.0.0.1", "inside.test.": "10.0.0.1", "six.test.": "2001:db8::1"}[q.Name.String()])
		return addr
	})
	e := New(cfg)
	for name, want := range map[string]string{"open.test": "{true [127.0.0.1] false}", "inside.test": "{true [] false}", "six.test": "{true [] false}", "none.test": "{false [] true}", `no\name.test`: "{false [] false}"} {
		found, err := e.find(t.Context(), name, new(Dials), 0)
		if found, ok := dest.DecodeFound(found.Append(nil)); fmt.Sprint(found) != want || !ok || err != nil {
			t.Errorf("%s: %v, %v", name, found, err)
		}
	}
}
