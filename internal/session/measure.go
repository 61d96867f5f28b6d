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
	s.tellUplink(p)
	if in := &s.route.inbound; in.waited > rtt+lateDatagram/2 { // impossible, unless a clock has jumped
		*in = inbound{}
	}
	if !p.stamped(e) {
		return
	}
	s.measureCongestion(p)
	if s.telling(p, e) {
		s.measureDelay(p, e, f, rtt)
	}
	if !p.SelfPaced && !p.closed && s.align(p, dated{e.At, f.Arrival}) && !s.avoided(p) {
		s.uplink(e.uplink).control.Queued(s.now, e.Stamp, p.delay.QueueOf(e.At, f.Arrival))
	}
}

// inbound measures how long the peer's packets take, less a constant.
type inbound struct {
	offset uint32 // between the two clocks, roughly, in microseconds
	least  rate.Floor
	known  bool
	waited time.Duration // the latest, above the least
}

// departure returns the earliest that a receipt which came on via can have been
// sent. A packet without one may have waited in a queue for any time.
func (s *Session) departure(via *path, f *wire.Receipt) Time {
	in := &s.route.inbound
	raw := uint32(s.now.Microseconds()) - f.Arrival - uint32(f.Delay)
	if !in.known {
		in.offset, in.known = raw, true
	}
	took := time.Duration(int32(raw-in.offset)) * time.Microsecond
	in.least.Add(s.now, took, bareMemory)
	in.waited = took - in.least.Value()
	if PathID(f.Path) == via.id && f.Largest+1 >= via.receipted {
		return s.now // at any rate after all that is known to have arrived
	}
	return s.now - s.congestion.bare.Value() - in.waited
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
	p.delay.Add(s.now, rtt, e.Stamp, f.Arrival)
	p.reorder -= p.reorder / 1024

	u, least, quickest := s.uplink(e.uplink), p.delay.Least(), p.delay.Smoothed
	for _, o := range s.paths {
		if s.standing(o) <= s.standing(p) && o.receipted > 0 && o.uplink == p.uplink {
			least, quickest = min(least, o.delay.Least()), min(quickest, o.delay.Smoothed)
		}
	}
	s.reviewLeader(p, rtt)
	if u.control == s.control {
		s.route.rtt = quickest
	}
	p.sender.measured(s, p, e, sample{rtt: rtt, step: p.delay.Queue - queue, least: least})
	if e.Sequence%16 == 0 || s.route.measured.ToBench == 0 {
		s.answer.ownRepeats, s.answer.peerRepeats = repeatsAt(s.control.Loss().Share()), repeatsAt(s.route.missed.Value)
		s.route.measured = health.QuestionsAt(s.control.Loss().Share(), s.route.missed.Value)
	}
	if s.saving && s.trickles() {
		s.answer.ownRepeats, s.answer.peerRepeats = 0, 0 // a resend now and then costs less
	}
}
