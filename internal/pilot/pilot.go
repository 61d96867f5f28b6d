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
//		if no message was sent, and no output is pending: break
//	}
//	call p.HandleTimeout at p.NextTimeout()
//
// Inside, a link is a carrier as the pilot sees it. Package failover keeps the
// sessions, and package joiner their joins. Inputs only record what happened. One
// function, plan, then compares what is with what should be, and acts.
package pilot

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/directory"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/ring"
)

// Time is a reading of a monotonic clock that also runs during sleep.
type Time = session.Time

// MaxCarriers is how many carriers are open at once, parked ones and dials included.
const MaxCarriers = 4

// A CarrierID names a carrier. IDs count dials from 1.
type CarrierID = joiner.CarrierID

// Config is what a Pilot starts from.
type Config struct {
	Invite *fleet.Invite
	Gate   dial.Gate
	Memory Memory // from an earlier run, or zero
	Pool   *budget.Pool
	// Seed must be secret and random outside tests, since session ids come from it.
	Seed [32]byte
}

// An OutputKind says what the driver must do with an Output.
type OutputKind uint8

const (
	// Dial: save GateAges, call HandleDialStarted, and dial Target within
	// carrier.DialTimeout of now. Report the result to HandleUp or HandleEnded.
	Dial OutputKind = iota
	// Close: close the carrier, or cancel its dial. Later input for it is ignored.
	Close
	// SaveGate: save GateAges soon.
	SaveGate
	// SaveMemory: save Memory at leisure.
	SaveMemory
	// Log: set the time of Event and log it.
	Log
	// Traffic: Session is an event about a stream or a flow.
	Traffic
)

// An Output is a request from the Pilot to its driver.
type Output struct {
	Kind    OutputKind
	Carrier CarrierID
	Target  *carrier.Target
	Lean    bool // Dial: keep the handshake small
	Patient bool // Dial: repeat nothing for the first second, unless it is answered
	Event   *report.Event
	Session session.Event
}

// A Pilot steers one client.
type Pilot struct {
	rng    *rand.Rand
	dir    *directory.Directory
	gate   dial.Gate
	record dial.Record

	unreported bool // the record has changed since the exit was told of it
	nextReport Time

	links     []*link // at most MaxCarriers, each through a different relay
	joins     *joiner.Table
	sessions  *failover.Manager
	announced epoch // whose exit knows what the client has of the directory
	dialler   dialler
	blame     blame
	pace      pace

	exposure   exposure
	lull       lull
	turnsBegan Time // in the latest lull that had any
	hushedAt   Time // when quic links were last hushed
	lastSent   Time // on a quic link
	heard      Time // from any relay

	recovered Time // when the last long trouble ended
	woke      Time // when Wake was last called
	thrifty   bool // every connection freezes

	past past

	bytesReceived uint64 // of session packets, on all links

	dirty    bool // plan must run
	wake     Time // when it must run even so
	outputs  ring.Queue[Output]
	messages ring.Queue[addressed]
}

type addressed struct {
	link *link
	carrier.Message
}

// New returns a Pilot that is about to dial.
func New(now Time, c Config) *Pilot {
	p := &Pilot{
		rng:    rand.New(rand.NewChaCha8(c.Seed)),
		dir:    directory.New(c.Invite, c.Memory.Saved),
		gate:   c.Gate,
		record: c.Memory.Record.Shifted(now),
		heard:  now - dial.Window,
		dirty:  true,
	}
	p.dialler.doubts = make(map[netip.AddrPort]doubt)
	p.dialler.wanted = session.Never
	// A client that restarts within the minute may be doing so in an outage.
	p.dialler.everUp = c.Gate.Free(now) < dial.Limit
	p.joins = joiner.NewTable(host{p})
	p.sessions = failover.New(now, failover.Config{Host: host{p}, Directory: p.dir, Joins: p.joins, Pool: c.Pool, Random: p.rng})
	return p
}

// HandleTimeout does what has fallen due.
func (p *Pilot) HandleTimeout(now Time) {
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
	for p.outputs.Len() == 0 {
		p.sessions.DrainEvents(now)
		if !p.dirty {
			break
		}
		p.plan(now)
	}
	if p.outputs.Len() == 0 {
		return Output{}, false
	}
	return p.outputs.Pop(), true
}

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
	p.noticeLull(now)
	p.noticeUse(now)
	for p.messages.Len() > 0 {
		m := p.messages.Pop()
		if p.maySend(now, m.link) {
			p.told(now, m.link)
			return Outgoing{Carrier: m.link.id, message: m.Message}, true
		}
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
			l := p.link(j.Carrier)
			if !p.maySend(now, l) {
				continue
			}
			if now >= p.exposure.nextCheck && !t.Core.Idle() {
				p.checkAddress(now, l)
			}
			l.coreSent = now
			l.bytesSent += uint64(packet.Len + join.Overhead)
			m := carrier.Message{Type: carrier.Data, Exit: j.Exit, Payload: buf[:join.HeaderSize+packet.Len]}
			return Outgoing{l.id, m, j.Keys, packet.Number}, true
		}
	}
	return Outgoing{}, false
}

// handleMessages takes what an Unsealer left as it was.
func (p *Pilot) handleMessages(now Time, id CarrierID, msgs []carrier.Message) {
	l := p.link(id)
	if l == nil || l.state == report.Dialling {
		return
	}
	if slices.ContainsFunc(msgs, l.vouchedForBy) {
		p.hear(now, l)
	}
	for _, m := range msgs {
		if l.state == report.Gone {
			return
		}
		switch m.Type {
		case carrier.Data:
			if !p.joins.Handle(now, id, m.Exit, m.Payload) {
				p.sessions.HandleStray(now, m.Exit, m.Payload)
			}
			continue
		case carrier.Pong:
			p.handlePong(now, l, m.Payload)
		case carrier.Moved:
			p.handleMoved(now, l, m.Payload)
		case carrier.NoExit:
			l.noExit = p.sessions.HandleNoExit(now, id, m.Exit) || l.noExit
		case carrier.Exits:
			p.handleExits(now, m.Payload)
		case carrier.Draining:
			p.handleRelayDraining(now, l)
		}
		p.dirty = true
	}
}

// plan brings everything up to date. Each step asks due about the times that
// it waits for, which leaves the earliest in p.wake.
func (p *Pilot) plan(now Time) {
	p.dirty, p.wake = false, session.Never
	p.reviewSessions(now)
	for _, l := range p.openLinks() {
		p.planLink(now, l)
	}
	p.planLull(now)
	p.planHush(now)
	p.planSessions(now)
	if p.sessions.Stopped() == "" {
		p.planDial(now)
		p.planScout(now)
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

// between draws a wait, so that nothing the client does has a fixed beat.
func (p *Pilot) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(p.rng.Int64N(int64(hi-lo)+1))
}

func (p *Pilot) send(l *link, m carrier.Message) {
	p.messages.Push(addressed{l, m})
}

func (p *Pilot) log(e report.Event) {
	p.outputs.Push(Output{Kind: Log, Event: &e})
}
