package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// pipeSender is the sender of paths whose carriers pace themselves. It keeps a window on each,
// so that little waits in the carrier's queue. Its state is in [pipe] and [pipes].
type pipeSender struct{}

func (pipeSender) choose(s *Session, usable []*path, next payload) choice {
	if p := s.steeredTrain(usable, next); p != nil {
		p.noteBulk(next.lane)
		return choice{path: p}
	}
	p, protect := s.pickPipe(usable, next.work, next.lane, next.stream)
	if p != nil && p.steered() {
		return s.paceSteered(p, next, protect)
	}
	return choice{path: p, protect: protect}
}

func (pipeSender) ready(s *Session, p *path, ahead time.Duration) bool {
	if p.steered() && s.turns.ordered && !s.allFreeze {
		return s.steeredReady(p, ahead)
	}
	return !s.allFreeze || p.inflight < allowanceWindow // a receipt will make room
}

func (pipeSender) quickest(s *Session, usable []*path) *path {
	return slices.MinFunc(usable, func(a, b *path) int { return cmp.Compare(s.behind(a), s.behind(b)) })
}

func (pipeSender) sent(s *Session, p *path, packet outgoing) rate.Stamp {
	if p.next == 0 {
		p.pipe.firstAt = s.now
		for _, o := range s.paths {
			p.pipe.limit.Follow(&o.pipe.limit)
		}
	}
	if b := packet.block; b != nil {
		b.pipes = append(b.pipes, p.id)
	}
	if p.feed != nil {
		s.sentFed(p, packet)
	}
	return p.pipe.limit.Sent(s.now, p.inflight == 0 && !p.lagging())
}

func (pipeSender) measured(s *Session, p *path, e *sentPacket, m sample) {
	if p.feed != nil {
		s.compareReach(p, e, m.rtt)
	}
	if p.proxied() || s.turns.proxied {
		s.measureProxied(p, e, m.rtt)
	}
	l, rtt, step := &p.pipe, m.rtt, m.step
	l.first = cmp.Or(l.first, rtt)
	if l.least == 0 || rtt < l.least {
		l.least = rtt
	} else if l.window.Small() {
		l.least = max(l.least, p.delay.Least()) // the delay is not of our making
	}
	s.pipes.least = min(cmp.Or(s.pipes.least, rtt), rtt)
	s.measureRoute(p, rtt)
	l.queue.Add(s.now, p.delay.Queue, l.least)
	if (p.carriesBulk() || l.queue.Value() > fullQueue) && s.linkQueue(p) > fullQueue {
		s.pipes.fullTo = s.now + fullFor
	}
	l.back += (max(rtt-l.least-p.delay.Queue, 0) - l.back) / 8
	if s.now-l.stalledAt > 20*l.least {
		l.stall, l.stalledAt = l.stall*7/8, s.now
	}
	if step > l.least*3/4+10*time.Millisecond {
		s.noteStall()
		l.stall = min(max(l.stall, step), 5*l.least)
	}
}

// missed takes a gap for a drop in the carrier's queue, unless the peer reads out of order.
func (pipeSender) missed(s *Session, p *path, e *sentPacket) {
	if !p.pipe.reorders {
		p.pipe.limit.Dropped(s.now, e.Stamp)
	}
}

func (pipeSender) arrived(s *Session, p *path, e *sentPacket) {
	if f := p.feed; f != nil && e.At > f.testimony.from {
		f.testimony.receipted += uint64(e.size - overhead)
	}
	span := s.span(p)
	if s.pipes.alone && s.now >= s.pipes.reservedTo {
		// Beside other paths, a queue this long would be sent twice.
		span += min(p.pipe.back, maxPipeAge/5)
	} else if s.pipes.alone {
		// A slow link's own queue can pass for a long route, and all that is urgent waits in it.
		span = min(span, max(8*p.pipe.bare(), maxPipeAge/3))
	}
	p.pipe.window.Delivered(s.now, e.At, int(e.size), span)
	p.pipe.limit.Delivered(s.now, e.Stamp, int(e.size), p.pipe.window.Bytes(), s.budget(p))
	s.pipes.calm++
	if e.At < p.downAt || e.missing {
		s.noteStall() // one so long that the path was benched, and measured nothing
	}
	p.pipe.movedAt = s.now
	p.pipe.delivered.Add(s.now, int(e.size))
	if e.asks {
		p.pipe.late.Count(s.now-e.At > p.pipe.least+callDeadline+maxReceiptDelay, calmPackets)
	}
	p.pipe.reorders = p.pipe.reorders || e.missing
	if p.pipe.reorders {
		s.pipes.overtaken.Count(e.missing, calmPackets)
	}
}

// timedOut notes that p lags, until e is receipted.
func (pipeSender) timedOut(s *Session, p *path, e *sentPacket) {
	if e.missing && p.pipe.reorders {
		return // it holds nothing else up
	}
	if p.steered() && s.now >= s.behindAt(p) {
		s.markSlow(p)
	}
	p.pipe.laggingTo = p.oldest() + uint64(p.judged) + 1
}

// settled counts no loss, since the carrier hides what the link loses.
func (pipeSender) settled(*Session, *path, *sentPacket) {}

// lossAt returns when to stop waiting for a packet. It will come, unless the
// relay dropped it, but if the path has stopped or crawls, another is quicker.
func (ps pipeSender) lossAt(s *Session, p *path, e *sentPacket) Time {
	switch {
	case e.missing && p.pipe.reorders:
		return e.At + min(ps.overtakenFor(p), maxPipeAge)
	case e.missing:
		return e.At // its carrier's queue dropped it
	case s.turns.proxied:
		return s.proxiedLossAt(p, e)
	}
	patience := max(p.timeout(), time.Second, p.pipe.least+2*p.pipe.stall)
	at := min(max(e.At, p.pipe.movedAt)+patience, e.At+max(maxPipeAge, 5*patience/3))
	if p.steered() {
		return min(at, s.behindAt(p))
	}
	return at
}

func (pipeSender) overtakenFor(p *path) time.Duration { return resendRounds * p.delay.Least() }

// protects leaves the decision to choose, which makes it for each packet.
func (pipeSender) protects(*Session, []*path) bool { return true }
