package session

import (
	"slices"
	"time"
)

// When every Ordered path is throttled, none is a way round the others, and a request
// and its reply each wait in a full one. Which will be quickest cannot be told. So while
// the paths are backed up, they take only what they have lately delivered, and the
// few bytes that a stream waits for go on all of them. See journal/bugs/throttled-tls-carriers.md.

const (
	// The paths are backed up once each has held a packet for backlogAge beyond its
	// round trip, and stay so for backlogFor.
	backlogAge, backlogFor = 300 * time.Millisecond, 5 * time.Second
	// Paths that together carry quickPipes bytes a second either way, over quickSpan, are not throttled.
	// They are late because of resends or a neighbour's queue, and holding less would only slow them.
	quickPipes, quickSpan = 150e3, 600 * time.Millisecond
	// A path that is backed up may hold backlogFloor, and what it has delivered in backlogSpan. Bulk goes by half of that time.
	backlogFloor, backlogSpan = 4 * MaxPacket, 900 * time.Millisecond
)

// reviewBacklog decides whether these Ordered paths are backed up.
func (s *Session) reviewBacklog(usable []*path) {
	late := !slices.ContainsFunc(usable, func(p *path) bool { return s.behind(p) < s.bareTrip(p)+backlogAge })
	if !late && s.now >= s.pipes.backedUpTo {
		return
	}
	var delivered, received int
	for _, p := range s.paths {
		delivered += p.pipe.delivered.Within(s.now, quickSpan)
		received += p.pipe.received.Within(s.now, quickSpan)
	}
	s.pipes.crawling = float64(max(delivered, received)) < crawl*quickSpan.Seconds()
	if float64(max(delivered, received)) > quickPipes*quickSpan.Seconds() {
		s.pipes.backedUpTo = 0
	} else if late {
		s.pipes.backedUpTo = s.now + backlogFor
	}
}

// backedUp reports that there are several Ordered paths, and all are late and slow.
func (s *Session) backedUp() bool {
	return s.now < s.pipes.backedUpTo && s.turns.ordered && !s.turns.proxied && !s.allFreeze && s.lonePipe() == nil
}

// drains reports whether p is likely to deliver all that it holds within span. For a steered path the controller sees to that.
func (s *Session) drains(p *path, span time.Duration) bool {
	return p.steered() || !s.backedUp() || p.inflight < backlogFloor+p.pipe.delivered.Within(s.now, max(span, 3*s.bareTrip(p)))
}

// races reports that the stream's first bytes should go on every path now.
func (st *Stream) races() bool {
	return st.out.Reached() == 0 && st.standstill.tries == 0 && st.s.backedUp()
}
