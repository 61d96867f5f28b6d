package session

import (
	"errors"
	"math"
	"time"

	"golang.zx2c4.com/wireguard/replay"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/repair"
	"larchway.example/larchway/internal/session/span"
	"larchway.example/larchway/internal/session/stream"
	"larchway.example/larchway/internal/session/wire"
)

var errBadPiece = errors.New("datagram piece out of range")

const (
	// Paths differ in delay, so all the datagrams of a burst can be incomplete at
	// once. Only memory bounds them: maxAssembling bytes, each for partialLife after its latest piece.
	maxAssembling = 4 << 20
	partialLife   = time.Second
	partialCost   = 256 // memory beside its bytes
	// maxHoles is twice what the loss of every other packet leaves in the largest datagram.
	maxHoles = 64

	maxClosedFlows = 1024 // ranges

	// lateDatagram is longer than TCP stalls under heavy loss, as a rule.
	lateDatagram = 3 * time.Second
	roomForDate  = 14
	noPath       = math.MaxUint32
)

type datagramReceiver struct {
	seen   *replay.Filter
	closed span.Set

	partial    map[uint64]*partialDatagram
	order      ring.Queue[*partialDatagram] // oldest first, whole ones included
	assembling int                          // memory of those

	sliding *repair.SlidingDecoder // while the peer has a call
	slidAt  Time

	// Datagrams numbered below stale were overtaken a second or more ago, and
	// come from a carrier that was held.
	stale, marked, next uint64
	markAt              Time
}

type partialDatagram struct {
	number, flow uint64
	bytes        []byte // nil once it is whole
	arrived      span.Set
	expires      Time
}

func (s *Session) handleFlowClosed(flow FlowID) {
	closed := &s.incoming.closed
	if closed.Contains(uint64(flow)) {
		return
	}
	closed.Add(uint64(flow), uint64(flow)+1)
	if closed.Len() > maxClosedFlows {
		oldest := closed.From(uint64(NewFlowID(flow.User(), 0)))
		if oldest.End > uint64(flow) { // that user has no older one
			oldest = closed.First()
		}
		closed.Remove(oldest.Start, oldest.End)
	}
	s.events.Push(Event{Kind: FlowClosed, Flow: flow})
}

func (s *Session) handlePiece(f wire.Datagram) error {
	if f.Size > MaxDatagram || f.Offset+uint64(len(f.Bytes)) > f.Size {
		return errBadPiece
	}
	r := &s.incoming
	if r.closed.Contains(f.Flow) {
		return nil
	}
	if uint64(len(f.Bytes)) == f.Size {
		if r.fresh(s.now, f.Number) {
			s.deliverDatagram(f.Flow, append([]byte{}, f.Bytes...))
		}
		return nil
	}
	r.expire(s, s.now)
	p := r.partial[f.Number]
	if p == nil {
		cost := int(f.Size) + partialCost
		if r.assembling+cost > maxAssembling || !s.affordsDatagram(r.assembling, cost) {
			return stream.ErrNoRoom // so that it is sent again
		}
		if !r.fresh(s.now, f.Number) {
			return nil
		}
		p = r.begin(s, f)
	}
	if uint64(len(p.bytes)) != f.Size || p.flow != f.Flow || p.arrived.Len() > maxHoles {
		return nil
	}
	s.activeAt = s.now
	if !p.arrived.Contains(f.Offset) && len(f.Bytes) > 0 {
		p.expires = s.now + partialLife
	}
	p.arrived.Add(f.Offset, f.Offset+uint64(copy(p.bytes[f.Offset:], f.Bytes)))
	if p.arrived.Prefix() == f.Size {
		s.deliverDatagram(f.Flow, p.bytes)
		r.forget(s, p)
	}
	return nil
}

func (s *Session) deliverDatagram(flow uint64, whole []byte) {
	s.activeAt = s.now
	// Streams wait their turn under a limit. Datagrams may run a little ahead of it.
	if s.intake.Ready(s.now + 100*time.Millisecond) {
		s.consumed(len(whole))
		s.stats.PayloadReceived += uint64(len(whole))
		s.events.Push(Event{Kind: Datagram, Flow: FlowID(flow), Data: whole})
	}
}

// addDate tells the peer the time, in a receipt for no path, unless a real one has.
func (s *Session) addDate(d *draft) {
	if !d.dated && d.room() >= roomForDate {
		d.bytes = wire.Receipt{Path: noPath, Arrival: uint32(s.now.Microseconds() & math.MaxUint32)}.Append(d.bytes)
	}
}

// dropLateDatagrams takes back the datagrams among the events from first on, if
// their packet has waited through an outage.
func (s *Session) dropLateDatagrams(first int) {
	if s.route.inbound.waited < lateDatagram {
		return
	}
	for i := range s.events.Len() {
		if e := s.events.Pop(); i < first || e.Kind != Datagram {
			s.events.Push(e)
		}
	}
}

// fresh reports, once for each, whether a datagram is not far too late.
func (r *datagramReceiver) fresh(now Time, number uint64) bool {
	if r.seen == nil {
		r.seen = new(replay.Filter)
	}
	if now >= r.markAt {
		r.stale, r.marked, r.markAt = r.marked, r.next, now+time.Second
	}
	r.next = max(r.next, number+1)
	return number >= r.stale && r.seen.ValidateCounter(number, 1<<63)
}

func (r *datagramReceiver) begin(s *Session, f wire.Datagram) *partialDatagram {
	if r.partial == nil {
		r.partial = map[uint64]*partialDatagram{}
	}
	p := &partialDatagram{number: f.Number, flow: f.Flow, bytes: make([]byte, f.Size), expires: s.now + partialLife}
	r.partial[p.number] = p
	r.order.Push(p)
	r.charge(s, len(p.bytes)+partialCost)
	return p
}

func (r *datagramReceiver) charge(s *Session, n int) {
	r.assembling += n
	s.loan.Charge(n)
}

// forget frees all of p but its place in the order.
func (r *datagramReceiver) forget(s *Session, p *partialDatagram) {
	r.charge(s, -len(p.bytes))
	p.bytes, p.arrived = nil, span.Set{}
	delete(r.partial, p.number)
}

// expire drops the oldest datagrams, as long as they are whole or were due by t.
func (r *datagramReceiver) expire(s *Session, t Time) {
	for r.order.Len() > 0 {
		if p := *r.order.At(0); p.bytes != nil && p.expires > t {
			return
		}
		r.forget(s, r.order.Pop())
		r.charge(s, -partialCost)
	}
}

// tidy gives back what is of no use by t, and reports whether anything remains.
func (r *datagramReceiver) tidy(s *Session, t Time) bool {
	r.expire(s, t)
	if r.sliding != nil && t > r.slidAt+partialLife {
		r.sliding = nil
		s.loan.Charge(-repair.SlidingCost)
	}
	if r.order.Len() == 0 {
		r.partial = nil
	}
	return r.order.Shrink() || r.order.Len() > 0 || r.sliding != nil
}
