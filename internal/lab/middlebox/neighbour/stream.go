package neighbour

import (
	"slices"
	"time"
)

// A stream is what a download sends when it is not endless.
type stream struct {
	unsent, lost []*piece
	waiting      []*piece // from the first that has not been delivered
}

// A piece is the payload of one segment.
type piece struct {
	size     int
	arrived  bool
	messages []func() // deliver those that end in it
}

// Finite makes a download that has just been started send only what is written to it.
func (d *Download) Finite() *Download {
	d.stream = new(stream)
	return d
}

// Write queues a message, and calls deliver when it and all before it have arrived.
func (d *Download) Write(now time.Duration, size int, deliver func()) {
	s := d.stream
	d.now = max(d.now, now)
	if s.empty() && float64(d.inFlight.len()) < d.window {
		d.idleUntil = d.delivered + d.inFlight.len() + 1
	}
	for size > 0 {
		if n := len(s.unsent); n == 0 || s.unsent[n-1].size == Payload {
			p := new(piece)
			s.unsent, s.waiting = append(s.unsent, p), append(s.waiting, p)
		}
		p := s.unsent[len(s.unsent)-1]
		part := min(size, Payload-p.size)
		p.size += part
		size -= part
	}
	last := s.unsent[len(s.unsent)-1]
	last.messages = append(last.messages, deliver)
}

func (s *stream) empty() bool { return s != nil && len(s.lost)+len(s.unsent) == 0 }

// take returns the next piece to send, which is a lost one if there is any.
func (s *stream) take() (p *piece) {
	if len(s.lost) > 0 {
		p, s.lost = s.lost[0], s.lost[1:]
	} else {
		p, s.unsent = s.unsent[0], s.unsent[1:]
	}
	return p
}

func (s *stream) lose(p *piece) {
	if s != nil && !slices.Contains(s.lost, p) {
		s.lost = append(s.lost, p)
	}
}

func (s *stream) arrive(p *piece) {
	if s == nil {
		return
	}
	p.arrived = true
	for len(s.waiting) > 0 && s.waiting[0].arrived {
		first := s.waiting[0]
		s.waiting = s.waiting[1:]
		for _, deliver := range first.messages {
			deliver()
		}
	}
}
