package exit

import (
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// A mute is an association that sends nothing.
type mute struct{ Association }

func (mute) Send(session.Time, dest.Addr, []byte) {}

func TestABurstOfLookUpsDisplacesNoCall(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, now session.Time) {
		last := session.FlowID(1)
		open := func(n int, ports ...uint16) {
			for range n {
				last++
				f := s.openFlow(last)
				if f == nil {
					t.Error("a flow was refused")
					return
				}
				f.Association = mute{f.Association}
				for _, port := range ports {
					s.onDatagram(now, last, dest.FromAddrPort(netip.AddrPortFrom(localhost, port)).Append(nil))
				}
			}
		}
		open(1, 3478, 53)
		if open(2*maxFlows, 53); s.flows[1] == nil || s.flows[2] == nil {
			t.Error("look-ups displaced a call")
		}
		open(maxFlows, 3478)
		open(10, 53)
		if s.flows[last-9] == nil {
			t.Error("a look-up was displaced, though older flows hold most places")
		}
	})
}

func TestFlowsBeyondTheAssuredStayOnlyWhileThereIsRoom(t *testing.T) {
	testkit.Slow(t)
	for _, kept := range []int{maxFlows, assuredFlows} {
		p, _ := startFlow(t)
		p.to.update(func(s *live, _ session.Time) {
			m := s.exit.memory
			var taken int64
			if kept == assuredFlows { // the account is left a little less than the margin
				pressure := float64(admission.ManySockets-m.pressure()) - (assuredFlows+flowMargin/2)/float64(2*m.socketLimit())
				taken = int64(pressure*float64(m.floorLimit)) - assuredFlows*flowCost
			}
			m.floors.Add(taken)
			defer m.floors.Add(-taken)
			for id := range session.FlowID(maxFlows + 10) {
				if s.openFlow(2+id) == nil {
					t.Error("a flow was refused")
					return
				}
			}
			if len(s.flows) != kept {
				t.Errorf("at a pressure of %v it keeps %d flows, want %d", m.pressure(), len(s.flows), kept)
			}
		})
	}
}

func TestAFullExitTellsTheClientOfAFlowThatItRefuses(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, now session.Time) {
		m := s.exit.memory
		m.floors.Add(m.floorLimit)
		defer m.floors.Add(-m.floorLimit)
		for range 3 {
			s.onDatagram(now, 2, dest.FromAddrPort(netip.AddrPortFrom(localhost, 3478)).Append(nil))
		}
	})
	p.until("word of the refusal", func() bool { return p.notes[join.NoteEvicted] != nil })
	if told := join.ParseEvicted(p.notes[join.NoteEvicted]); !slices.Equal(told, join.Evicted{2}) {
		t.Errorf("the client was told of flows %v", told)
	}
}

type shortOfPorts struct{ Egress }

func (shortOfPorts) SparesPorts(fleet.AccountID) bool { return false }

func TestAnAccountThatIsShortOfPortsKeepsOnlyTheAssuredFlows(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, _ session.Time) {
		s.exit.env.Egress = shortOfPorts{s.exit.env.Egress}
		for id := range session.FlowID(assuredFlows + 10) {
			s.openFlow(2 + id).usedAt = session.Never
		}
		if len(s.flows) != assuredFlows {
			t.Errorf("it keeps %d flows", len(s.flows))
		}
	})
	p.until("word of the first flow's end", func() bool { return slices.Contains(join.ParseEvicted(p.notes[join.NoteEvicted]), 1) })
}

// noMorePorts refuses each new flow its port.
type noMorePorts struct{ shortOfPorts }

type portless struct{ egress.FlowOwner }

func (portless) Reserve() bool { return false }

func (e noMorePorts) NewFlow(o egress.FlowOwner) Association { return e.Egress.NewFlow(portless{o}) }

func TestTheClientIsToldOfAFlowThatGetsNoPortOrLookUp(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, now session.Time) {
		s.exit.env.Egress = noMorePorts{shortOfPorts{s.exit.env.Egress}}
		s.onDatagram(now, 2, dest.FromAddrPort(netip.AddrPortFrom(localhost, 3478)).Append(nil))
		s.onDatagram(now, 3, dest.Addr{Name: "calls.example", Port: 3478}.Append(nil))
	})
	p.until("word of the refusals", func() bool { return p.notes[join.NoteEvicted] != nil })
	if told := join.ParseEvicted(p.notes[join.NoteEvicted]); !slices.Equal(told, join.Evicted{2, 3}) {
		t.Errorf("the client was told of flows %v", told)
	}
}

func TestFlowsThatGetNoPortDisplaceNoneThatWorks(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, now session.Time) {
		s.exit.env.Egress = noMorePorts{shortOfPorts{s.exit.env.Egress}}
		for id := range session.FlowID(2 * assuredFlows) {
			s.onDatagram(now+1, 2+id, dest.FromAddrPort(netip.AddrPortFrom(localhost, 3478)).Append(nil))
		}
		if s.flows[1] == nil {
			t.Error("the flow that had a port was closed")
		}
	})
}

func TestOneUsersFlowsDisplaceNoneOfAnothers(t *testing.T) {
	testkit.Slow(t)
	p, _ := startFlow(t)
	p.to.update(func(s *live, now session.Time) {
		s.exit.env.Egress = shortOfPorts{s.exit.env.Egress}
		call := s.openFlow(session.NewFlowID(2, 1))
		for n := range uint64(3 * assuredFlows) {
			s.openFlow(session.NewFlowID(1, 1+n)).usedAt = now
		}
		if s.flows[call.id] == nil || len(s.flows) != assuredFlows {
			t.Errorf("of %d flows, the quiet user has %d", len(s.flows), len(s.usersFlows[2]))
		}
	})
}
