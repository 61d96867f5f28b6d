package session

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.zx2c4.com/wireguard/replay"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/ring"
	"larchway.example/larchway/internal/session/span"
	"larchway.example/larchway/internal/session/wire"
)

// FlowID names a flow of datagrams. The client chooses ids, and they only grow.
type FlowID uint64

// ErrDatagramSize reports a datagram longer than MaxDatagram.
var ErrDatagramSize = errors.New("datagram too long")

var errBadPiece = errors.New("datagram piece out of range")

const (
	pieceSize = maxSymbol - 28
	maxPieces = (MaxDatagram + pieceSize - 1) / pieceSize
	pieceCost = 96 // memory beside its bytes

	// A datagram is sent, or sent again, for this long plus a round trip.
	datagramLife = 300 * time.Millisecond
	// datagramFloor is held for datagrams whatever the budget says, so that
	// stalled streams cannot silence a call.
	datagramFloor = 16 << 10

	maxPartial     = 16
	maxClosedFlows = 1024 // ranges
)

// piece is a datagram, or one packet's worth of it.
type piece struct {
	frame    wire.Datagram // with no bytes once it is finished
	finished bool
	queued   bool
	deadline Time
}

type datagramSender struct {
	queue   ring.Queue[*piece]
	next    uint64
	held    int // memory of all unfinished pieces
	waiting int // bytes in the queue
	lastAt  Time
	gap     time.Duration // between the last two datagrams
	// share gives datagrams the first call on half of the rate. Beyond that
	// they wait for streams, so that a download over UDP cannot starve them.
	share rate.Pacer
}

// SendDatagram sends p on a flow. It is delivered whole, at most once, or not
// at all: it is never queued through an outage.
func (s *Session) SendDatagram(now Time, flow FlowID, p []byte) error {
	if len(p) > MaxDatagram {
		return ErrDatagramSize
	}
	s.now, s.activeAt = now, now
	s.dropStaleDatagrams()
	s.tidySoon()
	q := &s.datagrams
	q.gap, q.lastAt = now-q.lastAt, now
	count := max(1, (len(p)+pieceSize-1)/pieceSize)
	cost := len(p) + count*pieceCost
	if q.held+cost > datagramFloor && cost > s.loan.Headroom() || q.waiting > max(s.roundBytes()/2, 2*MaxDatagram) {
		return nil
	}
	q.held += cost
	s.loan.Charge(cost)
	s.stats.PayloadSent += uint64(len(p))
	p = bytes.Clone(p)
	for i := range count {
		f := wire.Datagram{Flow: uint64(flow), Number: q.next, Index: uint64(i), Count: uint64(count)}
		f.Bytes = p[i*pieceSize : min((i+1)*pieceSize, len(p))]
		q.next++
		q.push(&piece{frame: f, deadline: now + datagramLife + s.rtt()})
	}
	return nil
}

func (q *datagramSender) push(p *piece) {
	p.queued = true
	q.waiting += len(p.frame.Bytes)
	q.queue.Push(p)
}

func (q *datagramSender) pop() *piece {
	p := q.queue.Pop()
	p.queued = false
	q.waiting -= len(p.frame.Bytes)
	return p
}

func (s *Session) dropStaleDatagrams() {
	for q := &s.datagrams; q.queue.Len() > 0; s.finishPiece(q.pop()) {
		if p := *q.queue.At(0); !p.finished && s.now < p.deadline {
			return
		}
	}
}

func (s *Session) addPieces(d *draft) {
	q := &s.datagrams
	for q.queue.Len() > 0 && len((*q.queue.At(0)).frame.Bytes)+maxSymbol-pieceSize <= d.room() {
		p := q.pop()
		d.bytes = p.frame.Append(d.bytes)
		d.carry(cargo{piece: p})
		s.dropStaleDatagrams()
	}
	if q.share.Ready(s.now + 50*time.Millisecond) {
		q.share.Spend(s.now, len(d.bytes), s.control.Rate()/2)
	}
}

