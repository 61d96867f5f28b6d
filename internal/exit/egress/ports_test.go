package egress

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// A call is a flow that has sent one datagram to a peer.
type call struct {
	drivenFlow
	port netip.AddrPort // as the peer saw it; zero if nothing was sent
}

func place(t *testing.T, e *Egress, account fleet.AccountID, peer *net.UDPConn) call {
	t.Helper()
	o := &owner{user: User{Account: account}, replies: make(chan []byte, 64)}
	c := call{drivenFlow: newFlow(e, o)}
	t.Cleanup(c.Close)
	if c.Send(dest.FromAddrPort(udpAddr(peer)), nil); o.sockets.Load() > 0 {
		c.port = hear(t, peer)
	}
	return c
}

func hear(t *testing.T, peer *net.UDPConn) netip.AddrPort {
	t.Helper()
	_, from, err := peer.ReadFromUDPAddrPort(make([]byte, 64))
	if err != nil {
		t.Fatal(err)
	}
	return from
}

// expect has a peer send to the call, which must be the next thing that it gets.
func (c call) expect(t *testing.T, peer *net.UDPConn) {
	t.Helper()
	testkit.Must(peer.WriteToUDPAddrPort([]byte("yours"), c.port))
	select {
	case got := <-c.replies:
		if want := append(dest.FromAddrPort(udpAddr(peer)).Append(nil), "yours"...); !bytes.Equal(got, want) {
			t.Fatalf("the flow got %q, want %q", got, want)
		}
	case <-time.After(patience):
		t.Fatal("the flow got nothing")
	}
}

func stray(peer *net.UDPConn, to netip.AddrPort) {
	testkit.Must(peer.WriteToUDPAddrPort([]byte("for the earlier flow"), to))
}

func withPorts(t *testing.T, n int) *Egress {
	cfg := loopback
	cfg.Descriptors = 3 * n
	return start(t, New(cfg), new(keeper))
}

// dealing makes a certain port the only one that is reserved.
func dealing(e *Egress, port netip.AddrPort) {
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	e.ports.queue.reserved, e.ports.queue.idle = []uint16{port.Port()}, nil
}

func TestNoFlowGetsAnEarlierFlowsDatagrams(t *testing.T) {
	e, talker := withPorts(t, 400), listenUDP(t)
	var closed []netip.AddrPort
	for account := range fleet.AccountID(200) {
		c := place(t, e, account, talker)
		closed = append(closed, c.port)
		c.Close()
	}
	reused := 0
	for i := range fleet.AccountID(1500) {
		peer := listenUDP(t)
		c := place(t, e, 1000+i, peer)
		if slices.Contains(closed, c.port) {
			reused++
			stray(talker, c.port)
		}
		c.expect(t, peer)
		c.Close()
		peer.Close()
	}
	if reused == 0 || e.Strays() != uint64(reused) {
		t.Errorf("%d flows had a talker's port, and %d datagrams were dropped", reused, e.Strays())
	}
}

func TestPortIsKeptFromAPeerForAsLongAsItSends(t *testing.T) {
	e, talker := withPorts(t, 1), listenUDP(t)
	first := place(t, e, 1, talker)
	first.Close()
	now, watched := time.Now(), e.ports.watched.Front().Value.(*port)
	for range 100 {
		stray(talker, first.port)
		testkit.Eventually(t, "the datagram to arrive", watched.Readable)
		now = now.Add(quietFor)
		e.ports.settle(now)
		if c := place(t, e, 2, talker); c.port.IsValid() {
			t.Fatalf("another account's flow to the same peer got port %v", c.port)
		}
	}
	if r := e.ports.quota.Report(); r.Drops == 0 || r.Blamed != fleet.AccountID(1).String() {
		t.Errorf("the refusals were reported as %v", r)
	}
	e.ports.settle(now.Add(quietFor))
	dealing(e, first.port)
	c := place(t, e, 2, talker)
	if c.port != first.port {
		t.Fatalf("once the peer was quiet the flow got port %v, want %v", c.port, first.port)
	}
	c.expect(t, talker)
}

