package session

import (
	"time"

	"larchway.example/larchway/internal/session/health"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// trip is a path's latest round trip. Unlike its estimates, this follows stale packets too.
type trip struct {
	lastTrip time.Duration
	back     time.Duration // the longest that the latest packet can have taken to come
	// Receipts of stale packets have been coming from lateSince, or Never, to lateAt.
	lateSince, lateAt Time
}

// stale reports a packet that sat through an outage, and so says nothing about
// the path as it is.
func (p *path) stale(e *sentPacket) bool {
	return e.At < p.downAt && p.reported < Benched || p.closed
}

// measure takes the receipt of the newest packet that has arrived on p.
func (s *Session) measure(p *path, e *sentPacket, f *wire.Receipt) {
	if f.Delay > uint64(time.Second.Microseconds()) {
		return
	}
	rtt := max(s.now-e.At-time.Duration(f.Delay)*time.Microsecond, 20*time.Microsecond)
	p.lastTrip = rtt
	if s.measureCrowd(p); s.telling(p, e) {
		s.measureDelay(p, e, f, rtt)
	}
}

// inbound measures how long the peer's packets take, less a constant.
type inbound struct {
	offset uint32 // between the two clocks, roughly, in microseconds
	least  rate.Floor
	known  bool
}

// measureBack takes a receipt that came on via, since it says when it was sent.
func (s *Session) measureBack(via *path, f *wire.Receipt) {
	in := &s.route.inbound
	raw := uint32(s.now.Microseconds()) - f.Arrival - uint32(f.Delay)
	if !in.known {
		in.offset, in.known = raw, true
	}
	took := time.Duration(int32(raw-in.offset)) * time.Microsecond
	in.least.Add(s.now, took, bareMemory)
	if via.back = 0; !s.patient(via) {
		via.back = s.crowd.bare.Value() + took - in.least.Value()
	}
}

// patient reports whether p's delay should not shorten the wait for its answers.
// TCP's delays come and go, in a crowd haste would only add dials, and beyond a
// point no haste could keep the 3 s.
func (s *Session) patient(p *path) bool {
	return p.kind == Ordered || s.Crowded() || p.delay.Least() > health.AbandonWithin
}

// telling reports whether e's delay is that of the path as it is. What sat
// through an outage comes all at once. Late packets that keep coming show a path
// so slow that it is benched between them.
func (s *Session) telling(p *path, e *sentPacket) bool {
	switch {
	case !p.stale(e) && p.reported < Benched:
		p.lateSince = Never
	case s.now-p.lateAt > maxLateness || p.lateSince == Never:
		p.lateSince = s.now
	}
	p.lateAt = s.now
	return !p.closed && (p.lateSince == Never || s.now-p.lateSince >= maxLateness/2)
}

func (s *Session) measureDelay(p *path, e *sentPacket, f *wire.Receipt, rtt time.Duration) {
	queue := p.delay.Queue
	p.delay.Add(s.now, rtt, e.At, f.Arrival)
	p.reorder -= p.reorder / 1024

	least := p.delay.Least()
	s.route.rtt = p.delay.Smoothed
	for _, o := range s.paths {
		if s.standing(o) <= s.standing(p) && o.receipted > 0 {
			least, s.route.rtt = min(least, o.delay.Least()), min(s.route.rtt, o.delay.Smoothed)
		}
	}
	if p.kind == Unordered {
		if !s.measured {
			s.measured = true
			s.control.Start(rtt)
		}
		if !s.shunned(p) {
			if s.control.Delayed(s.now, e.Stamp, &p.delay, least) {
				for _, o := range s.paths {
					o.delay.Rebase()
				}
			}
			s.reviewShare(p)
		}
	} else {
		s.measurePipe(p, rtt, p.delay.Queue-queue)
	}
	if e.Sequence%16 == 0 || s.route.measured.ToBench == 0 {
		s.route.measured = health.QuestionsAt(s.control.Loss.Share(), s.route.missed.Value)
	}
}
