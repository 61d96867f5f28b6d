package sim

import (
	"io"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// A Stage is a network of four exits and one client, in which nothing happens
// but what the caller does: there is no traffic, no fault ends by itself, and
// no operator moves a burned relay. Its history goes to the checker.
type Stage struct {
	*model.World
	*Quirks
	Pilot  *pilot.Pilot
	Invite *fleet.Invite // it names all exits but the last
	Exits  []Exit        // by their ids, which count from 1

	Events []report.Event  // the client's
	Dials  []time.Duration // when the middlebox saw each new flow
	// LastDial is what the pilot last asked of a carrier's dialer.
	LastDial pilot.Output

	w      *world
	client *clientRun
	woke   func() // records the end of a Suspend
}

// NewStage returns a stage whose client has just started. Trace is as in [Options].
func NewStage(network string, seed uint64, relays int, trace io.Writer) (*Stage, error) {
	return NewStageOf(network, seed, relays, 4, trace)
}

// NewStageOf is NewStage with four exits or more.
func NewStageOf(network string, seed uint64, relays, exits int, trace io.Writer) (*Stage, error) {
	p := plan{network: network, exits: exits, zones: 1, meshLag: time.Millisecond, drainTime: time.Minute}
	w, err := newWorld(p, seed, Options{Trace: trace})
	if err != nil {
		return nil, err
	}
	w.destRTT = time.Millisecond
	w.addRelays(w.Relays()[:relays])
	w.addExits(p)
	c := w.addClient([]int{0, 1, 2, 3})

	s := &Stage{World: w.World, Quirks: &c.quirks, Invite: c.invite, w: w}
	for _, x := range w.exits {
		x.hurtUntil = session.Never // whether a takeover had cause is for the caller to judge
		s.Exits = append(s.Exits, Exit{x})
	}
	c.onEvent = func(e report.Event) { s.Events = append(s.Events, e) }
	c.onDial = func(out pilot.Output) { s.LastDial = out }
	w.OnEvent = func(e middlebox.Event) {
		w.observe(e)
		if e.Event == middlebox.EventFlowStart {
			s.Dials = append(s.Dials, e.Time.Sub(model.Origin))
		}
	}
	w.Run(warmUp)
	s.start(c)
	return s, nil
}

func (s *Stage) start(c *client) {
	c.start(false)
	s.client, s.Pilot = c.run, c.run.pilot
}

// Restart kills the client, and starts it again from its state folder.
func (s *Stage) Restart() {
	s.client.die()
	s.w.note(s.client.fault(history.Kill))()
	s.start(s.client.client)
}

// Clock returns the time as the Pilot has it.
func (s *Stage) Clock() session.Time { return s.client.Now() }

// Drive must follow any input that the caller gives the Pilot.
func (s *Stage) Drive() { s.client.drive() }

// Suspend stops the client's process.
func (s *Stage) Suspend() {
	s.client.paused, s.woke = true, s.w.note(s.client.fault(history.Pause))
}

// Resume lets it go on. It notices nothing unless its Pilot is woken first.
func (s *Stage) Resume() {
	s.woke()
	s.client.resume()
	s.Drive()
}

// Sent counts the messages that the client has sent on its carriers.
func (s *Stage) Sent() int { return s.w.offered.pings + s.w.offered.hellos + s.w.offered.others }

// Inject has a carrier's relay send m, if the carrier is still open.
func (s *Stage) Inject(id pilot.CarrierID, m carrier.Message) {
	if i := s.client.wireAt(id); i >= 0 {
		m.Payload = slices.Clone(m.Payload)
		s.client.wires[i].misbehave("lie")
		s.client.wires[i].down(m)
	}
}

// DrainRelay has a relay warn its clients from now on.
func (s *Stage) DrainRelay(addr netip.AddrPort) {
	s.w.note(history.Fault{Kind: history.Stop, Role: "relay", Target: addr.String()})
	s.w.relayAt(addr).drain()
}

// KillRelay crashes a relay, which starts again after d.
func (s *Stage) KillRelay(addr netip.AddrPort, d time.Duration) { s.w.relayAt(addr).kill(0, d) }

// NarrowTrunks has a relay's trunks drop packets of over size bytes from now on. The checker takes it for stopped.
func (s *Stage) NarrowTrunks(addr netip.AddrPort, size int) {
	s.w.note(history.Fault{Kind: history.Stop, Role: "relay", Target: addr.String()})
	s.w.relayAt(addr).widest = size
}

// BehindCDN has a relay take only tls. The client learns of that from its link, at its next start.
func (s *Stage) BehindCDN(addr netip.AddrPort) { s.SetEndpoints(addr, fleet.UsualEndpoints(true)) }

// SetEndpoints changes a relay's endpoints, in its record and in the client's link.
func (s *Stage) SetEndpoints(addr netip.AddrPort, endpoints fleet.Endpoints) {
	r := s.w.relayAt(addr)
	r.Endpoints, r.Revision = endpoints, r.Revision+1
	s.w.signRelays()
	s.Invite.Relays[slices.IndexFunc(s.Invite.Relays, func(r fleet.Relay) bool { return r.Addr == addr })] = r.Relay
}

// MoveRelay gives a relay a new address, and returns it.
func (s *Stage) MoveRelay(addr netip.AddrPort) netip.AddrPort {
	r := s.w.relayAt(addr)
	s.w.readdress(addr)
	return r.Addr
}

// A Conn is a stream on a Stage.
type Conn struct {
	*model.Conn
	stream *stream
}

// Connect opens a stream, which leaves with the next use of its App.
func (s *Stage) Connect() (Conn, error) {
	st, err := s.client.connect(load.Message)
	if err != nil {
		return Conn{}, err
	}
	return Conn{st.Conn, st}, nil
}

// Expect tells the checker that the application is owed bytes from now until the stream ends.
func (c Conn) Expect() {
	c.stream.await()
	c.stream.kind = load.Download
}

// Abort has the application cut the stream.
func (c Conn) Abort() { c.stream.abort() }

// Closed reports whether the exit has closed its connection to the server.
func (c Conn) Closed() bool { return c.stream.dest.closed }

// Refuse has the server cut it.
func (c Conn) Refuse() { c.stream.dest.refuse() }

// An Exit is an exit's machine on a Stage.
type Exit struct{ x *exitNode }

// ID returns its node's id.
func (e Exit) ID() uint16 { return e.x.node.ID }

// Card returns its signed certificate.
func (e Exit) Card() []byte { return e.x.node.Certificate }

// Held returns the memory that its sessions hold.
func (e Exit) Held() int64 { return e.x.run.Held() }

// Fill has other users take a share of its memory, or give it back if that is negative.
func (e Exit) Fill(share float64) { e.x.run.Fill(share) }

// AddPassing has so many other users wait to pass through it, or leave if that is negative.
func (e Exit) AddPassing(n int64) { e.x.run.AddPassing(n) }

// Kill cuts its power, so the others notice only its silence.
func (e Exit) Kill() {
	e.x.w.note(e.x.fault(history.PowerLoss))
	e.x.run.die(true)
}

// Restart replaces its process at once, dead or alive.
func (e Exit) Restart() {
	e.x.run.die(false)
	e.x.w.note(e.x.fault(history.Kill))()
	e.x.start(0, false)
}

// Firewall parts it from all other nodes for d. The exits' connections are refused, as by a closed port.
func (e Exit) Firewall(d time.Duration) {
	e.x.rejectsUntil = e.x.w.Now + d
	e.Sever(d)
}

// Drain asks its clients to leave within a minute. It closes when they have.
func (e Exit) Drain() {
	e.x.w.note(e.x.fault(history.Stop))
	e.x.run.Drain(e.Crash)
}

// Retire tells every exit that it is retired. It goes on running, as a seized one might.
func (e Exit) Retire() {
	w, record := e.x.w, *e.x.node.Record.Exit
	record.Addr = netip.MustParseAddrPort("198.18.2.1:7000")
	w.retired = append(w.retired, must(w.signer.SignRecord(fleet.Record{State: fleet.Retired, Exit: &record})))
	w.note(e.x.fault("retirement"))
	w.publish()
}

// Isolate parts it from the other exits.
func (e Exit) Isolate() { e.x.partFromExits(e.x.w.exits, bothWays, forGood) }

// CutOff parts it from a relay.
func (e Exit) CutOff(addr netip.AddrPort) { e.CutOffFor(addr, forGood) }

// CutOffFor parts it from a relay for d.
func (e Exit) CutOffFor(addr netip.AddrPort, d time.Duration) {
	e.x.partFromRelays([]*relay{e.x.w.relayAt(addr)}, bothWays, d)
}

// forGood outlasts any story.
const forGood = 1000 * time.Hour

// IgnoreDeposits has it do so, like an exit of an earlier release.
func (e Exit) IgnoreDeposits() { e.x.ignoresDeposits = true }

// Answer makes verdict its answer to every request for a session; nil ends that.
func (e Exit) Answer(verdict *join.Welcome) {
	e.x.verdict = verdict
	e.x.afflict("refusal", verdict != nil)
}

// afflict records the start or the end of a fault.
func (x *exitNode) afflict(kind string, begins bool) {
	f := x.fault(kind)
	f.Over = !begins
	x.w.note(f)
}

// Judge ends the story, and returns every promise that it broke.
func (s *Stage) Judge() []error {
	s.w.cutShort(s.client)
	s.w.judge()
	return s.w.result.Broken
}

// Move takes the client's machine to another network.
func (s *Stage) Move() { s.client.move() }

// Unplug takes away its routes.
func (s *Stage) Unplug() { s.client.unplug() }

// Rebind has a NAT give it another address, of which it is not told.
func (s *Stage) Rebind() { s.client.rebind() }

// Readdress gives it a new address for new sockets. The old one goes on working.
func (s *Stage) Readdress() { s.client.preferred = s.w.newAddress() }