func TestReusedPortTakesStrangersButNoFormerPeer(t *testing.T) {
	e, former, server, stranger := withPorts(t, 4), listenUDP(t), listenUDP(t), listenUDP(t)
	first := place(t, e, 1, former)
	first.Close()
	e.ports.settle(time.Now().Add(quietFor))
	reserved := slices.Clone(e.ports.queue.reserved)
	dealing(e, first.port)

	c := place(t, e, 2, server)
	e.ports.queue.reserved = reserved
	if c.port != first.port {
		t.Fatalf("the flow got port %v, want %v", c.port, first.port)
	}
	stray(former, c.port)
	c.expect(t, stranger)

	// The former peer has shown that it still sends, so it needs another port.
	c.Send(dest.FromAddrPort(udpAddr(former)), nil)
	stray(former, first.port)
	if c.port = hear(t, former); c.port == first.port {
		t.Fatal("the flow took up with a former peer of its port")
	}
	c.expect(t, former)
}

func TestBusyAccountReusesItsOwnPorts(t *testing.T) {
	e, server := withPorts(t, 8), listenUDP(t)
	var own []netip.AddrPort
	for c := place(t, e, 1, server); c.port.IsValid(); c = place(t, e, 1, server) {
		own = append(own, c.port)
		c.Close()
	}
	place(t, e, 2, server).expect(t, server)
	p, _ := e.ports.open(time.Now().Add(ownQuietFor), User{Account: 1}, netip.IPv4Unspecified(), setOf(udpAddr(server)))
	if len(own) != 4 || p == nil || p.local.Port() != own[0].Port() {
		t.Fatalf("the account had ports %v of 8, and then got %+v", own, p)
	}
	p.close()
}

func TestAnAccountOpensPortsAtALimitedRate(t *testing.T) {
	e, now, opened := withPorts(t, 4), time.Now(), 0
	open := func(account fleet.AccountID) bool {
		peer := setOf(netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(opened)))
		p, _ := e.ports.open(now, User{Account: account}, netip.IPv4Unspecified(), peer)
		if p != nil {
			e.ports.retire(now, p, peerSet{})
		}
		return p != nil
	}
	for opened <= openBurst && open(1) {
		opened++
	}
	if opened != openBurst || !open(2) {
		t.Errorf("an account opened %d ports at once, or shut out another", opened)
	}
}

func TestExitsOnOneAddressNeverUseEachOthersPorts(t *testing.T) {
	const exits, peer = 3, 9
	used := map[uint16]uint16{}
	for self := range uint16(exits) {
		e := withPorts(t, 10_000)
		for other := range uint16(exits) {
			if other != self {
				e.ShareAddress(self, other)
			}
		}
		for range 500 {
			p := openPort(t, e, time.Now(), 0, peer)
			if by, ok := used[p.local.Port()]; ok && by != self {
				t.Fatalf("exits %d and %d both had port %d", by, self, p.local.Port())
			}
			used[p.local.Port()] = self
			p.close() // as a crash would
		}
	}
}

func TestRepliesBearTheNameThatWasUsed(t *testing.T) {
	cfg := loopback
	cfg.Resolver = startResolver(t, resolveTo("127.0.0.1"))
	o, server := &owner{replies: make(chan []byte, 1)}, listenUDP(t)
	f := newFlow(start(t, New(cfg), new(keeper)), o)
	defer f.Close()
	port := udpAddr(server).Port()
	names := []dest.Addr{{Name: "one.test", Port: port}, dest.FromAddrPort(udpAddr(server)), {Name: "two.test", Port: port}}
	var sources []netip.AddrPort
	for _, name := range names {
		f.Send(name, nil)
		sources = append(sources, hear(t, server))
	}
	for i, name := range names {
		testkit.Must(server.WriteToUDPAddrPort(nil, sources[i]))
		if got, _, _ := dest.Decode(<-o.replies); got != name {
			t.Errorf("the reply to %v came from %v", name, got)
		}
	}
}
