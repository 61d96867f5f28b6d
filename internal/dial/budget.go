// Package dial decides when the client may open a connection.
//
// The [Budget] keeps two promises: at most six new flows a minute by a censor's count,
// and a dial at least every 30 s in an outage. It is told what each [Flow] does (it is
// opened, it sends, a relay sees it at an address, it is closed) and answers when
// another may start. An [Uplink] holds what is known of the networks. None of them
// does I/O, reads a clock or is safe for concurrent use. A [Folder] keeps the count on disk.
//
// Read gate.go (the sliding minute), budget.go and address.go (the events),
// rebinding.go (what a NAT may have made of them), when.go (the answers) and count.go (restarts).
package dial

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A Budget counts the new flows of a whole client.
type Budget struct {
	// Uplink holds the flows, and what is known of their networks.
	Uplink Uplink
	// InUse is set while a user relies on the carriers, so that all their flows send.
	InUse bool

	gate     Gate // dials, and the other flows that are new for certain
	lastDial Time
	saving
}

// NewBudget returns the budget of a process that starts now with the gate of the one
// before. It calls save whenever [Budget.Count] should be written down.
func NewBudget(now Time, gate Gate, save func()) *Budget {
	b := &Budget{gate: gate, saving: saving{save: save, started: now}}
	// A client that restarts within the minute may be doing so in an outage.
	b.Uplink.outage = gate.Free(now) < Limit
	for _, c := range gate.flows {
		if b.Uplink.outage && !c.possible() {
			b.lastDial, b.Uplink.began = c.date, c.date
		}
	}
	return b
}

// Traits are what a Budget needs to know of a dial.
type Traits struct {
	// Movable says that its flow survives a change of address, and then looks new.
	Movable bool
	// SilentFor is how long it surely waits for an answer before it repeats itself.
	SilentFor time.Duration
	// Proxied says that its relay may see only the address of a proxy before it.
	Proxied bool
	// Hopped says that its relay sees only the address of a hop's exit, which changes when the hop fails over.
	Hopped bool
	// Uplink is the network that it leaves by.
	Uplink UplinkID
}

// A Flow is one connection as a censor and a NAT see it.
type Flow struct {
	Traits
	// Parked says that it sends nothing until the Budget admits it.
	Parked bool
	// MayFreeze says that its relay has accepted it, and that it has yet to outlive a freeze allowance.
	MayFreeze bool

	serial    int
	stage     stage
	abandoned bool
	opened    Time
	answered  Time
	beganBy   Time // the packet that its relay first answered had left, or zero
	sent      Time
	rested    time.Duration // the silence before the packets that no relay has yet answered
	revived   Time          // when it set out again after a NAT had forgotten it, until a relay sees it
	span                    // of its packets that no relay has verified
	sightings
}

type stage uint8

const (
	dialling stage = iota
	answered       // its handshake is under way
	established
)

func (f *Flow) alive() bool { return f.stage == established && !f.abandoned }

// Opened returns when f's first packet left, as nearly as is known.
func (f *Flow) Opened() Time { return f.opened }

// LastSent returns when its last packet did.
func (f *Flow) LastSent() Time { return f.sent }

// HelloTime is what making a hello can take on a busy machine.
const HelloTime = 250 * time.Millisecond

// began returns the latest that the packet can have left which began f.
func (f *Flow) began() Time {
	switch {
	case f.stage == dialling:
		return f.opened + HelloTime
	case f.beganBy > 0:
		return min(f.beganBy, max(f.opened+HelloTime, f.answered-f.rtt*7/8))
	}
	// A handshake can be answered sooner than any ping, as by a proxy on the way.
	return max(min(f.opened+HelloTime, f.answered), f.answered-f.rtt*7/8)
}

// Open counts a dial, and returns its flow, or nil if the gate is shut.
func (b *Budget) Open(now Time, traits Traits) *Flow {
	serial, ok := b.gate.take(now, now+carrier.DialTimeout)
	if !ok {
		return nil
	}
	u := &b.Uplink
	f := &Flow{Traits: traits, serial: serial, opened: now, span: span{flow: serial, on: traits.Uplink, address: u.nat(traits.Uplink).address, verified: now}}
	if u.outage {
		f.unexcusedAt = forever
	}
	u.flows, b.lastDial = append(u.flows, f), now
	return f
}

// Starts says that the count is saved, and f's first packet is about to leave.
func (f *Flow) Starts(now Time) { f.opened, f.verified = now, now }

// Left says that it has left. If that took long, f's time runs from now.
func (f *Flow) Left(now Time) {
	if f.stage == dialling {
		f.opened = max(f.opened, now-HelloTime)
	}
}

