package sim

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/trunk"
)

const (
	trunkLag = 3 * time.Millisecond
	// trunkSilence is how long a relay takes to call a trunk dead.
	trunkSilence = time.Second
	// unheardSilence is the longest that it takes while it still hears the exit.
	unheardSilence = 3 * time.Second
)

// A relay forwards and answers as package relay does.
type relay struct {
	fleet.Relay
	*process
	carriers []*wire
	draining bool
	cutAt    time.Duration // when it was last cut off from an exit
	widest   int           // the largest packet that its trunks pass, if not zero
	tally    *advice.Tally // nil unless the fleet shares advice
}

func (r *relay) passes(packet []byte) bool { return r.widest == 0 || len(packet) <= r.widest }

func (r *relay) carrier(id uint32) *wire {
	for _, c := range r.carriers {
		if c.route.Carrier == id {
			return c
		}
	}
	return nil
}

// serves reports whether addr is the relay's own, or that of one of its endpoints.
func (r *relay) serves(addr netip.AddrPort) bool {
	for e := range r.Offered() {
		if e.Addr == addr {
			return true
		}
	}
	return r.Addr == addr
}

// accept reports whether the relay takes the carrier, or has already.
func (r *relay) accept(c *wire) bool {
	if c.route.Carrier == 0 && !r.draining && r.serves(c.key.Relay) {
		r.w.carriers++
		c.accepted = r.w.Now
		c.route = trunk.Route{Relay: r.ID, Carrier: r.w.carriers}
		if r.w.kindInIDs {
			c.route.Carrier = uint32(c.tallyID())
		}
		r.carriers = append(r.carriers, c)
		r.tallyAccepted(c)
	}
	return slices.Contains(r.carriers, c)
}

func (r *relay) receive(c *wire, source netip.Addr, m carrier.Message) {
	if !slices.Contains(r.carriers, c) {
		return
	}
	from := netip.AddrPortFrom(source, c.key.Client.Port()+c.port)
	r.watch(c, from, m)
	r.tallyReceived(c, source, m)
	if m.Type == carrier.Moved {
		c.source, c.knownPort = source, c.port
	}
	c.moving = (c.source != source || c.knownPort != c.port) && !c.tcp()
	if c.moving && r.w.Now >= c.told+carrier.MovedGap {
		c.told = r.w.Now
		c.tellOfMove()
	}
	switch m.Type {
	case carrier.Ping:
		c.down(carrier.Message{Type: carrier.Pong, Payload: carrier.AppendPong(nil, m.Payload, from)})
		for n, filler := carrier.AfterPong(m.Payload); n > 0; n-- {
			c.down(carrier.Message{Type: carrier.MoreFiller, Payload: filler})
		}
	case carrier.ExitsQuery:
		c.down(carrier.Message{Type: carrier.Exits, Payload: fleet.AnswerExitsQuery(m.Payload, r.w.cards)})
	case carrier.Data:
		x := r.w.exits[m.Exit-1].run
		if r.trunkDead(x) {
			c.down(carrier.Message{Type: carrier.NoExit, Exit: m.Exit})
		}
		if r.passes(m.Payload) {
			r.forward(x, func() {
				x.offer(trunk.Packet{Route: c.route, Label: uint32(advice.NetworkOf(source)), Data: m.Payload})
			})
		}
	}
}

func (r *relay) trunkDead(x *exitRun) bool {
	w, id := r.w, x.host.node.ID
	cut := w.cut(id, r.ID) && w.Now > r.cutAt+trunkSilence || w.cut(r.ID, id) && w.Now > r.cutAt+unheardSilence
	return w.Now < x.trunksAt || cut || !x.hears() && w.Now > x.silentSince+trunkSilence
}

func (r *relay) forward(x *exitRun, arrive func()) {
	if r.w.Now >= x.trunksAt && !r.w.cut(r.ID, x.host.node.ID) {
		x.after(trunkLag, arrive)
	}
}

// drop forgets a carrier that has ended, and tells the exits.
func (r *relay) drop(c *wire) {
	if i := slices.Index(r.carriers, c); i >= 0 {
		r.carriers = slices.Delete(r.carriers, i, i+1)
		r.tallyEnded(c)
		for _, x := range r.w.exits {
			run := x.run
			r.forward(run, func() { run.Closed(c.route) })
		}
	}
}

func (r *relay) die() {
	for _, c := range r.carriers {
		c.hangUpDown()
	}
	r.dead, r.carriers, r.draining = true, nil, false
}

// drain warns the relay's clients until it dies.
func (r *relay) drain() {
	r.draining = true
	for _, c := range r.carriers {
		c.down(carrier.Message{Type: carrier.Draining})
	}
	r.after(r.w.between(150*time.Millisecond, 450*time.Millisecond), r.drain)
}
