// Package pilot is the client's control logic: which relays to dial and when,
// which carriers to keep, and which exit serves the session.
//
// A [Pilot] does no I/O, starts no goroutine and reads no clock. Given the same
// seed and inputs it makes the same decisions; only handshake keys and padding
// are drawn afresh. It is not safe for concurrent use. After any input, or any
// call to one of its streams, the driver runs:
//
//	for {
//		for out, ok := p.PollOutput(now); ok; out, ok = p.PollOutput(now) { act on out }
//		for o, ok := p.PollMessage(now, buf); ok; ... { send o.Seal() on o.Carrier }
//		if no output is pending, and p.Planned() is false: break
//	}
//	call p.HandleTimeout at p.NextTimeout()
//
// Package pool keeps the carriers, and package dialer says what to dial. Package
// failover keeps the sessions, joiner their joins, and directory what is known of
// the fleet. This package joins them up. Inputs only record what happened. One
// function, plan, then compares what is with what should be, and acts.
package pilot

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/contacts"
	"larchway.example/larchway/internal/pilot/dialer"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// Time is a reading of a monotonic clock that also runs during sleep.
type Time = session.Time

// MaxCarriers is how many carriers are open at once, parked ones and dials included.
const MaxCarriers = pool.Size

// A CarrierID names a carrier. IDs count dials from 1.
type CarrierID = joiner.CarrierID

// Config is what a Pilot starts from.
type Config struct {
	Invite *fleet.Invite
	Gate   dial.Gate
	Memory Memory // from an earlier run, or zero
	Pool   *budget.Pool
	// Client names the release and the system to exits. It may be empty.
	Client string
	// Seed must be secret and random outside tests, since session ids come from it.
	Seed [32]byte
	// SaveData has the client leave a trickle of traffic to one carrier, and not watch the others.
	SaveData bool
	// NoDNSAdvice keeps the client from asking for advice by DNS.
	NoDNSAdvice bool
	// Standby keeps a carrier ready on a second uplink. With Both as well, long transfers use it too.
	Standby, Both bool
}

// An OutputKind says what the driver must do with an Output.
type OutputKind uint8

const (
	// Dial: save GateCount, call HandleDialStarted, and dial Target, which must answer within
	// carrier.DialTimeout of now. Call HandleSent, and report the result to HandleUp or HandleEnded.
	Dial OutputKind = iota
	// Close: close the carrier, or cancel its dial. Later input for it is ignored.
	Close
	// SaveGate: save GateCount soon.
	SaveGate
	// SaveMemory: save Memory at leisure.
	SaveMemory
	// Log: set the time of Event and log it.
	Log
	// Traffic: Session is an event about a stream or a flow.
	Traffic
	// Mirror: as for Dial, but fetch URL from Target. Report to HandleMirror.
	Mirror
	// FindPrefix: as for Dial, but look up the NAT64 prefix. Report to HandleErrand.
	FindPrefix
	// AskAdvice: as for Dial, but send the resolver QueryCopies of Question at once, and nothing later. Report to HandleAdvice.
	AskAdvice
)

// An Output is a request from the Pilot to its driver.
type Output struct {
	Kind     OutputKind
	Carrier  CarrierID
	Target   *carrier.Target
	Route    dial.Route
	URL      string
	Question *dnsadvice.Question
	Lean     bool          // Dial: keep the handshake small
	Patient  bool          // Dial: repeat only once a second, until it is answered
	Longer   time.Duration // Dial: and wait so much more at first
	Lossy    bool          // Dial: the link loses packets, and has room for copies
	Lavish   bool          // Dial: no relay answers, and no flow is known to freeze
	Lossless bool          // Dial: other carriers are losing nothing
	Event    *report.Event
	Session  session.Event
}

// A Pilot steers one client.
type Pilot struct {
	rng      *rand.Rand
	dir      *contacts.Directory
	pool     *pool.Pool
	links    []*link // one for each of the pool's carriers
	closed   []*link // the last few, for Status
	joins    *joiner.Table
	sessions *failover.Manager
	trial    trial

	history   *dialer.History
	allFreeze bool // as the sessions were last told
	needs     dialer.Needs
	routes    map[netip.Addr][]dial.Route
	routesAt  Time
	uplinks   uplinks
	next      dialer.Plan
	// starting is set while a dial's first packet has yet to leave.
	starting bool
	speed    speed
	skippers map[CarrierID]*skipper
	// badCertificate says that the latest dial to end did so for its relay's certificate.
	badCertificate bool
	noDNSAdvice    bool

	activity activity
	roundAt  Time // when an idle session last asked its exit

	unreported bool // the record has changed since the exit was told of it
	cells      cellTalk
	nextReport Time
	voted      voted
	announced  epoch // whose exit knows what the client has of the directory

	now      Time // of the latest input
	dirty    bool // plan must run
	planned  bool // it has, since messages were last polled
	wake     Time // when it must run even so
	outputs  ring.Queue[Output]
	messages ring.Queue[Outgoing]
}