// LeftLate says that the first packet of the last dial may have only just left, though that dial
// has been given up. A starved thread can send it long after, and a censor counts it from then.
func (b *Budget) LeftLate(now Time) {
	if b.gate.redate(b.lastDial, now) {
		b.changed(now)
	}
}

// Hold keeps the gap from a packet that has just left, and may have begun a flow.
func (b *Budget) Hold(now Time) { b.gate.hold(now) }

// Answered says that the dial f has had its first sign of the relay. If it is known,
// beganBy is when the packet that the relay answered had left.
func (b *Budget) Answered(now Time, f *Flow, beganBy Time) {
	b.Uplink.setAside(now, f) // it may have been repeated, perhaps from two addresses
	f.stage, f.answered, f.beganBy, f.verified, f.last = answered, now, beganBy, now, now
	b.gate.settle(now, f.serial)
	b.changed(now)
}

// Works says that f's handshake is done, or that it has come back after it was abandoned.
func (b *Budget) Works(now Time, f *Flow) {
	u := &b.Uplink
	if f.stage != established {
		if f.Movable && now > f.answered+HelloTime {
			u.setAside(now, f) // it has asked again, perhaps from a new address
		}
		f.stage, f.sent, f.unexcusedAt = established, now, 0
		if f.Movable {
			f.sends(now)
		}
	}
	f.abandoned = false
	if u.outage {
		u.outage, u.ended = false, now
	}
}

// Sent takes a packet that leaves on the established flow f.
func (b *Budget) Sent(now Time, f *Flow) {
	if now > f.sent+spell {
		f.rested = now - f.sent
	}
	f.sent = now
	if !f.Movable {
		return
	}
	fallsOverdue := f.last <= f.verified+overdue && now > f.verified+overdue
	f.sends(now)
	if !b.excuses(now, f) {
		fallsOverdue = !f.unexcused() && now > f.verified+overdue
		f.unexcusedAt = now
	}
	if fallsOverdue && (b.Uplink.outage || !b.InUse) && b.gate.Free(now) <= 2 {
		b.changed(now) // after a kill, this possible flow would take a place from the next process's first two dials
	}
}

// Abandoned says that the client has given up on f, and reports whether that begins an outage.
func (b *Budget) Abandoned(now Time, f *Flow) (outage bool) {
	u := &b.Uplink
	f.abandoned = true
	if u.any((*Flow).alive) {
		return false
	}
	u.outage, u.began = true, now
	for i := range b.gate.flows {
		if c := &b.gate.flows[i]; c.inherited {
			c.since, c.inherited = never, false // the outage excuses it
		}
	}
	for _, o := range u.flows {
		if o.stage == established {
			o.Parked = o.Movable
			continue
		}
		if b.InUse { // its repeats so far are excused with the flows in use
			u.setAside(now, o)
			o.repeatsAfter = now
		}
		o.unexcusedAt = forever
	}
	b.changed(now)
	return true
}

// An Ending says how a flow came to be closed.
type Ending uint8

// The endings.
const (
	Dropped   Ending = iota // for any reason but these
	Unsent                  // no packet of it has left the machine
	RouteGone               // its local address is no longer in use
	Refused                 // a reset came in place of the answer to its SYN
	Cut                     // the other end or the network ended it, after its handshake
)

// Closed says that f sends no more.
func (b *Budget) Closed(now Time, f *Flow, how Ending) {
	u := &b.Uplink
	u.flows = slices.DeleteFunc(u.flows, func(o *Flow) bool { return o == f })
	defer b.changed(now)
	if how == Unsent {
		b.gate.remove(f.serial)
		return
	}
	if i := slices.Index(b.gate.flows, counted{date: f.revived, since: f.revived}); how == RouteGone && f.revived > 0 && now < f.revived+2*time.Second && i >= 0 {
		b.gate.flows[i].since = never // the route may have gone before it set out
	}
	if how == Cut && !f.Movable && f.Placed() {
		f.sends(now) // its last segment may have come from a new address, and been reset for that
		f.hidden = f.Hopped || f.Proxied && (f.address.IsLoopback() || f.address.IsPrivate())
	}
	u.setAside(now, f)
	for i := range u.past {
		if s := &u.past[i]; how == Refused && s.flow == f.serial {
			s.refused, s.unexcusedAt = true, forever
		}
	}
	if f.stage != dialling {
		b.gate.hold(f.began())
		return
	}
	// A new client's only flow would be excused for the next dial, and its user is waiting.
	b.gate.settle(f.lastPacket(now), f.serial)
	if f.serial > 1 || u.outage {
		b.gate.hold(f.lastPacket(now))
	}
}
