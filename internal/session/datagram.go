package session

import (
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/repair"
	"larchway.example/larchway/internal/session/span"
	"larchway.example/larchway/internal/session/wire"
)

// FlowID names a flow of datagrams. The client chooses ids, and each user's only grow. The user is in
// the bits from flowUserShift on. An exit of release 0.5 sees only a large number there.
type FlowID uint64

const flowUserShift = 40

// NewFlowID returns the id of a user's nth flow.
func NewFlowID(u User, n uint64) FlowID { return FlowID(u)<<flowUserShift | FlowID(n) }

// User returns whose flow it is.
func (id FlowID) User() User { return User(id >> flowUserShift) }

// ErrDatagramSize reports a datagram longer than MaxDatagram.
var ErrDatagramSize = errors.New("datagram too long")

const (
	// A datagram is sent, or sent again, for this long plus a round trip.
	datagramLife = 300 * time.Millisecond
	datagramCost = 128 // memory beside its bytes
	// datagramFloor is held for small datagrams whatever the budget says, so that
	// stalled streams cannot silence a call.
	datagramFloor = 16 << 10
	// maxBurst may wait to be sent even on a slow link: a large key frame of a video.
	maxBurst = 512 << 10
	mostLead = 16 << 10
	// smallDatagram is more than a packet of speech, a game's update or a look-up.
	// These are never split between packets.
	smallDatagram = 360
	// leastPause is longer than a busy relay holds a packet, however short the round trip.
	leastPause = 200 * time.Millisecond
)

// datagram is one that is being sent.
type datagram struct {
	flow   *outflow
	number uint64
	// whole is its frame, which ends with bytes. Both are nil once it is finished.
	// Zeros follow it, up to a length that repair takes whole.
	whole, bytes []byte
	deadline     Time
	finishBy     Time // once a piece has been cut from it, the rest may wait until then
	payload      int  // of bytes, until it is counted as carried
	finished     bool
	sent         bool     // in part at least
	coded        bool     // a call's repair covers it, so it is not sent again
	delivered    span.Set // if it was split
}

type datagramSender struct {
	datagramQueue

	next    uint64
	carried int // see TakeCarried
	held    int // memory of all unfinished datagrams
	heldBy  userCounts
	lastAt  Time
	gap     time.Duration // between the last two datagrams
	// share gives datagrams the first call on half of the rate. Beyond that
	// they wait for streams, so that a download over UDP cannot starve them.
	share pacing.Pacer
	// lead is how many more bytes of datagrams than of streams a shared session has lately sent, up to
	// mostLead. The rate can be far above what the paths carry, and half of it would leave other users nothing.
	lead int

	flowlet   *path // that datagrams last took on a link with no loss
	flowletAt Time

	// A call keeps to that path too until mixedTo, if its flow has other datagrams between its own.
	mixedTo Time
}

// SendDatagram sends p on a flow. It is delivered whole, at most once, or not
// at all: it is never queued through an outage.
func (s *Session) SendDatagram(now Time, flow FlowID, p []byte) error {
	return s.SendCounted(now, flow, p, 0)
}

// TakeCarried returns the payload of the datagrams that have left on some path since
// the last call. Each counts once, and one that was dropped unsent never does.
func (s *Session) TakeCarried() (payload int) {
	payload, s.datagrams.carried = s.datagrams.carried, 0
	return payload
}

func (q *datagramSender) markSent(g *datagram) {
	q.carried += g.payload
	g.sent, g.payload = true, 0
}

// SendCounted is SendDatagram for a driver that calls TakeCarried. Of p, so many bytes are payload.
func (s *Session) SendCounted(now Time, flow FlowID, p []byte, payload int) error {
	if len(p) > MaxDatagram {
		return ErrDatagramSize
	}
	s.now, s.activeAt = now, now
	s.dropStaleDatagrams()
	s.tidySoon()
	q := &s.datagrams
	q.gap, q.lastAt = now-q.lastAt, now
	line := q.line(flow.User())
	queue, cost := &line.bulk, len(p)+datagramCost
	if len(p) <= smallDatagram && q.expedite(flow) {
		queue = &line.sparse
		s.call.written(now)
		s.settleAll()
	} else if (q.waiting+line.waiting)/2 > max(s.roundBytes()/2, maxBurst) || !s.turns.ration.admit(now, line.user, len(p)) {
		return nil
	}
	if !s.affordsDatagram(q.held, cost+q.heldBy[line.user]) { // a user leaves others as much as it holds
		return nil
	}
	q.held += cost
	q.heldBy.add(line.user, cost)
	s.loan.Charge(cost)
	s.stats.PayloadSent += uint64(len(p))
	g := &datagram{flow: q.enter(flow), number: q.next, bytes: p, payload: payload, deadline: now + datagramLife + s.rtt()}
	g.whole = g.frame(0, len(p)).Append(make([]byte, 0, repair.Padded(wire.DatagramHeaderSize(uint64(flow), q.next)+len(p)+1)))
	g.bytes = g.whole[len(g.whole)-len(p):]
	sparse := queue == &line.sparse
	if g.flow.unfinished > 1 && sparse != g.flow.lastSparse {
		q.mixedTo = now + callMemory
	}
	g.flow.lastSparse = sparse
	q.push(queue, piece{g, 0, len(p)})
	q.next++
	return nil
}

// affordsDatagram reports whether the datagrams of one direction, which hold so much, may take cost more.
func (s *Session) affordsDatagram(held, cost int) bool {
	return held+cost <= datagramFloor || cost <= s.loan.Headroom() || s.loan.SparesBriefly(held, cost)
}

