package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/repair"
)

// uplinkSender is the sender of paths whose carriers pass each packet on at once. All such paths
// of an uplink share its [rate.Controller], which sees their loss and delay.
type uplinkSender struct{}

func (uplinkSender) choose(s *Session, usable []*path, next payload) choice {
	c := choice{protect: next.protect}
	switch {
	case next.work == workDatagram && s.control.Loss().Share() < leastLongLoss:
		c.path = s.flowletPath(usable, next.haste)
	case next.haste == rate.Urgent:
		c.path = s.pick(usable, next.haste)
	default:
		c.path, c.bulk = s.pickBulk(usable, next.haste), true
	}
	return c
}

func (uplinkSender) ready(s *Session, _ *path, ahead time.Duration) bool {
	ok, wake := s.control.Ready(s.now, ahead)
	return ok || s.due(wake)
}

func (uplinkSender) quickest(_ *Session, usable []*path) *path {
	return slices.MinFunc(usable, func(a, b *path) int { return cmp.Compare(a.lastTrip, b.lastTrip) })
}

func (uplinkSender) sent(s *Session, p *path, packet outgoing) rate.Stamp {
	if packet.load > 0 {
		s.blocks.load.Add(s.now, packet.load)
	}
	return s.uplink(p.uplink).control.Sent(s.now, packet.size, packet.asks, packet.haste)
}

func (uplinkSender) measured(s *Session, p *path, e *sentPacket, m sample) {
	u := s.uplink(e.uplink)
	if !u.measured {
		u.measured = true
		u.control.Start(m.rtt)
	}
	if s.avoided(p) {
		return
	}
	if u.control.Delayed(s.now, e.Stamp, &p.delay, m.least) {
		for _, o := range s.paths {
			if o.uplink == p.uplink {
				o.delay.Rebase()
			}
		}
	}
	s.reviewShare(p)
	s.route.run.queue += (max(p.delay.Queue-p.delay.Noise, 0) - s.route.run.queue) / 16
}

// missed waits for lossAt, since the packet may only have been overtaken.
func (uplinkSender) missed(*Session, *path, *sentPacket) {}

func (uplinkSender) arrived(s *Session, p *path, e *sentPacket) {
	if e.missing && e.fate == presumedLost && !p.stale(e) {
		// It was overtaken, not lost. Wait longer for the next.
		p.reorder = min(max(p.reorder, (s.now-e.At-p.delay.Least())*5/4), p.delay.Smoothed)
	}
	u := s.uplink(e.uplink)
	u.throughAt = max(u.throughAt, e.At)
	u.control.Arrived(s.now, e.Stamp, int(e.size))
}

// timedOut waits for settled, since the receipt may only be late.
func (uplinkSender) timedOut(*Session, *path, *sentPacket) {}

// settled counts a packet as lost or delivered, if a receipt has said which.
func (uplinkSender) settled(s *Session, p *path, e *sentPacket) {
	lost := e.fate == presumedLost && e.missing
	known := lost || e.fate == receipted
	if !known || e.At < p.downAt || s.Congested() {
		return
	}
	p.loss.Count(lost, pathLossMemory)
	p.blackHole.count(s.now, int(e.size), lost)
	if lost {
		p.streak++
	} else {
		p.streak = 0
	}
	// A path's own trouble says nothing about the link that all share.
	if !e.filler && p.share.weight > 0.5 {
		s.uplink(e.uplink).control.Resolved(s.now, e.Stamp, p.streak)
	}
}

func (uplinkSender) lossAt(s *Session, p *path, e *sentPacket) Time {
	if p.oldest()+uint64(p.judged) < p.receipted {
		// A later packet has been receipted.
		return e.At + min(p.delay.Smoothed, p.delay.Least()+p.delay.Queue) + p.reorder
	}
	overdue := e.At + max(p.timeout(), s.restraint())
	if s.uplink(p.uplink).throughAt <= e.At && s.late() {
		return max(overdue, e.At+latePatience)
	}
	if s.uplink(p.uplink).throughAt >= overdue-maxReceiptDelay-s.rtt() {
		// A much later one has, on another path, and receipts speak of all paths at once.
		return overdue - maxReceiptDelay
	}
	// It may be the receipts that are lost. While runs go on, the next will tell.
	if s.route.run.at > e.At+s.rtt()/2 {
		return overdue + time.Duration(s.answer.peerRepeats)*2*maxReceiptDelay
	}
	return overdue + time.Duration(s.answer.peerRepeats)*repeatGap
}

func (uplinkSender) overtakenFor(p *path) time.Duration { return p.delay.Smoothed*5/4 + p.reorder }

func (uplinkSender) protects(s *Session, usable []*path) bool {
	switch {
	case s.tooSlowForCopies():
		return false
	case s.Congested():
		return s.control.Loss().Share() > 0.1
	case s.unsure(usable):
		return true
	}
	return s.control.Loss().Bound() > leastLoss
}

func (uplinkSender) repairs(s *Session, b *block, usable []*path) int {
	loss := s.control.Loss()
	if b.lane == flightLane {
		return repair.Count(b.sources, loss.Share(), b.outlast(loss.Burst()), s.risk(b.lane))
	}
	n := repair.Count(b.sources, loss.Bound(), b.outlast(loss.Burst()), s.risk(b.lane))
	if s.hasRoomToSpare(b) {
		brief := s.control.Bytes(s.rtt()/8) / (b.encoder.Size() + overhead)
		n = min(repair.Count(b.sources, loss.Bound(), b.outlast(loss.Burst()), idleRisk), n+brief)
	}
	if others := len(usable) - 1; s.unsure(usable) && !s.Congested() {
		// Any one path may be dead. That is rare, so it needs less certainty.
		live := repair.Count(b.sources, loss.Bound(), b.outlast(loss.Burst()), max(deadPathRisk, s.risk(b.lane)))
		n = max(n, live+(b.sources+live+others-1)/others)
	}
	if s.turns.classes[0].Len()+s.signals.urgent.Len()+s.unsent.Len() > 0 {
		// Other short flights wait meanwhile, and on a slow link for longer than a resend takes.
		brief := s.control.Bytes(s.rtt()/4) / (b.encoder.Size() + overhead)
		n = min(n, max(brief, repair.Count(b.sources, loss.Share(), 1, backloggedRisk)))
	}
	return min(n, repair.MaxRepairs)
}
