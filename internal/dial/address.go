package dial

import (
	"net/netip"
	"time"
)

// Relays say from which address they see the client. That verifies the spans of
// rebinding.go, or turns them into flows that the gate counts. Nothing is charged on
// one relay's word but that relay's own flow.

// mostMoves of one flow are believed in a window, unless another moves as often.
const mostMoves = 2

// sightings are what a flow's own relay has said of it.
type sightings struct {
	source, former      netip.AddrPort // as it last saw the flow, and before the last move
	seen                Time           // when that was, at the earliest
	rtt                 time.Duration  // the least time that such word has taken, or zero
	moves               int            // since firstMove, which is under a window ago
	firstMove, lastMove Time
}

// A Finding is what a Budget makes of a relay's word.
type Finding uint8

// The findings. After the last two, the flow should be closed.
const (
	Stayed      Finding = iota
	Moved               // the flow has a new address
	Implausible         // it has had too many
	Refuted             // and another flow had none meanwhile
)

// Source returns the client's address as f's relay last saw it.
func (f *Flow) Source() netip.AddrPort { return f.source }

// Placed reports whether f's address is known, so that any relay's word can show a change.
func (f *Flow) Placed() bool { return f.address.IsValid() }

// VerifiedBy reports whether f is known not to have moved by then.
func (f *Flow) VerifiedBy(at Time) bool { return f.verified >= at }

// Unanswered reports whether f has sent something since it was last verified.
func (f *Flow) Unanswered() bool { return f.last > f.verified }

// Unseen reports whether a censor may have forgotten f, although it has gone on sending.
func (f *Flow) Unseen(now Time) bool { return f.unseenAt(now) }

// Seen takes a relay's word that f came from source, at that time or later.
func (b *Budget) Seen(now Time, f *Flow, source netip.AddrPort, at Time) (found Finding) {
	u, address := &b.Uplink, source.Addr()
	f.seen = max(f.seen, at)
	if f.rtt == 0 || now-at < f.rtt {
		f.rtt = now - at
	}
	switch {
	case source != f.source && f.moves > 0 && at < f.verified:
		return Stayed // it tells of the address before the move
	case f.Movable && f.source.IsValid() && source != f.source:
		if found = b.move(now, f, source); found >= Implausible {
			return found
		}
	case f.address.IsValid() && f.address != address:
		// The address changed before its dial, or the NAT has many.
		f.address, u.nat(f.on).changed = address, at
		b.changed(now)
	}
	b.countForgotten(now, f, address, at)
	f.source, f.address, f.rested, f.revived = source, address, 0, 0
	u.nat(f.on).learn(address)
	b.settleLive(now, address)
	verify := func(s *span) {
		if same := s.address == address || !s.address.IsValid() && s.verified >= f.answered; same && !s.refused && !s.hidden && s.on == f.on {
			b.cleared(now, s)
			s.address, s.verified, s.overtaken = address, max(s.verified, at), false
		}
	}
	for i := range u.past {
		verify(&u.past[i])
	}
	for _, o := range u.flows {
		if o == f || !u.Lapsed(o) {
			verify(&o.span)
		}
	}
	return found
}

// countForgotten takes a sighting of f that may end a long silence of its uplink. If the link was broken on
// this side of the censor, the censor has forgotten even the flows that went on sending, though the address is the same.
func (b *Budget) countForgotten(now Time, f *Flow, address netip.Addr, at Time) {
	forgottenBy := func(s *span, then Time) bool {
		return s.on == f.on && s.address == address && s.unseenAt(min(then, at))
	}
	count := func(date, revived Time) {
		if revived == 0 || !b.gate.redate(revived, date) && date > revived { // one that was revived has been charged, but perhaps too early
			b.gate.insert(counted{date: date, since: never})
		}
		b.gate.hold(date)
		b.changed(now)
	}
	for _, s := range b.Uplink.past {
		if forgottenBy(&s, s.last) {
			count(s.last, 0)
		}
	}
	for _, o := range b.Uplink.flows {
		if !o.Movable || !forgottenBy(&o.span, at) {
			continue
		}
		if forgottenBy(&o.span, o.last) {
			count(o.last, o.revived)
		}
		if o != f && o.abandoned {
			o.sent = min(o.sent, o.verified) // so that it does not start again uncounted
		}
	}
}

// SeenToMove takes a relay's notice that f has a new address, which comes sooner than a pong's.
func (b *Budget) SeenToMove(now Time, f *Flow, source netip.AddrPort) Finding {
	if source == f.source && f.moves > 0 { // with none, a first pong may have come from the new address
		return Stayed
	}
	return b.move(now, f, source)
}