func (s *Session) pieceLost(p *piece) {
	if s.now >= p.deadline || s.Crowded() {
		s.finishPiece(p)
	} else if !p.finished && !p.queued {
		s.datagrams.push(p)
	}
}

func (s *Session) finishPiece(p *piece) {
	if p.finished {
		return
	}
	q, size := &s.datagrams, len(p.frame.Bytes)
	if p.queued {
		q.waiting -= size
	}
	q.held -= size + pieceCost
	s.loan.Charge(-size - pieceCost)
	p.finished, p.frame.Bytes = true, nil
}

// CloseFlow tells the exit that the client is done with a flow.
func (s *Session) CloseFlow(now Time, flow FlowID) {
	s.now = now
	s.raiseLazily(&signal{kind: flowSignal, flow: flow})
}

type datagramReceiver struct {
	seen    *replay.Filter
	closed  span.Set
	partial []*partialDatagram

	// Pieces numbered below stale were overtaken a second or more ago, and
	// come from a carrier that was held.
	stale, marked, next uint64
	markAt              Time
}

type partialDatagram struct {
	first, flow uint64
	pieces      [][]byte
	missing     int
	cost        int
	expires     Time
}

func (s *Session) handleFlowClosed(flow FlowID) {
	closed := &s.incoming.closed
	if closed.Contains(uint64(flow)) {
		return
	}
	if closed.Add(uint64(flow), uint64(flow)+1); closed.Len() > maxClosedFlows {
		closed.Remove(0, closed.First().End)
	}
	s.events.Push(Event{Kind: FlowClosed, Flow: flow})
}

func (s *Session) handlePiece(f wire.Datagram) error {
	if f.Index >= f.Count || f.Count > maxPieces || f.Index > f.Number {
		return errBadPiece
	}
	r := &s.incoming
	if !r.fresh(s.now, f.Number) || r.closed.Contains(f.Flow) {
		return nil
	}
	s.activeAt = s.now
	var whole []byte
	if f.Count == 1 {
		whole = append([]byte{}, f.Bytes...)
	} else if whole = r.assemble(s, f); whole == nil {
		return nil
	}
	// Streams wait their turn under a limit. Datagrams may run a little ahead of it.
	if s.intake.Ready(s.now + 100*time.Millisecond) {
		s.consumed(len(whole))
		s.stats.PayloadReceived += uint64(len(whole))
		s.events.Push(Event{Kind: Datagram, Flow: FlowID(f.Flow), Data: whole})
	}
	return nil
}

// fresh reports whether a piece is neither a repeat nor far too late.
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

// assemble stores a piece, and returns its datagram if that is now whole.
func (r *datagramReceiver) assemble(s *Session, f wire.Datagram) []byte {
	first := f.Number - f.Index
	i := slices.IndexFunc(r.partial, func(p *partialDatagram) bool { return p.first == first })
	if i < 0 {
		if len(r.partial) == maxPartial {
			r.drop(s, 0)
		}
		i = len(r.partial)
		r.partial = append(r.partial, &partialDatagram{
			first: first, flow: f.Flow, pieces: make([][]byte, f.Count), missing: int(f.Count), expires: s.now + time.Second,
		})
	}
	p := r.partial[i]
	if len(p.pieces) != int(f.Count) || p.flow != f.Flow || !s.loan.Take(len(f.Bytes)) {
		return nil
	}
	p.cost += len(f.Bytes)
	p.pieces[f.Index] = bytes.Clone(f.Bytes)
	if p.missing--; p.missing > 0 {
		return nil
	}
	r.drop(s, i)
	return slices.Concat(p.pieces...)
}

func (r *datagramReceiver) drop(s *Session, i int) {
	s.loan.Charge(-r.partial[i].cost)
	r.partial = slices.Delete(r.partial, i, i+1)
}

func (r *datagramReceiver) expire(s *Session) {
	for len(r.partial) > 0 && r.partial[0].expires <= s.now {
		r.drop(s, 0)
	}
}

func (r *datagramReceiver) release(s *Session) {
	for len(r.partial) > 0 {
		r.drop(s, 0)
	}
}
