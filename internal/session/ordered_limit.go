package session

import "time"

const (
	// A path may hold what it delivers in so many round trips, within these bounds.
	// A request and its reply each wait that long, and a stream has 5 s for both.
	heldRounds, minHeld, maxHeld = 7, time.Second, 2 * time.Second
	// One that crawls may hold less.
	slowRounds, slowHeld = 5, 600 * time.Millisecond
	// A new path has so long to show that its link is not slow.
	slowAfter = 5 * time.Second
)

// bareTrip returns p's round trip with no queue. A path that joins a full link has seen only its queue.
func (s *Session) bareTrip(p *path) time.Duration { return min(p.pipe.bare(), 2*s.pipes.least) }

// budget returns how long a packet may take on p, there and back.
func (s *Session) budget(p *path) time.Duration {
	bare := s.bareTrip(p)
	budget := min(max(heldRounds*bare, minHeld), maxHeld)
	back := min(p.pipe.back, budget)
	if p.pipe.limit.Bytes() < crawl {
		// All that it carries is urgent, and may overdraw the limit. Its carrier must not have to drop any.
		budget = min(budget, max(slowRounds*bare, slowHeld))
	}
	if !s.pipes.alone {
		budget += budget / 2 // the others are a way round it
	}
	// Half of the room is ours whatever the peer has queued, or the end that filled it first would keep it all.
	budget = max(budget, back+(budget+bare)/2)
	return max(budget, 2*bare)
}

// fits reports whether an Ordered path's window lets one more packet onto it. Urgent
// packets may go a little over, so that bulk never shuts them out.
func (s *Session) fits(p *path, urgent bool) bool {
	if p.steered() {
		return s.hasRoom(p)
	}
	window := p.pipe.room()
	if urgent && !s.slowPipe(p) {
		window += window / 2
	}
	return p.inflight < window
}

// lonePipeCrawls reports that a copy could only follow the first, on a link with no room for it.
func (s *Session) lonePipeCrawls() bool { return s.turns.crawling && s.lonePipe() != nil }

// inUse reports whether p is open and not given up. An abandoned path stays open in the hope
// that it revives, but once another has worked for long in its place, what it carried is no help.
func (s *Session) inUse(p *path) bool {
	return !p.closed && (p.health.State() != Abandoned || s.Worked()-p.health.Worked() < longestSilence)
}

// lonePipe returns the only path in use, if it is Ordered, or else nil.
func (s *Session) lonePipe() (lone *path) {
	for _, p := range s.paths {
		if !s.inUse(p) {
			continue
		}
		if lone != nil || !p.SelfPaced {
			return nil
		}
		lone = p
	}
	return lone
}

// slowPipe reports that p is a lone path on a slow link. Nearly all packets are urgent there,
// so none may overdraw. A path that crawls only because it waits for resends needs that room.
func (s *Session) slowPipe(p *path) bool {
	return s.lonePipeCrawls() && !p.pipe.limit.EverQuick() && s.now > p.pipe.firstAt+slowAfter
}

// pace returns the bytes a second that the paths in use are known to take.
func (s *Session) pace() (pace float64) {
	if !s.turns.ordered || s.turns.steered {
		return s.control.Pace(s.now)
	}
	for _, p := range s.paths {
		if p.SelfPaced && s.inUse(p) {
			pace += float64(p.pipe.limit.Bytes()) / s.budget(p).Seconds()
		}
	}
	return pace
}
