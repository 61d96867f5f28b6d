package session

import (
	"math"
	"time"
)

// When a fade takes a long flight, TCP shuts its window and then needs seconds
// to resend it all, before anything newer. Fades hit every path at once. So on a
// lossy link one Ordered path is kept thin: it has little to resend and few
// holes, and it carries receipts, datagrams and rescues when the others cannot.

const (
	// thinWindow fits one copy of a short reply.
	thinWindow = 12 * MaxPacket
	// With fewer paths, short flights would have to wait behind bulk.
	pathsForThin = 3
	// TCP at heavy loss can be silent for this long and still be worth a try.
	pipeSilence = 6 * time.Second
)

// livePipes fills list with the Ordered paths that deliver, or did until lately.
func (s *Session) livePipes(list []*path) []*path {
	for _, p := range s.paths {
		if p.kind == Ordered && !p.closed && !p.paused && (p.health.Delivering() || s.now-p.heardAt < pipeSilence) {
			list = append(list, p)
		}
	}
	return list
}

// chooseThin picks the newest of the live paths, since bulk takes the oldest. Its
// own stalls do not move the choice: no other would be thin for seconds.
func (s *Session) chooseThin(live []*path) {
	var thin *path
	proven := 0
	for _, p := range live {
		if !p.health.Proven() || p.retired {
			continue
		}
		if proven++; thin == nil || p.id > thin.id {
			thin = p
		}
		if p.clogged() {
			s.pipes.strainedTo = s.now + calmTime
		}
	}
	// Bulk alone may have every path, for as long as they keep up.
	if proven < pathsForThin || !s.lossy() || s.now >= max(s.pipes.reservedTo, s.pipes.strainedTo) {
		thin = nil
	}
	s.pipes.thin = thin
}

// thinRoom returns how many more packets of that lane p may take for the sake of
// staying thin. During a call it takes nothing else: each packet risks a hole.
func (s *Session) thinRoom(p *path, l lane) int {
	switch q := &s.datagrams; {
	case p != s.pipes.thin || l == datagramLane:
		return math.MaxInt
	case q.gap < callLinger && s.now-q.lastAt < callLinger:
		return 0
	}
	return max(thinWindow-p.inflight, 0) / MaxPacket
}
