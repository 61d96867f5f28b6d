package driver

import (
	"iter"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// A recorder is a machine on which no dial is answered.
type recorder struct {
	dials []pilot.CarrierID
	calls []string
}

func (r *recorder) Dial(out pilot.Output) { r.dials = append(r.dials, out.Carrier) }
func (r *recorder) Log(e report.Event)    { r.calls = append(r.calls, string(e.Name)) }
func (*recorder) Close(pilot.CarrierID)   {}
func (*recorder) Transmit(pilot.Time)     {}
func (*recorder) Save(pilot.OutputKind)   {}
func (*recorder) Traffic(session.Event)   {}
func (*recorder) SetTimer(time.Duration)  {}
func (*recorder) Stopped()                {}

func (r *recorder) Addresses() []netip.Addr {
	r.calls = append(r.calls, "addresses")
	return nil
}

func (*recorder) Sockets() iter.Seq2[pilot.CarrierID, netip.Addr] {
	return func(func(pilot.CarrierID, netip.Addr) bool) {}
}

func TestADialInAnOutageFollowsALookAtTheAddresses(t *testing.T) {
	invite := &fleet.Invite{
		Relays: []fleet.Relay{{ID: 2, Addr: netip.MustParseAddrPort("192.0.2.1:443")}},
		Exits:  []fleet.Certificate{{Role: fleet.RoleExit, ID: 1}},
	}
	var machine recorder
	d := New(pilot.New(time.Second, pilot.Config{Invite: invite, Pool: budget.NewPool(1 << 20)}), &machine)
	if d.Drive(time.Second); len(machine.dials) != 1 {
		t.Fatalf("dials: %v", machine.dials)
	}
	if d.DialStarted(time.Second, machine.dials[0]); !slices.Contains(machine.calls, "addresses") {
		t.Errorf("the dial came first: %v", machine.calls)
	}
}
