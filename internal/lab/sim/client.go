package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/exit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/pilot/driver"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// A client is one subscriber's machine.
type client struct {
	machine
	w        *world
	name     string
	account  fleet.AccountID
	invite   *fleet.Invite
	run      *clientRun // the latest, which may be dead
	port     uint16     // of its last dial
	call     call
	holdsEnd []time.Duration // when each hold on its flows ends
	quirks   Quirks
	onEvent  func(report.Event) // may be nil
	onDial   func(pilot.Output)

	// What its state folder holds, and when each was saved.
	gate             dial.Count
	memory           pilot.Memory
	gateAt, memoryAt time.Duration

	logged           time.Duration // its last event
	primary, standby uint16        // as its events last said
	drained          bool          // it has had two sessions at once
	// servedSince is when each exit last began an epoch for it.
	servedSince map[uint16]time.Duration
}

// A clientRun is a real pilot and its driver. It is the driver's Host, as package client is.
type clientRun struct {
	*process
	*client
	w      *world
	pilot  *pilot.Pilot
	driver *driver.Driver
	pool   *budget.Pool
	wires  []*wire
	open   []*stream
	timer  exit.Timer
	spins  bool // the timer was last set to a time that had come
	buf    [carrier.MaxPayload]byte
}

func newClient(w *world, account fleet.AccountID, invite *fleet.Invite) *client {
	addr := w.Subscriber()
	return &client{w: w, name: addr.String(), machine: newMachine(addr), account: account, invite: invite, servedSince: map[uint16]time.Duration{}}
}

// start runs the client, perhaps with a state folder that it cannot read.
func (c *client) start(unreadable bool) {
	w := c.w
	r := &clientRun{process: w.newProcess(), client: c, w: w, pool: budget.NewPool(8 << 20)}
	r.clock = middlebox.Clock(w.Link(c.working).Drift)
	config := pilot.Config{SaveData: c.quirks.SaveData, Standby: c.quirks.Standby, Both: c.quirks.Both, Invite: c.invite, Pool: r.pool, Gate: dial.SpentGate(r.Now())}
	if !unreadable {
		config.Gate, config.Memory = c.gate.Restore(r.Now(), w.Now-c.gateAt), c.memory
		config.Memory.Record = c.memory.Record.Shifted(c.memoryAt - w.Now)
	}
	binary.BigEndian.PutUint64(config.Seed[:], w.Random.Uint64())
	r.pilot = pilot.New(r.Now(), config)
	r.driver = driver.New(r.pilot, r)
	r.timer = r.AfterFunc(session.Never, func() {
		r.spins = false
		r.driver.Timeout(r.Now())
		r.drive()
		if r.spins && !r.dead {
			w.Broke("sim.timer: %s has a timer that spins", c.name)
			r.die()
		}
	})
	c.run = r
	r.saveGate()
	r.drive()
}

// Stop ends the client in order, and runs the world until it has.
func (s *Stage) Stop() { s.client.stop() }

func (c *client) stop() {
	r := c.run
	c.w.record(history.Record{Client: c.name, Fault: new(c.fault(history.Kill))})
	r.pilot.Stop(r.Now())
	r.drive()
	if !c.w.await(5*time.Second, r.pilot.Done) {
		c.w.Broke("sim.stops: %s does not stop", c.name)
	} else if held := r.pool.Used(); held != 0 {
		c.w.Broke("P2.memory: %s holds %d bytes after it stopped", c.name, held)
	}
}

func (r *clientRun) die() {
	r.dead = true
	for _, c := range r.wires {
		c.close()
	}
	r.abortStreams()
}

func (r *clientRun) abortStreams() {
	for len(r.open) > 0 {
		r.open[0].App.Aborted = true
		r.open[0].end()
	}
}

func (r *clientRun) drive() {
	if r.running() {
		r.driver.Drive(r.Now())
	}
}

func (r *clientRun) Transmit(now pilot.Time) {
	for o, ok := r.pilot.PollMessage(now, r.buf[:]); ok; o, ok = r.pilot.PollMessage(now, r.buf[:]) {
		id, m := o.Carrier, o.Seal()
		m.Payload = bytes.Clone(m.Payload)
		r.wires[r.wireAt(id)].send(m)
	}
	for _, s := range r.open {
		s.checkConfirm()
	}
}

func (r *clientRun) Close(id pilot.CarrierID) {
	i := r.wireAt(id)
	r.wires[i].close()
	r.wires = slices.Delete(r.wires, i, i+1)
}

func (r *clientRun) Save(kind pilot.OutputKind) {
	if kind == pilot.SaveGate {
		r.saveGate()
	} else {
		r.memory, r.memoryAt = r.pilot.Memory(r.Now()), r.w.Now
	}
}

func (r *clientRun) Log(e report.Event) { r.log(e) }

func (r *clientRun) Traffic(e session.Event) {
	if e.Kind == session.Datagram {
		r.call.hear(r.client, e.Data)
	} else if e.Stream != nil {
		e.Stream.User.(*stream).handle(e.Kind)
	}
}

func (r *clientRun) SetTimer(d time.Duration) {
	r.spins = d <= 0
	r.timer.Reset(d)
}

func (r *clientRun) Stopped() { r.timer.Stop() }

func (r *clientRun) Routes(relays []netip.Addr) (map[netip.Addr][]dial.Route, bool) {
	var ways []dial.Route
	if r.route.IsValid() {
		ways = append(ways, dial.Route{Source: cmp.Or(r.preferred, r.route)})
	}
	for _, addr := range r.uplinks {
		if addr != r.route {
			ways = append(ways, dial.Route{Source: addr, Device: addr.String()})
		}
	}
	routes := map[netip.Addr][]dial.Route{}
	for _, relay := range relays {
		routes[relay] = ways
	}
	return routes, false
}

func (r *clientRun) wireAt(id pilot.CarrierID) int {
	return slices.IndexFunc(r.wires, func(c *wire) bool { return c.id == id })
}

func (r *clientRun) saveGate() {
	r.gate, r.gateAt = r.pilot.GateCount(r.Now()), r.w.Now
}

func (r *clientRun) Dial(out pilot.Output) {
	source := r.route
	if out.Route.Device != "" {
		source = out.Route.Source
	}
	if out.Kind == pilot.AskAdvice {
		out.Target = resolver
	}
	r.port++
	c := &wire{client: r, relay: r.w.relayAt(out.Target.Addr), id: out.Carrier, key: middlebox.FlowKey{
		Proto: middlebox.UDP, Client: netip.AddrPortFrom(source, r.port), Relay: out.Target.Addr,
	}}
	if out.Target.Kind.Transport() == carrier.TCP {
		c.key.Proto = middlebox.TCP
	}
	r.wires = append(r.wires, c)
	if len(r.wires) > pilot.MaxCarriers {
		r.w.Broke("carriers.four: %s has %d connections open", r.name, len(r.wires))
	}
	r.saveGate()
	if d := r.quirks.SlowDisk; d > 0 {
		r.after(d, func() {
			r.begin(c, out)
			r.drive()
		})
	} else {
		r.begin(c, out)
	}
}

func (r *clientRun) begin(c *wire, out pilot.Output) {
	r.pilot.HandleDialStarted(r.Now(), c.id)
	r.pilot.HandleSent(r.Now(), c.id)
	if c.closed {
		return
	}
	if !r.route.IsValid() {
		r.after(time.Millisecond, func() { c.end(pilot.ErrNoRoute) })
		return
	}
	if out.Kind == pilot.AskAdvice {
		c.askAdvice(out.Question)
	} else {
		c.dial(out)
	}
}
