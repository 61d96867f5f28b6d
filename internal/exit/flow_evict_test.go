package exit

import (
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

// A mute is an association that sends nothing.
type mute struct{ Association }

func (mute) Send(session.Time, dest.Addr, []byte) {}

func TestABurstOfLookUpsDisplacesNoCall(t *testing.T) {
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
	for _, c := range []struct {
		pressure float64
		kept     int
	}{{0, maxFlows}, {sparePressure, assuredFlows}} {
		p, _ := startFlow(t)
		p.to.update(func(s *live, _ session.Time) {
			m := s.exit.memory
			taken := int64(c.pressure * float64(m.floorLimit))
			m.floors.Add(taken)
			defer m.floors.Add(-taken)
			for id := range session.FlowID(maxFlows + 10) {
				if s.openFlow(2+id) == nil {
					t.Error("a flow was refused")
					return
				}
			}
			if len(s.flows) != c.kept {
				t.Errorf("at a pressure of %v it keeps %d flows, want %d", c.pressure, len(s.flows), c.kept)
			}
		})
	}
}

type shortOfPorts struct{ Egress }

func (shortOfPorts) SparesPorts(fleet.AccountID) bool { return false }

func TestAnAccountThatIsShortOfPortsKeepsOnlyTheAssuredFlows(t *testing.T) {
	p, _ := startFlow(t)
	p.to.update(func(s *live, _ session.Time) {
		s.exit.env.Egress = shortOfPorts{s.exit.env.Egress}
		for id := range session.FlowID(assuredFlows + 10) {
			s.openFlow(2 + id)
		}
		if len(s.flows) != assuredFlows {
			t.Errorf("it keeps %d flows", len(s.flows))
		}
	})
}
