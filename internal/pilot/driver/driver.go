// Package driver runs a pilot on a machine: it carries out the pilot's outputs,
// keeps its timer, and watches the machine's routes. It does no I/O itself,
// so package client and the simulator run the same code, each with its own [Host].
package driver

import (
	"net/netip"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// A Host is the machine under a Driver. None of its methods may block.
type Host interface {
	// Dial saves the gate, calls the pilot's HandleDialStarted, dials, and calls HandleSent. It also takes errands.
	Dial(pilot.Output)
	// Close closes a carrier, or cancels its dial.
	Close(pilot.CarrierID)
	// Transmit sends all that the pilot's PollMessage returns.
	Transmit(now pilot.Time)
	// Save is given pilot.SaveGate or pilot.SaveMemory.
	Save(pilot.OutputKind)
	Log(report.Event)
	Traffic(session.Event)
	// SetTimer has [Driver.Timeout] called after d, in place of any earlier setting.
	SetTimer(d time.Duration)
	// Stopped is called once, when the pilot is done.
	Stopped()

	// Routes returns what [pilot.Pilot.SetRoutes] takes.
	Routes(relays []netip.Addr) (routes map[netip.Addr][]dial.Route, guessed bool)
}

// A Driver is not safe for concurrent use.
type Driver struct {
	pilot   *pilot.Pilot
	host    Host
	armed   pilot.Time // when the host's timer fires
	driving bool
	stopped bool
	watch   routeWatch
}

// New returns a Driver that does nothing until Drive is called.
func New(p *pilot.Pilot, h Host) *Driver {
	return &Driver{pilot: p, host: h, armed: session.Never, watch: routeWatch{since: session.Never}}
}

// Drive does whatever the pilot now wants. It must follow every input to the
// pilot, to one of its streams or to the Driver. The Host may call it too.
func (d *Driver) Drive(now pilot.Time) {
	if d.stopped || d.driving {
		return
	}
	d.driving = true
	d.watchRoutes(now)
	d.act(now)
	for again := true; again; again = d.act(now) || d.pilot.Planned() {
		d.host.Transmit(now)
	}
	d.driving = false
	if d.watchRoutes(now) {
		d.Drive(now)
		return
	}
	if d.pilot.Done() {
		d.stopped = true
		d.host.Stopped()
		return
	}
	// A timer that fires early costs less than moving it for every packet.
	if next := min(d.pilot.NextTimeout(), d.watch.timeout()); next < d.armed {
		d.armed = next
		d.host.SetTimer(next - now)
	}
}

// act carries out the pilot's outputs, and reports whether there were any.
func (d *Driver) act(now pilot.Time) (acted bool) {
	for {
		out, ok := d.pilot.PollOutput(now)
		if !ok {
			return acted
		}
		acted = true
		switch out.Kind {
		case pilot.Dial, pilot.Mirror, pilot.FindPrefix, pilot.AskAdvice:
			d.host.Dial(out)
		case pilot.Close:
			d.host.Close(out.Carrier)
		case pilot.SaveGate, pilot.SaveMemory:
			d.host.Save(out.Kind)
		case pilot.Log:
			d.host.Log(*out.Event)
		case pilot.Traffic:
			d.host.Traffic(out.Session)
		}
	}
}

// Timeout says that the Host's timer has fired.
func (d *Driver) Timeout(now pilot.Time) {
	d.armed = session.Never
	d.pilot.HandleTimeout(now)
}

// Woke says that the machine has slept, and its timers with it.
func (d *Driver) Woke(now pilot.Time) {
	d.armed = session.Never
	d.watch.next = now
	d.pilot.Wake(now)
}
