package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// Traits say what a path's carrier does for the packets that it is given.
type Traits struct {
	// Resends says that the carrier repeats what is lost, and holds up later packets meanwhile.
	// The session then repeats no questions or receipts on it, and bears with longer silences.
	Resends bool
	// SelfPaced says that the carrier has a congestion control of its own, which the session cannot steer.
	// The path then has a window, where the others share their uplink's controller.
	SelfPaced bool
	// Loses says that Resends holds only for the peer's packets. Ours are lost as the link loses them.
	Loses bool
}

// The traits of the usual carriers.
var (
	Unordered = Traits{}                               // loses packets: quic
	Ordered   = Traits{Resends: true, SelfPaced: true} // a TCP: tls
)

// TraitsOf returns the traits of a carrier that does or does not deliver in order.
func TraitsOf(ordered bool) Traits {
	if ordered {
		return Ordered
	}
	return Unordered
}

// A sender decides whether a packet may go, when one is lost, and how much repair is due.
// The usable paths always have the same sender, since it is part of their standing.
//
// Its methods take no draft, which a call through an interface would move to the heap.
type sender interface {
	// choose picks one of the usable paths for the next packet of payload.
	choose(s *Session, usable []*path, next payload) choice
	// ready reports whether a packet may leave on p, if it may go so far ahead of its time.
	ready(s *Session, p *path, ahead time.Duration) bool
	// quickest returns the usable path on which a packet is likely to arrive first.
	quickest(s *Session, usable []*path) *path

	// sent counts a packet that leaves on p, and returns its stamp.
	sent(s *Session, p *path, packet outgoing) rate.Stamp
	// measured takes the round trip of e, and the step in the one-way delay that came with it.
	measured(s *Session, p *path, e *sentPacket, m sample)
	// missed takes the first receipt that says that e has not arrived, though a later packet has.
	missed(s *Session, p *path, e *sentPacket)
	// arrived takes the first receipt that says that e has.
	arrived(s *Session, p *path, e *sentPacket)
	// timedOut is told that e, the oldest packet in flight, is about to be presumed lost.
	timedOut(s *Session, p *path, e *sentPacket)
	// settled is told that e leaves the ledger.
	settled(s *Session, p *path, e *sentPacket)

	// lossAt returns when e, the oldest packet in flight, will be presumed lost.
	lossAt(s *Session, p *path, e *sentPacket) Time
	// overtakenFor returns how long after it left a packet that was overtaken may still be receipted.
	overtakenFor(p *path) time.Duration

	// protects reports whether repair may be worth sending on these paths now.
	protects(s *Session, usable []*path) bool
	// repairs returns how many repairs a block needs.
	repairs(s *Session, b *block, usable []*path) int
}

func (t Traits) sender() sender {
	if t.SelfPaced {
		return pipeSender{}
	}
	return uplinkSender{}
}

// payload describes what the next packet is to carry.
type payload struct {
	work    work
	lane    lane
	stream  *Stream // whose turn it is
	haste   rate.Haste
	protect bool // it would go in a repair block
}

// A choice is a sender's answer to a payload.
type choice struct {
	path    *path // nil if none may take it now
	protect bool
	bulk    bool // it belongs to a run, which is paced as a whole
}

// outgoing describes a packet that is leaving.
type outgoing struct {
	size  int // on the wire
	load  int // the part of that which cannot yield to repair
	asks  bool
	haste rate.Haste
	block *block
}

// A sample is what one receipt tells of a path's delay.
type sample struct {
	rtt   time.Duration
	step  time.Duration // in the one-way delay, since the last sample
	least time.Duration // round trip, of the uplink's paths that stand as well
}
