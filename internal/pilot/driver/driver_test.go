package driver

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// A recorder is a machine on which no dial is answered.
type recorder struct {
	dials  []pilot.CarrierID
	pilot  *pilot.Pilot
	routes []dial.Route
}

func (r *recorder) Dial(out pilot.Output) { r.dials = append(r.dials, out.Carrier) }
func (*recorder) Log(report.Event)        {}
func (*recorder) Close(pilot.CarrierID)   {}
func (r *recorder) Transmit(now pilot.Time) {
	r.pilot.PollMessage(now, make([]byte, carrier.MaxPayload))
}
func (*recorder) Save(pilot.OutputKind)  {}
func (*recorder) Traffic(session.Event)  {}
func (*recorder) SetTimer(time.Duration) {}
func (*recorder) Stopped()               {}

func (r *recorder) Routes(relays []netip.Addr) (map[netip.Addr][]dial.Route, bool) {
	return map[netip.Addr][]dial.Route{relays[0]: r.routes}, false
}

func TestNothingIsDialledUntilThereIsARoute(t *testing.T) {
	invite := &fleet.Invite{
		Relays: []fleet.Relay{{ID: 2, Addr: netip.MustParseAddrPort("192.0.2.1:443")}},
		Exits:  []fleet.Certificate{{Role: fleet.RoleExit, ID: 1}},
	}
	var machine recorder
	machine.pilot = pilot.New(time.Second, pilot.Config{Invite: invite, Pool: budget.NewPool(1 << 20)})
	d := New(machine.pilot, &machine)
	now := time.Second
	for d.Drive(now); now < time.Minute; now += watchOften {
		d.Timeout(now)
		d.Drive(now)
	}
	if len(machine.dials) > 0 {
		t.Fatalf("dials with no route: %v", machine.dials)
	}
	machine.routes = []dial.Route{{}}
	d.Timeout(now + watchSeldom)
	if d.Drive(now + watchSeldom); len(machine.dials) != 1 {
		t.Errorf("dials a second after the route: %v", machine.dials)
	}
}