func (s *Session) dropStaleDatagrams() {
	for q := &s.datagrams; q.len() > 0; s.finishDatagram(q.pop(q.first()).datagram) {
		if p := q.first().At(0); !p.finished && s.now < max(p.deadline, p.finishBy) {
			return
		}
	}
}

// dropSentDatagrams keeps the next exit from delivering what the last one may have.
func (s *Session) dropSentDatagrams() {
	q := &s.datagrams
	for queue := range q.queues {
		for range queue.Len() {
			if p := q.pop(queue); p.sent {
				s.finishDatagram(p.datagram)
			} else {
				q.push(queue, p)
			}
		}
	}
	for s.call.window.Len() > 0 {
		s.finishDatagram(s.call.window.Pop())
	}
}

// datagramsFirst reports whether the next datagram goes ahead of streams.
func (s *Session) datagramsFirst() bool {
	q := &s.datagrams
	withinShare := q.lead < mostLead && q.share.Ready(s.now+50*time.Millisecond)
	return withinShare && (!s.reinjections.starving || s.turns.classes[0].Len() == 0)
}

// flowletPath keeps datagrams to one path until they pause. Paths overtake each
// other, and the protocols that run over UDP take that for loss and slow down. Where
// packets are lost their repairs come late anyway, so there paths take turns.
func (s *Session) flowletPath(usable []*path, h rate.Haste) *path {
	q := &s.datagrams
	paused, failed := s.now-q.flowletAt > max(2*s.rtt(), leastPause), !slices.Contains(usable, q.flowlet)
	switch {
	case failed && !paused && s.unsure(usable):
		// Others may have failed unnoticed, so they take turns until one has answered.
		q.flowletAt = s.now
		return s.pick(usable, h)
	case paused && s.couldOvertakeCall(usable):
		q.flowlet = s.call.path
	case failed || paused || q.flowlet.share.weight < poorWeight:
		q.flowlet = s.pick(usable, rate.Urgent)
	}
	q.flowletAt = s.now
	if q.flowlet == nil || !s.admits(h) {
		return nil
	}
	return q.flowlet
}

// addPieces fills the draft with datagrams. Large ones are cut to fit, so that
// those a little longer than a packet do not take two each.
func (s *Session) addPieces(d *draft) {
	q := &s.datagrams
	for ; q.len() > 0; s.dropStaleDatagrams() {
		p := q.first().At(0)
		n := min(p.end-p.start, d.room()-wire.DatagramHeaderSize(uint64(p.flow.id), p.number))
		if n < p.end-p.start && (len(p.bytes) <= smallDatagram || n < smallDatagram/2) {
			break
		}
		d.bytes = p.frame(p.start, p.start+n).Append(d.bytes)
		q.markSent(p.datagram)
		d.carry(content{datagram: p.datagram, start: uint64(p.start), end: uint64(p.start + n)})
		q.shorten(p, n)
		if p.start == p.end {
			q.pop(q.first())
		} else { // what has left would be wasted without the rest
			p.finishBy = s.now + partialLife
		}
	}
	s.spendDatagramShare(len(d.bytes))
}

func (s *Session) spendDatagramShare(size int) {
	share := s.control.Rate() / 2
	if limit := s.config.RateLimit; limit > 0 {
		share = min(share, (1-streamReserve)*float64(limit))
	}
	if s.datagramsFirst() {
		s.datagrams.share.Spend(s.now, size+overhead, share)
	}
	if q := &s.datagrams; q.shared() {
		q.lead = min(q.lead+size, mostLead+MaxPacket)
	}
}

// noteStreamBytes lets datagrams send as many more ahead of streams.
func (q *datagramSender) noteStreamBytes(n int) { q.lead = max(q.lead-n, 0) }

func (g *datagram) frame(start, end int) wire.Datagram {
	return wire.Datagram{Flow: uint64(g.flow.id), Number: g.number, Size: uint64(len(g.bytes)), Offset: uint64(start), Bytes: g.bytes[start:end]}
}

func (s *Session) pieceLost(p piece) {
	switch {
	case p.finished:
	case p.coded:
		s.call.owed = max(s.call.owed, 1)
	case s.now >= p.deadline || s.Congested():
		s.finishDatagram(p.datagram)
	default:
		s.datagrams.push(&p.flow.line.sparse, p)
	}
}

func (s *Session) pieceDelivered(p piece) {
	if p.end-p.start < len(p.bytes) {
		p.delivered.Add(uint64(p.start), uint64(p.end))
		if p.delivered.Prefix() < uint64(len(p.bytes)) {
			return
		}
	}
	s.finishDatagram(p.datagram)
}

func (s *Session) finishDatagram(g *datagram) {
	if g.finished {
		return
	}
	cost := len(g.bytes) + datagramCost
	s.datagrams.held -= cost
	s.datagrams.heldBy.add(g.flow.line.user, -cost)
	s.loan.Charge(-cost)
	g.finished, g.whole, g.bytes = true, nil, nil
	if s.datagrams.leave(g.flow) && g.flow.closed {
		s.CloseFlow(s.now, g.flow.id)
	}
}

// MaxFlows is how many flows a client may have open.
const MaxFlows = 2048

// CloseFlow tells the exit that the client is done with a flow. The exit takes nothing of it
// afterwards, so that waits until each of its datagrams has arrived or been given up.
func (s *Session) CloseFlow(now Time, flow FlowID) {
	s.now = now
	if f := s.datagrams.flows[flow]; f != nil {
		f.closed = true
		return
	}
	s.raiseLazily(&signal{kind: flowSignal, flow: flow})
}
