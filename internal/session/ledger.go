package session

import (
	"errors"
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/receipt"
	"larchway.example/larchway/internal/session/wire"
)

// errFalseReceipt reports a peer that receipts what it cannot have seen, as one
// would that wants more than its share of the link.
var errFalseReceipt = errors.New("receipt for a packet never sent")

const (
	// overhead is about what the join, the carrier, UDP and IP add to a packet.
	overhead = 77
	// A packet that no receipt ever spoke of is forgotten after this long.
	// That bounds the ledger of a silent path.
	forgetAfter = 30 * time.Second
	// One that asked for nothing has no content, and most never get a receipt.
	forgetAnswerAfter = 2 * time.Second
	maxForgotten      = 4096
	pathLossMemory    = 64
)

// fate is what is known of a sent packet.
type fate uint8

const (
	inFlight     fate = iota
	presumedLost      // its content was given up on, but a late receipt still counts
	receipted
	skipped // the number was left out, to catch false receipts
)

// sentPacket is one entry of a path's ledger.
type sentPacket struct {
	rate.Stamp
	size    uint16
	fate    fate
	uplink  UplinkID // whose controller stamped it
	asks    bool     // needs a receipt, and counts as in flight
	filler  bool
	missing bool // a receipt has spoken of it, and said no
	cover   cover
	block   *block
	first   content
	more    []content
}

// content is something in a packet that must be sent again if it is lost: a range
// of a stream, a version of a signal, or a piece of a datagram.
type content struct {
	stream     *Stream
	signal     *signal
	datagram   *datagram
	start, end uint64 // a signal's version is in start
}

func (s *Session) delivered(c content) {
	switch {
	case c.stream != nil:
		c.stream.receipted(c.start, c.end)
	case c.signal != nil:
		s.signalDelivered(c.signal, c.start)
	case c.datagram != nil:
		s.pieceDelivered(piece{c.datagram, int(c.start), int(c.end)})
	}
}

func (s *Session) lost(c content) {
	switch {
	case c.stream != nil:
		c.stream.lost(c.start, c.end)
	case c.signal != nil:
		s.signalLost(c.signal, c.start)
	case c.datagram != nil:
		s.pieceLost(piece{c.datagram, int(c.start), int(c.end)})
	}
}

func (s *Session) nextSkip(after uint64) uint64 { return after + 64 + s.random.Uint64N(1024) }

// record enters a packet in p's ledger, and returns its number.
func (s *Session) record(p *path, d *draft) uint64 {
	if p.next == p.skipAt {
		p.sent.Push(sentPacket{Stamp: rate.Stamp{At: s.now}, fate: skipped})
		if p.feed != nil {
			p.feed.remember(fedPacket{Stamp: rate.Stamp{At: s.now}}, 0)
		}
		p.next++
		p.skipAt = s.nextSkip(p.next)
	}
	size := len(d.bytes) + overhead
	stamp := p.sender.sent(s, p, outgoing{size: size, load: d.load(size), asks: d.asks, haste: d.haste, block: d.block})
	e := sentPacket{Stamp: stamp, size: uint16(size), uplink: p.uplink, asks: d.asks, filler: d.filler, cover: d.cover, block: d.block, first: d.first, more: d.more}
	if d.asks {
		if !p.health.Silent() {
			p.unanswered = 0
		}
		p.inflight, p.unanswered = p.inflight+size, p.unanswered+1
		p.askedAt, p.probeWanted = s.now, false
		if enough := s.route.questions().ToBench; answeredHere(s.config.Role, p, d.pings) {
			p.health.Asked(s.now, enough)
		} else {
			p.health.AskedReceipt(s.now, enough)
		}
	}
	p.sent.Push(e)
	p.next++
	p.bytesSent += uint64(len(d.bytes))
	s.settle(p)
	s.tidySoon()
	return p.next - 1
}

func (p *path) oldest() uint64 { return p.next - uint64(p.sent.Len()) }

func (s *Session) handleReceipt(f *wire.Receipt) error {
	p := s.path(PathID(f.Path))
	if p == nil {
		return nil
	}
	if f.Largest >= p.next {
		return errFalseReceipt
	}
	oldest := p.oldest()
	for n := max(oldest, receipt.Lowest(f)); n <= f.Largest; n++ {
		e := p.sent.At(int(n - oldest))
		switch {
		case e.fate == receipted:
		case !receipt.Arrived(f, n):
			if !e.missing {
				p.sender.missed(s, p, e)
			}
			e.missing = true
		case e.fate == skipped:
			return errFalseReceipt
		default:
			if n == f.Largest {
				s.measure(p, e, f)
			}
			s.markReceipted(p, e)
		}
	}
	p.receipted = max(p.receipted, f.Largest+1)
	s.settle(p)
	return nil
}

func (s *Session) markReceipted(p *path, e *sentPacket) {
	p.receiptedAt = s.now
	p.health.Receipted(int(e.size), e.At, s.now)
	p.sender.arrived(s, p, e)
	s.delivered(e.first)
	for _, c := range e.more {
		s.delivered(c)
	}
	s.resolve(p, e, receipted)
	e.block, e.first, e.more = nil, content{}, nil
}

func (s *Session) presumeLost(p *path, e *sentPacket) {
	if !e.block.holds(e) {
		s.lost(e.first)
		for _, c := range e.more {
			s.lost(c)
		}
	}
	s.resolve(p, e, presumedLost)
}

func (s *Session) resolve(p *path, e *sentPacket, to fate) {
	if e.fate == inFlight {
		if e.asks {
			p.inflight -= int(e.size)
		}
		if e.block != nil {
			if to == receipted && e.first != (content{}) {
				e.block.through++
			}
			s.symbolResolved(e.block, to == presumedLost)
		}
	}
	e.fate = to
}

func (s *Session) presumeAllLost(p *path) {
	for ; p.judged < p.sent.Len(); p.judged++ {
		if e := p.sent.At(p.judged); e.fate == inFlight {
			s.presumeLost(p, e)
		}
	}
}

// lossAt returns when the oldest packet in flight will be presumed lost.
func (s *Session) lossAt(p *path) Time {
	if p.judged == p.sent.Len() {
		return Never
	}
	return p.sender.lossAt(s, p, p.sent.At(p.judged))
}

func (s *Session) settleAll() {
	for _, p := range s.paths {
		if !p.closed {
			s.settle(p)
		}
	}
}

// settle presumes lost what is overdue, and then drops from the ledger the
// packets whose fate is certain enough to count.
func (s *Session) settle(p *path) {
	for ; p.judged < p.sent.Len(); p.judged++ {
		e := p.sent.At(p.judged)
		if e.fate != inFlight {
			continue
		}
		if e.asks && s.now < s.lossAt(p) {
			break
		}
		if e.asks {
			p.sender.timedOut(s, p, e)
		}
		s.presumeLost(p, e)
	}
	for ; p.judged > 0; p.judged-- {
		e := p.sent.At(0)
		age, passed := s.now-e.At, p.oldest() < p.receipted
		remembered := age < forgetAnswerAfter || e.asks && age < forgetAfter
		if e.fate != receipted && (!passed || age < p.sender.overtakenFor(p)) && remembered && p.judged < maxForgotten {
			return
		}
		p.sender.settled(s, p, e)
		p.sent.Pop()
	}
}
