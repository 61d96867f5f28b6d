package exit

import (
	"bytes"
	"time"

	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
)

// receiver takes what the trunks deliver.
type receiver struct{ *Exit }

// Received handles each run of packets for one join under one lock.
func (x receiver) Received(batch []trunk.Packet) {
	<-x.started
	if x.ctx.Err() != nil {
		return
	}
	for len(batch) > 0 {
		first, n := batch[0], 1
		switch kind, slot, ok := join.Peek(first.Data); {
		case ok && first.Label == trunk.ReportLabel:
			x.onReport(first, slot)
		case ok && kind == join.TypeHello:
			x.onHello(first, slot)
		case ok && kind == join.TypeData:
			for n < len(batch) && batch[n].Route == first.Route && batch[n].Label != trunk.ReportLabel && bytes.HasPrefix(batch[n].Data, first.Data[:1]) {
				n++
			}
			x.onData(batch[:n], slot)
		default:
			x.stats.junk.Add(1)
		}
		batch = batch[n:]
	}
}

// Closed moves a carrier's data to the session's other carriers without
// waiting for it to be missed.
func (x receiver) Closed(route trunk.Route) {
	x.family.tellAll(kindClosed, trunk.Packet{Route: route})
	for _, b := range x.bindings.on(route) {
		x.unbind(b)
	}
}

func (x *Exit) unbind(b *binding) {
	x.bindings.remove(b)
	if s := b.live.Load(); s != nil {
		s.do(func(now session.Time) {
			if s.binding(b.path) == b {
				s.core.RemovePath(now, b.path)
				s.dropPath(b.path)
			}
		})
	}
}

func (x *Exit) onData(run []trunk.Packet, slot join.Slot) {
	route := run[0].Route
	committed, offered := x.bindings.find(route, slot)
	if offered != nil && x.takeUp(offered, run[0].Data) {
		if committed != nil {
			x.unbind(committed) // the client has come round to this slot again
		}
		committed, run = offered, run[1:]
	}
	if committed == nil {
		// An offer may be to a late copy of a Hello that an earlier run accepted.
		if !x.family.passData(way{route, slot}, run) {
			x.send(route, join.Unknown(slot))
		}
		return
	}
	s := committed.live.Load()
	if s == nil || len(run) == 0 || s.policed(x.now()) {
		return
	}
	s.do(func(now session.Time) {
		s.prefetch()
		for _, p := range run {
			plaintext, number, err := committed.keys.Open(p.Data[min(len(p.Data), join.HeaderSize):][:0], p.Data)
			if err != nil {
				x.stats.junk.Add(1)
			} else if !s.handlePacket(now, committed.path, number, plaintext) {
				return
			}
		}
		x.stats.packetsIn.Add(uint64(len(run)))
	})
}

// takeUp reports whether packet is the first under an offered join's keys. If
// so the client has proved that the Hello was its own, and the exit acts on it.
func (x *Exit) takeUp(b *binding, packet []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := b.offer
	if o == nil {
		return false
	}
	plaintext, number, err := b.keys.Open(nil, packet)
	if err != nil {
		return false
	}
	b.offer, b.path = nil, session.PathID(o.hello.Path)

	e := x.sessions.lock(o.hello.Session)
	defer x.sessions.unlock(e)
	now := x.now()
	var s *live
	if x.bindings.commit(b) {
		s = x.commit(now, e, o)
	}
	if s == nil || s.binding(b.path) != nil {
		x.bindings.remove(b) // the next packet is answered Unknown
		return true
	}
	rtt := now - b.born
	if rtt > time.Second {
		rtt = 0 // it measures repeats, not the path
	}
	b.live.Store(s)
	x.hellos.joined(b, &o.hello)
	s.paths = append(s.paths, b)
	x.stats.joins.Add(1)
	s.core.AddPath(now, b.path, session.TraitsOf(o.hello.Ordered), rtt, o.hello.Proven)
	s.joined(now, b, o)
	if s.handlePacket(now, b.path, number, plaintext) {
		s.flush(now)
	}
	return true
}

// commit returns the session that an offer joins or opens, or nil if the offer
// no longer stands.
func (x *Exit) commit(now session.Time, e *entry, o *offer) *live {
	e.expireIfDue(now)
	if x.env.Fleet.Revoked(o.account.ID) || !x.hasRoom(now, e, o) {
		return nil
	}
	isNew := e.isNew(&o.hello)
	switch e.ledger.Commit(now, x.self, uint64(o.account.ID), &o.hello, o.ticket) {
	case standby.Opened:
		if e.live != nil {
			e.live.teardown()
		}
		x.open(now, e, o)
		if isNew && x.stats.sessions.Load() > x.capacity() {
			// Several were offered the last place. Refusing one now would cost it
			// its first requests, so it is served and asked to move on.
			e.live.askToLeave(now, session.Never)
		} else if !isNew && x.memory.pressure() >= admission.Takeovers {
			e.live.passThrough(now)
		}
	case standby.Void:
		return nil
	}
	return e.live
}

// send sends one packet that belongs to no session.
func (x *Exit) send(to trunk.Route, packet []byte) {
	out := <-x.spares
	out.Begin()
	out.Add(to, packet)
	out.Send()
	x.spares <- out
}
