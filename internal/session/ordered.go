package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/repair"
)

// An Ordered path loses nothing, but each segment that its TCP loses holds up
// all that follows. Under bulk there is always such a hole. So while short
// flights are about, bulk keeps to one path, and each flight is coded across
// the others so that the first of them to deliver is enough.

const (
	// Each packet of a short flight keeps paths free of bulk for a while longer.
	reserveEach, reserveMost = 200 * time.Millisecond, 15 * time.Second
	// Paths that go so long and deliver so much without a stall lose nothing.
	calmTime, calmPackets = 20 * time.Second, 200
	// maxOrderedTimeout leaves time to resend elsewhere, twice, before a stream
	// has waited for seconds.
	maxOrderedTimeout = 1500 * time.Millisecond
	// What a path has held for this long is sent on another too.
	maxPipeAge = 2500 * time.Millisecond
	// Each packet on a path risks a hole, so it waits this long for an answer on
	// the same path. Its receipt does not wait, since any path takes that.
	pipeQuiet = 150 * time.Millisecond
	// Larger blocks of datagrams are bulk, and get no copies.
	maxCopiedDatagrams = 6
)

// pipe is what only an Ordered path has.
type pipe struct {
	window rate.Window
	least  time.Duration // round trip; under loss, too rare to be forgotten
	// stall is the longest recent wait for a resend, seen as a step up in the
	// one-way delay. It fades.
	stall     time.Duration
	stalledAt Time
	// back is how long receipts wait on the way back. That is no queue of ours.
	back    time.Duration
	movedAt Time // of the last receipt

	// The path carries bulk until bulkTo is receipted, and is clogged until
	// cloggedTo is: what it holds has been given to others.
	bulkTo, cloggedTo uint64
	turnAt            uint64 // when it last took an urgent packet, by pipes.turn
}

// pipes is what a session's Ordered paths share.
type pipes struct {
	reservedTo Time
	lossyTo    Time
	calm       int // packets receipted since the last stall
	turn       uint64
	alone      bool // only one is usable
}

// lossy reports whether Ordered paths stall. A new session assumes so.
func (s *Session) lossy() bool { return s.pipes.calm < calmPackets || s.now < s.pipes.lossyTo }

func (p *path) carriesBulk() bool { return p.receipted < p.pipe.bulkTo }
func (p *path) clogged() bool     { return p.receipted < p.pipe.cloggedTo }

// measurePipe takes a round trip, and the step in the one-way delay that came with it.
func (s *Session) measurePipe(p *path, rtt, step time.Duration) {
	l := &p.pipe
	if l.least == 0 || rtt < l.least {
		l.least = rtt
	} else if l.window.Small() {
		l.least = max(l.least, p.delay.Least()) // the delay is not of our making
	}
	l.back += (max(rtt-l.least-p.delay.Queue, 0) - l.back) / 8
	if s.now-l.stalledAt > 20*l.least {
		l.stall, l.stalledAt = l.stall*7/8, s.now
	}
	if step > l.least*3/4+10*time.Millisecond {
		s.pipes.calm, s.pipes.lossyTo = 0, s.now+calmTime
		l.stall = min(max(l.stall, step), 5*l.least)
	}
}

// span is how long a window must last, for the path to stay busy through a stall.
func (l *pipe) span() time.Duration {
	stalls := min(2*l.stall+min(l.stall, 3*l.least/2), maxPipeAge/3)
	return 5*l.least/2 + stalls + 10*time.Millisecond
}

func (s *Session) pipeDelivered(p *path, e *sentPacket) {
	span := p.pipe.span()
	if s.pipes.alone {
		// Beside other paths, a queue this long would be sent twice.
		span += min(p.pipe.back, maxPipeAge/5)
	}
	p.pipe.window.Delivered(s.now, e.At, int(e.size), span)
	s.pipes.calm++
	p.pipe.movedAt = s.now
}

// receiptPipe returns the path for receipts: the one that heard last, which
// under bulk is the one that carries it.
func (s *Session) receiptPipe(usable []*path) *path {
	return slices.MaxFunc(usable, func(a, b *path) int { return cmp.Compare(a.heardAt, b.heardAt) })
}