// Froze says that f has brought as much as censors allow, and then stopped. A move would have
// thawed it, and its relay said so, unless that was in its last moments. Another's word must cover those.
func (b *Budget) Froze(now Time, f *Flow) {
	switch u := b.Uplink.nat(f.on); {
	case f.address.IsValid():
	case !u.address.IsValid():
		f.verified = max(f.verified, f.last)
	case u.changed == 0 || now > u.changed+spell:
		f.verified, f.address = max(f.verified, f.last-Fresh), u.address
	}
}

// move counts the new flow that f has become.
func (b *Budget) move(now Time, f *Flow, source netip.AddrPort) Finding {
	u := &b.Uplink
	if source == f.former && now < f.lastMove+Window {
		f.source, f.former = source, f.source // packets that were held back have come from the old address
		return Stayed
	}
	b.noteLapse(now, f, source)
	found := u.weighMove(now, f)
	if found == Refuted {
		f.verified = now
		return found
	}
	if u.disbelieved > 0 && now < u.disbelieved+spell {
		b.gate.charge(now, u.disbelieved) // it was true after all
		u.disbelieved = 0
	}
	earlier := possibleFlows(f.span)[1:] // a long span may have had a move before this one
	switch {
	case found == Implausible && u.any(func(o *Flow) bool { return o != f && o.on == f.on && o.alive() && o.moves == 0 }):
		u.disbelieved = now
	case f.Hopped && source.Addr() != f.source.Addr():
		b.gate.insert(counted{date: now, since: never}) // the hop has a new exit, and a NAT may or may not have moved f too
	case f.moves > 1 && !f.former.IsValid():
		earlier = append(earlier, now) // it moved before its first pong, so this may be the address that it left
	case f.revived == 0:
		b.gate.charge(now, f.verified)
	case now > f.revived+time.Second:
		earlier = append(earlier, now) // it was charged as it set out, and may or may not have moved since
	}
	u.overtake(now, f, source.Addr())
	n := u.nat(f.on)
	n.learn(source.Addr())
	if via := n.former; via.IsValid() && via != source.Addr() && via != f.source.Addr() && n.changed > f.verified && len(earlier) == 0 {
		earlier = append(earlier, now) // another flow was seen on an address in between
	}
	for _, date := range earlier {
		b.gate.insert(counted{date: date, since: never, moved: true})
	}
	b.gate.hold(now)
	b.changed(now)
	if source != f.source {
		f.former = f.source
	}
	f.source, f.revived, f.span = source, 0, span{flow: f.serial, on: f.on, address: source.Addr(), verified: now}
	n.changed = now
	return found
}

// weighMove notes a move of f, and says whether to believe it. A NAT that moves
// one flow again and again, and no other, is less likely than a relay that lies.
func (u *Uplink) weighMove(now Time, f *Flow) Finding {
	if now > f.firstMove+Window {
		f.moves, f.firstMove = 0, now
	}
	first, last := f.firstMove, f.lastMove
	stayed := func(o *Flow) bool {
		between := o.answered < first && first < o.seen || o.answered < last && last < o.seen
		agrees := f.former.IsValid() && o.address == f.source.Addr() && o.address != f.former.Addr() // it was dialled after the change that moved f
		sibling := o != f && o.on == f.on && o.alive()
		unmoved := o.lastMove == 0 || o.lastMove < first-NATTimeout
		return sibling && unmoved && between && !agrees
	}
	movedToo := func(o *Flow) bool { return o != f && o.moves > 1 && now < o.lastMove+Window }
	switch f.moves, f.lastMove = f.moves+1, now; {
	case f.moves > 1 && u.any(stayed):
		return Refuted
	case f.moves > mostMoves && !u.any(movedToo):
		return Implausible
	}
	return Moved
}

// overtake marks the spans that have yet to be seen on the address which f is leaving already.
// Their own relays may never say that they moved twice.
func (u *Uplink) overtake(now Time, f *Flow, to netip.Addr) {
	mark := func(s *span, last Time) {
		behind := s.on == f.on && s.address.IsValid() && s.address != f.address && s.address != to && s.verified < f.verified
		s.overtaken = s.overtaken || behind && f.address != to && last > f.verified
	}
	for i := range u.past {
		mark(&u.past[i], u.past[i].last)
	}
	for _, o := range u.flows {
		mark(&o.span, o.current(now).last)
	}
}
