package pool

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// Relays say from which address they see the client. That clears the exposures of
// ledger.go, or turns them into flows that the gate counts. Nothing is charged on
// one relay's word but that relay's own carrier.

// mostMoves of one carrier are believed in a window, unless another moves as often. With one more it is closed.
const mostMoves = 2

var errMoves = errors.New("the relay keeps naming new addresses")

// A flow is a carrier as a NAT sees it.
type flow struct {
	exposure
	source, former    netip.AddrPort // as its relay last saw it, and before it last moved
	moves             int            // since movedAt, which is under a window ago
	movedAt, lastMove Time
	parked            bool          // it may be a new flow that nothing would excuse; see turns.go
	finishing         bool          // it is held, but for the pings that it still owes
	reborn            Time          // when it set out as a flow that is surely new, until its next pong
	rested            time.Duration // the silence before its packets that no pong has vouched for
	unparked          Time          // when it last sent again with nothing to vouch for it
}

type address struct {
	public  netip.Addr // as the latest pong had it
	former  netip.Addr // the one before that
	changed Time       // when one last showed another
	past    []exposure // of flows that send no more
	// rerouted is when the machine's own route last changed, which explains a new address with no NAT.
	rerouted Time
	// disbelieved is when a move was last taken for a lie, and not charged.
	disbelieved Time
}

func (a *address) learn(public netip.Addr) {
	if public != a.public {
		a.public, a.former = public, a.public
	}
}

// leftBehind reports whether a relay has seen the client on another address than e's, and none since on that.
func (p *Pool) leftBehind(e *exposure) bool {
	return e.sure < p.address.changed && e.public != p.address.public
}

// Rerouted says that the machine's own route has changed.
func (p *Pool) Rerouted(now Time) { p.address.rerouted = now }

// Binding returns the gate that even a promised dial must pass. It is empty unless a NAT is known to have
// changed the address under a flow that probed. The doubts from before that change then bind, and
// all do if that flow, which has most likely moved, would leave no dial promised.
func (p *Pool) Binding(now Time) dial.Gate {
	left := p.exposures(now, nil, func(e *exposure) bool {
		explained := e.sure <= p.address.rerouted && p.address.rerouted <= p.address.changed
		return e.unexcused() && e.public.IsValid() && p.leftBehind(e) && !explained
	})
	switch probed := slices.ContainsFunc(left, func(e exposure) bool { return e.unexcusedAt != Never }); {
	case !probed && !p.Gate.Moved(now):
		return dial.Gate{}
	case p.Gate.LastRoom(now):
		return p.Budget(now)
	}
	return p.Gate.With(doubts(left...)...)
}

// Moved takes a relay's word that c has a new address, which comes sooner than a pong's.
func (p *Pool) Moved(now Time, c *Carrier, payload []byte) {
	token, source, ok := carrier.ParsePong(payload)
	if !ok || c.Kind != carrier.QUIC {
		return
	}
	if source != c.source || c.moves == 0 { // a first pong may have come from the new address
		p.move(now, c, source)
	}
	if allowed, _ := p.Sent(now, c); allowed {
		p.owner.Send(c, carrier.Message{Type: carrier.Moved, Payload: bytes.Clone(token)})
	}
}

// learnAddress takes the address from which c's relay saw a ping that left at asked.
func (p *Pool) learnAddress(now Time, c *Carrier, source netip.AddrPort, asked Time) {
	public := source.Addr()
	switch {
	case source != c.source && c.moves > 0 && asked < c.sure:
		return // it tells of the address before the move
	case c.Kind == carrier.QUIC && c.source.IsValid() && source != c.source:
		p.move(now, c, source)
	case c.public.IsValid() && c.public != public:
		// The address changed before its dial, or the NAT has many.
		c.public, p.address.changed = public, asked
		p.owner.Counted()
	}
	if c.State == Closed {
		return
	}
	c.source, c.rested = source, 0
	p.address.learn(public)
	p.settleRemains(public)
	vouch := func(e *exposure) bool {
		same := e.public == public || !e.public.IsValid() && (e.sure >= c.answeredAt || e.of == c.ID && c.firstAnswered())
		if same && !e.refused {
			if e.last > e.sure+outageAfter {
				p.owner.Counted() // it may have been saved
			}
			e.public, e.sure, e.overtaken = public, max(e.sure, asked), false
		}
		return same
	}
	c.public, c.reborn = public, 0
	for i := range p.address.past {
		vouch(&p.address.past[i])
	}
	for _, o := range p.Carriers {
		if (o == c || !p.lapsed(o)) && vouch(&o.exposure) && !p.outage && asked >= p.ended && now < asked+slowRoute && asked > o.Changed-failAfter && !o.forgotten(now) {
			o.parked = false
		}
	}
}

