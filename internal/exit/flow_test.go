package exit

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/upgrade"
)

// startFlow returns a session with one UDP flow, and the encoded address of its peer.
func startFlow(t *testing.T) (*player, []byte) {
	r := newRig(t, nil)
	x := r.exits[0]
	feed := must(net.ListenUDP("udp", &net.UDPAddr{IP: localhost.AsSlice()}))
	t.Cleanup(func() { feed.Close() })
	to := must(dest.FromNetAddr(feed.LocalAddr())).Append(nil)
	p := r.play(x, r.account(fleet.Account{}))
	p.until("the flow", func() bool {
		_ = p.core.SendDatagram(x.now(), 1, to)
		return x.stats.flows.Load() == 1
	})
	return p, to
}

func TestAnOlderProcessLetsGoOfAFlowThatHasLongBeenSilent(t *testing.T) {
	testkit.KnownIssue(t, `it still holds the flow`, "after an upgrade, a UDP socket that stays open keeps the exit's old process running, however long it is silent")
	p, _ := startFlow(t)
	x := p.to
	x.family.head.Store(linkTo(t, func(upgrade.Kind, []byte) error { return nil }))
	defer x.family.head.Store(nil)
	x.update(func(s *live, now session.Time) { s.closeIdleFlows(now + 24*time.Hour) })
	if x.stats.flows.Load() > 0 {
		t.Error("it still holds the flow after a silent day")
	}
}

func TestAFlowThatOnlyListensStaysOpen(t *testing.T) {
	testkit.Slow(t)
	p, to := startFlow(t)
	x := p.to
	survives := func(f func(s *live, later session.Time)) bool {
		x.update(func(s *live, now session.Time) {
			later := now + 2*flowIdle
			f(s, later)
			s.closeIdleFlows(later)
		})
		return x.stats.flows.Load() == 1
	}
	if !survives(func(*live, session.Time) {}) {
		t.Fatal("a silent flow was closed, with memory to spare")
	}
	x.memory.floors.Add(x.memory.floorLimit)
	defer x.memory.floors.Add(-x.memory.floorLimit)
	if !survives(func(s *live, later session.Time) {
		s.turnAt = later
		s.flows[1].Deliver(to)
		s.turnAt = 0
	}) {
		t.Fatal("a flow that gets replies was closed")
	}
	if survives(func(s *live, later session.Time) { s.flows[1].usedAt = later - flowIdle - 1 }) {
		t.Error("a silent flow was kept, with no memory to spare")
	}
}

func TestADatagramThatWaitsForItsNameOutlivesItsFlow(t *testing.T) {
	testkit.Slow(t)
	listen := func() *net.UDPConn {
		c := must(net.ListenUDP("udp", &net.UDPAddr{IP: localhost.AsSlice()}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	server := func() (port uint16, arrived func() bool) {
		c, got := listen(), new(atomic.Bool)
		go func() {
			_, err := c.Read(make([]byte, 1))
			got.Store(err == nil)
		}()
		return c.LocalAddr().(*net.UDPAddr).AddrPort().Port(), got.Load
	}
	resolver, answer := listen(), make(chan struct{})
	go testkit.ServeDNS(resolver, func(dnsmessage.Question) netip.Addr { <-answer; return localhost })
	r := newRig(t, func(s *nodefile.Settings) { s.Resolver = resolver.LocalAddr().(*net.UDPAddr).AddrPort() })
	x := r.exits[0]
	p := r.play(x, r.account(fleet.Account{}))
	port, arrived := server()
	// An exit that has heard no relay is slow to give its first port.
	p.until("a first datagram", func() bool {
		_ = p.core.SendDatagram(x.now(), 1, dest.FromAddrPort(netip.AddrPortFrom(localhost, port)).Append(nil))
		return arrived()
	})
	port, arrived = server()
	_ = p.core.SendDatagram(x.now(), 2, dest.Addr{Name: "log.test", Port: port}.Append(nil))
	p.until("the flow", func() bool { return x.stats.flows.Load() == 2 })
	p.core.CloseFlow(x.now(), 2)
	p.core.CloseFlow(x.now(), 1)
	p.until("the closes", func() bool { return x.stats.flows.Load() < 2 })
	close(answer)
	p.until("the datagram, and the flow's end", func() bool { return arrived() && x.stats.flows.Load() == 0 })
}

func TestAnAccountIsChargedForTheRepliesThatLeave(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x, server := r.exits[0], must(net.ListenUDP("udp", &net.UDPAddr{IP: localhost.AsSlice()}))
	defer server.Close()
	const size = 100
	go func() {
		if _, from, err := server.ReadFrom(make([]byte, 1)); err == nil {
			_, _ = server.WriteTo(make([]byte, size), from)
		}
	}()
	p := r.play(x, r.account(fleet.Account{}))
	p.until("the charge", func() bool {
		_ = p.core.SendDatagram(x.now(), 1, must(dest.FromNetAddr(server.LocalAddr())).Append(nil))
		return x.stats.bytesDown.Load() > 0
	})
	if charged := x.stats.bytesDown.Load(); charged != size {
		t.Errorf("a reply of %d bytes was charged as %d", size, charged)
	}
}

func TestAFlowThatListensOutlivesACrowdOfLaterOnes(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, _ session.Time) {
		for id := range session.FlowID(512) {
			if f := s.openFlow(2 + id); f != nil {
				f.usedAt = session.Never
			}
		}
		if s.flows[1] == nil {
			t.Error("the first flow was closed")
		}
	})
}

func TestAFlowThatListensOutlivesACrowdAtABusyExit(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, _ session.Time) {
		m := s.exit.memory
		m.floors.Add(m.floorLimit / 2)
		defer m.floors.Add(-m.floorLimit / 2)
		for id := range session.FlowID(512) {
			if f := s.openFlow(2 + id); f != nil {
				f.usedAt = session.Never
			}
		}
		if s.flows[1] == nil {
			t.Error("the first flow was closed")
		}
	})
}
