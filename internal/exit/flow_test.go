package exit

import (
	"net"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

func TestAFlowThatOnlyListensStaysOpen(t *testing.T) {
	r := newRig(t, nil)
	x := r.exits[0]
	feed := must(net.ListenUDP("udp", &net.UDPAddr{IP: localhost.AsSlice()}))
	defer feed.Close()
	to := must(dest.FromNetAddr(feed.LocalAddr())).Append(nil)
	p := r.play(x, r.account(fleet.Account{}))
	p.until("the flow", func() bool {
		_ = p.core.SendDatagram(x.now(), 1, to)
		return x.stats.flows.Load() == 1
	})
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