// firstAnswered reports whether c's dial was answered too soon for that to be the answer to a repeat.
// The answer then came through the NAT's first mapping, and c's relay reports any move since.
func (c *Carrier) firstAnswered() bool {
	return c.Kind == carrier.QUIC && c.answeredAt < c.Dialled+c.least+helloTime/2
}

// move counts the new flow that c has become.
func (p *Pool) move(now Time, c *Carrier, source netip.AddrPort) {
	if source == c.former && now < c.lastMove+dial.Window {
		c.source, c.former = source, c.source // packets that were held back have come from the old address
		return
	}
	p.noteLapse(now, c, source)
	if now > c.movedAt+dial.Window {
		c.moves, c.movedAt = 0, now
	}
	// A NAT that moves one flow again and again, and no other, is less likely than a lie.
	first, last := c.movedAt, c.lastMove
	steady := func(o *Carrier) bool {
		between := o.answeredAt < first && first < o.ponged || o.answeredAt < last && last < o.ponged
		agrees := c.former.IsValid() && o.public == c.source.Addr() && o.public != c.former.Addr() // it was dialled after the change that moved c
		return o != c && o.Alive() && !agrees && between && (o.lastMove == 0 || o.lastMove < first-natTimeout)
	}
	if c.moves, c.lastMove = c.moves+1, now; c.moves > 1 && p.Any(steady) {
		c.sure = now
		p.blame(now, c, dial.Unhelpful)
		p.Ended(now, c, errMoves)
		return
	}
	seconds := func(o *Carrier) bool { return o != c && o.moves > 1 && now < o.lastMove+dial.Window }
	// A reborn flow was charged as it set out, and may or may not have moved since.
	if a := &p.address; a.disbelieved > 0 && now < a.disbelieved+failAfter {
		p.Gate.Charge(now, a.disbelieved) // it was true after all
		a.disbelieved = 0
	}
	dates, lies := doubts(c.exposure)[1:], c.moves > mostMoves && !p.Any(seconds)
	switch {
	case lies && p.Any(func(o *Carrier) bool { return o != c && o.Alive() && o.moves == 0 }):
		p.address.disbelieved = now
	case c.moves > 1 && !c.former.IsValid():
		dates = append(dates, now) // it moved before its first pong, so this may be the address that it left
	case c.reborn == 0:
		p.Gate.Charge(now, c.sure)
	case now > c.reborn+patientFor:
		dates = append(dates, now)
	}
	p.overtake(now, c, source.Addr())
	p.address.learn(source.Addr())
	if via := p.address.former; via.IsValid() && via != source.Addr() && via != c.source.Addr() && p.address.changed > c.sure && len(dates) == 0 {
		dates = append(dates, now) // another flow was seen on an address in between
	}
	p.Gate.MayHaveMoved(dates...)
	p.Gate.Started(now)
	p.owner.Counted()
	if source != c.source {
		c.former = c.source
	}
	c.source, c.reborn, c.exposure = source, 0, exposure{of: c.ID, public: source.Addr(), sure: now}
	p.address.changed = now
	for _, o := range p.Carriers {
		if o.Alive() && (p.InUse || o == c) {
			o.Check(now)
		}
	}
	if lies {
		p.Ended(now, c, errMoves)
	}
}

// overtake marks the flows that have yet to be seen on the address which c is leaving already.
// Their own relays may never say that they moved twice.
func (p *Pool) overtake(now Time, c *Carrier, to netip.Addr) {
	mark := func(e *exposure, last Time) {
		behind := e.public.IsValid() && e.public != c.public && e.public != to && e.sure < c.sure
		e.overtaken = e.overtaken || behind && c.public != to && last > c.sure
	}
	for i := range p.address.past {
		mark(&p.address.past[i], p.address.past[i].last)
	}
	for _, o := range p.Carriers {
		mark(&o.exposure, o.exposedBy(now).last)
	}
}
