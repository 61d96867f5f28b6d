package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

const (
	// A path may hold what it delivers in so many round trips, within these bounds.
	// A request and its reply each wait that long, and a stream has 5 s for both.
	heldRounds, minHeld, maxHeld = 7, time.Second, 2 * time.Second
	// One that crawls may hold less.
	slowRounds, slowHeld = 5, 600 * time.Millisecond
)

// budget returns how long a packet may take on p, there and back.
func (s *Session) budget(p *path) time.Duration {
	// A path that joins a full link has seen only its queue.
	bare := min(p.pipe.bare(), 2*s.pipes.least)
	budget := min(max(heldRounds*bare, minHeld), maxHeld)
	if p.pipe.limit.Bytes() < crawl {
		// All that it carries is urgent, and overdraws the limit. Its carrier must not have to drop any.
		budget = min(budget, max(slowRounds*bare, slowHeld))
	}
	if !s.pipes.alone {
		budget += budget / 2 // the others are a way round it
	}
	return max(budget, 2*bare)
}

// lonePipeCrawls reports that a copy could only follow the first, on a link with no room for it.
func (s *Session) lonePipeCrawls() bool {
	n := 0
	for _, p := range s.paths {
		if !p.closed {
			n++
		}
	}
	return n == 1 && s.turns.ordered && s.turns.crawling
}

// pace returns the bytes a second that the paths in use are known to take.
func (s *Session) pace() (pace float64) {
	if !s.turns.ordered {
		return s.control.Pace(s.now)
	}
	for _, p := range s.paths {
		if p.kind == Ordered && !p.closed {
			pace += float64(p.pipe.limit.Bytes()) / s.budget(p).Seconds()
		}
	}
	return pace
}

// pipeSent returns the stamp of a packet that leaves on p.
func (s *Session) pipeSent(p *path) rate.Stamp {
	if p.next == 0 {
		p.pipe.firstAt = s.now
		for _, o := range s.paths {
			p.pipe.limit.Follow(&o.pipe.limit)
		}
	}
	return p.pipe.limit.Sent(s.now, p.inflight == 0 && !p.lagging())
}
