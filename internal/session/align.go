package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

const (
	// Packets that leave within alignWithin of each other meet about the same queue.
	alignWithin = 100 * time.Millisecond
	// A path's delays are believed after alignPatience of them, even with nothing to compare them with.
	alignPatience = 16
)

// dated is a packet whose arrival a receipt has told, on the peer's clock.
type dated struct {
	sent    Time
	arrival uint32
}

// alignment relates a path's queue to the one that all paths share.
type alignment struct {
	latest dated
	// A new path may have joined behind a neighbour's queue, and never have seen the link without it.
	// It is aligned once it has been compared with an older one.
	aligned bool
	waited  int
	// overtakenAt is when a packet last arrived after a much later one on another path.
	overtakenAt Time
}

// align takes a dated packet of p, and reports whether the queue that it seems to have met can be believed.
func (s *Session) align(p *path, packet dated) bool {
	a, first := &p.alignment, true
	a.latest = packet
	if s.uplink(p.uplink).throughBefore > packet.sent+rate.LongQueue/2 {
		a.overtakenAt = s.now
	}
	for _, o := range s.paths {
		alike := o.SelfPaced == p.SelfPaced && o.uplink == p.uplink
		reference := o.alignment.aligned && !o.closed && o.reported != Abandoned
		if !a.aligned && alike && reference {
			first = false
			p.alignWith(o)
		}
	}
	a.aligned, a.waited = a.aligned || first, min(a.waited+1, alignPatience)
	return a.aligned || a.waited == alignPatience
}

// alignWith gives p the other's queue, as far as their latest packets can be compared.
func (p *path) alignWith(o *path) {
	a, b := p.alignment.latest, o.alignment.latest
	apart, queue := a.sent-b.sent, o.linkDelay().QueueOf(b.sent, b.arrival)
	if apart.Abs() > max(alignWithin, queue/2) || !p.linkDelay().Measured() {
		return
	}
	hidden := queue - p.linkDelay().QueueOf(a.sent, a.arrival) - 2*o.linkDelay().Noise - apart.Abs()/4
	// If the other is that much slower, the queue is its own.
	slower := apart - time.Duration(int32(a.arrival-b.arrival))*time.Microsecond
	if hidden > alignWithin/20 && slower < queue/2 {
		p.linkDelay().Lower(hidden)
	}
	p.alignment.aligned, p.alignment.waited = apart.Abs() < alignWithin/5, alignPatience
}