// pipeTimeout bounds a timeout by what an Ordered path's stalls make sensible.
func (p *path) pipeTimeout(t time.Duration) time.Duration {
	return min(max(t, p.pipe.least+2*p.pipe.stall)+pipeQuiet, max(maxOrderedTimeout, 2*p.pipe.least))
}

// pipeLossAt returns when to stop waiting for a packet sent at that time. It
// will come, but if the path has stopped or crawls, another is quicker.
func (p *path) pipeLossAt(sent Time) Time {
	patience := max(p.timeout(), time.Second)
	return min(max(sent, p.pipe.movedAt)+patience, sent+max(maxPipeAge, patience))
}

// pickPipe is pick for Ordered paths. It also reports whether the packet
// belongs in a repair block.
func (s *Session) pickPipe(usable []*path, kind work, l lane, next *Stream) (p *path, protect bool) {
	s.pipes.alone = len(usable) == 1
	if kind == workStream && l != shortLane {
		if p = s.bulkPipe(usable, next); p != nil {
			p.pipe.bulkTo = p.next + 1
			p.pipe.window.Sent(p.inflight)
		}
		return p, false
	}
	if kind == workDatagram || kind == workStream && next.class() == 0 && len(s.streams) > 1 {
		s.pipes.reservedTo = min(max(s.pipes.reservedTo, s.now)+reserveEach, s.now+reserveMost)
	}
	var list [maxPaths]*path
	express := s.expressPipes(usable, list[:0])
	for _, o := range express {
		if p == nil || o.pipe.turnAt < p.pipe.turnAt {
			p = o
		}
	}
	if p != nil {
		s.pipes.turn++
		p.pipe.turnAt = s.pipes.turn
		p.pipe.window.Sent(p.inflight)
	}
	return p, len(express) > 1 && s.copying()
}

// copying reports whether short flights go on several paths at once.
func (s *Session) copying() bool {
	return !s.thrifty && (s.lossy() || s.now-s.heardAt > unsureAfter)
}

// bulkPipe returns the path for the next packet of bulk. Both ends take the
// oldest that has not proved slow, so that its receipts come back on it too.
// Transfers that are not long yet take the next, if a third is left free.
func (s *Session) bulkPipe(usable []*path, next *Stream) (best *path) {
	// Short flights wait while it is this stream's turn, so a full window must
	// not hold it up if they could be next.
	urgent := next.class() == 0 || s.turns.first() > 0
	var list [maxPaths]*path
	open := list[:0]
	for _, p := range usable {
		if !p.clogged() {
			open = append(open, p)
		}
	}
	if s.now < s.pipes.reservedTo && len(open) > 1 {
		slices.SortFunc(open, func(a, b *path) int { return cmp.Compare(a.bulkRank(), b.bulkRank()) })
		if next.class() < bulkClass && len(open) > 2 && s.fits(open[1], urgent) {
			return open[1]
		}
		open = open[:1]
	}
	for _, p := range open {
		if s.fits(p, urgent) && (best == nil || p.share.pass < best.share.pass) {
			best = p
		}
	}
	return best
}

func (p *path) bulkRank() uint64 {
	if p.pipe.window.Small() {
		return 1<<32 + uint64(p.id)
	}
	return uint64(p.id)
}

// expressPipes fills list with the paths that an urgent packet may take: those
// without bulk, or failing that any. One on trial may freeze, so it is only
// ever one of several.
func (s *Session) expressPipes(usable, list []*path) []*path {
	open := func(p *path) bool { return !p.clogged() && s.fits(p, true) }
	for _, withBulk := range [...]bool{false, true} {
		for _, p := range usable {
			if open(p) && (withBulk || !p.carriesBulk()) {
				list = append(list, p)
			}
		}
		if len(list) > 0 {
			break
		}
	}
	if len(list) == 0 || !s.copying() {
		return list
	}
	for _, p := range s.paths {
		if s.standing(p) == standingTrialOrdered && open(p) && !slices.Contains(usable, p) {
			list = append(list, p)
		}
	}
	return list
}

// pipeRepairs returns how many repairs give each express path a whole block's worth.
func (s *Session) pipeRepairs(b *block, usable []*path) int {
	if b.lane == datagramLane && b.sources > maxCopiedDatagrams {
		return 0
	}
	var list [maxPaths]*path
	return min(b.sources*max(len(s.expressPipes(usable, list[:0]))-1, 0), repair.MaxRepairs)
}