// New returns a Pilot that is about to dial.
func New(now Time, c Config) *Pilot {
	c.Memory = c.Memory.suitedTo(c.Invite)
	p := &Pilot{
		rng: rand.New(rand.NewChaCha8(c.Seed)), dir: contacts.New(c.Invite, c.Memory.Saved),
		trial: trial{proven: c.Invite}, activity: activity{since: now, saveData: c.SaveData}, dirty: true, wake: session.Never,
		uplinks: uplinks{standby: c.Standby, both: c.Both}, noDNSAdvice: c.NoDNSAdvice,
	}
	p.pool = pool.New(now, dial.NewBudget(now, c.Gate, func() { p.outputs.Push(Output{Kind: SaveGate}) }), owner{p}, p.rng)
	p.history = dialer.NewHistory(c.Memory.Record.Shifted(now), p.rng.Uint64())
	p.joins = joiner.NewTable(host{p})
	p.sessions = failover.New(now, failover.Config{Host: host{p}, Directory: p.dir, Joins: p.joins, Pool: c.Pool, Random: p.rng, Client: c.Client})
	return p
}

// Wake tells the Pilot that the machine has slept, or may have changed networks.
func (p *Pilot) Wake(now Time) {
	if p.pool.InUse {
		p.pool.Budget.Hold(now) // as after a pause
	}
	p.history.NewNetwork()
	p.resume(now)
}

// pauseAfter is how late the Pilot may be run before it takes itself to have been paused.
const pauseAfter = time.Second

// notice precedes whatever could mistake a pause of the process for a silence of the network.
func (p *Pilot) notice(now Time) {
	p.now = now
	if now-pauseAfter > p.wake {
		p.pool.Budget.Hold(now) // a packet that was in hand may be a new flow now
		p.resume(now)
	}
}

func (p *Pilot) resume(now Time) {
	p.sessions.Stood(now, min(p.NextTimeout(), now)) // the timer that it has missed, if any
	p.pool.Paused(now)
	p.sessions.Wake(now)
	p.probeAll(now)
	p.dirty, p.wake = true, session.Never
}

// HandleTimeout does what has fallen due.
func (p *Pilot) HandleTimeout(now Time) {
	p.notice(now)
	for _, t := range p.sessions.All() {
		if t.Core.NextTimeout() <= now {
			t.Core.HandleTimeout(now)
		}
	}
	p.dirty = p.dirty || p.wake <= now
}

// NextTimeout returns when HandleTimeout is next due, or session.Never.
func (p *Pilot) NextTimeout() Time {
	next := p.wake
	for _, t := range p.sessions.All() {
		next = min(next, t.Core.NextTimeout())
	}
	return next
}

// PollOutput returns the next thing for the driver to do.
func (p *Pilot) PollOutput(now Time) (Output, bool) {
	for p.notice(now); p.outputs.Len() == 0; {
		p.sessions.DrainEvents(now)
		if !p.dirty && (p.pool.InUse || now >= p.idleAt()) {
			break
		}
		p.plan(now)
	}
	if p.outputs.Len() == 0 {
		return Output{}, false
	}
	return p.outputs.Pop(), true
}

// Planned reports whether PollOutput may have left PollMessage something new to send.
func (p *Pilot) Planned() bool { return p.planned }

// An Outgoing is a message that may still have to be encrypted. That is a large
// part of an upload's work, and this lets the driver do it outside the lock that
// guards the Pilot.
type Outgoing struct {
	Carrier CarrierID
	message carrier.Message
	keys    *join.Keys // nil if the message is ready
	number  uint64
}

// Seal returns the message. Call it once; it may run at the same time as any
// method of the Pilot.
func (o *Outgoing) Seal() carrier.Message {
	m := o.message
	if o.keys != nil {
		m.Payload = o.keys.Seal(m.Payload[:0], o.number, m.Payload[join.HeaderSize:])
	}
	return m
}

// PollMessage returns the next message to send. Its payload is in buf, which
// must hold carrier.MaxPayload bytes, or in memory that the Pilot never changes.
func (p *Pilot) PollMessage(now Time, buf []byte) (Outgoing, bool) {
	p.planned = false
	if p.messages.Len() > 0 {
		return p.messages.Pop(), true
	}
	for _, t := range p.sessions.All() {
		for {
			packet, ok := t.Core.PollPacket(now, buf[join.HeaderSize:])
			if !ok {
				break
			}
			j := t.JoinOf(packet.Path)
			if j == nil {
				continue
			}
			if l := p.link(j.Carrier); p.maySend(now, l) {
				l.Uploads(now, packet.Len)
				if l.AwaitsAddress() {
					p.tellPaths(now, l)
				}
				l.watchTail(now, packet.Len+join.Overhead)
				l.bytesSent += uint64(packet.Len + join.Overhead)
				m := carrier.Message{Type: carrier.Data, Exit: j.Exit, Payload: buf[:join.HeaderSize+packet.Len]}
				return Outgoing{l.ID, m, j.Keys, packet.Number}, true
			}
		}
	}
	return Outgoing{}, false
}

// plan brings everything up to date. Each step asks due about the times that
// it waits for, which leaves the earliest in p.wake.
func (p *Pilot) plan(now Time) {
	p.dirty, p.planned, p.wake = false, true, session.Never
	p.sessions.Review(now)
	p.planCarriers(now)
	p.planSessions(now)
	if p.sessions.Working() {
		p.planSpeed(now)
		p.planDial(now)
		p.planExitsQuery(now)
	}
}

// due reports whether the time has come, and if not has plan run again then.
func (p *Pilot) due(now, at Time) bool {
	if at > now {
		p.wake = min(p.wake, at)
	}
	return at <= now
}

func (p *Pilot) log(e report.Event) {
	p.outputs.Push(Output{Kind: Log, Event: &e})
}
