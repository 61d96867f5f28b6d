package session

import "time"

// Ordered paths size what they hold by their least round trip, and never forget it, since a slow
// link's queue can pass for a long route. But no queue is the same for long, for packets
// that leave on a path with room to spare. See journal/tls-beside-a-neighbour.md.

// A route is longer once the least round trips of so many spans in a row are within levelSpread of each other.
const levelSpans, levelSpan, levelSpread = 3, 4 * time.Second, 0.03

// A routeMeter notices that the route of all Ordered paths has become longer.
type routeMeter struct {
	least, level time.Duration // round trips: of this span, and of those before it
	spans        int           // in a row at that level
	turnAt       Time
}

// add takes a round trip, and returns the route's whenever that is known anew.
func (m *routeMeter) add(now Time, rtt time.Duration) (route time.Duration, ok bool) {
	if now < m.turnAt {
		m.least = min(m.least, rtt)
		return 0, false
	}
	m.spans++
	if float64((m.least - m.level).Abs()) > levelSpread*float64(m.level) {
		m.level, m.spans = m.least, 1
	}
	route, m.least, m.turnAt = min(m.level, m.least, rtt), rtt, now+levelSpan
	return route, m.spans >= levelSpans
}

// measureRoute takes the round trip of a packet on p.
func (s *Session) measureRoute(p *path, rtt time.Duration) {
	if p.inflight > max(p.pipe.room()/2, backlogFloor) {
		return // a full window keeps a steady queue at its carrier
	}
	route, ok := s.pipes.route.add(s.now, rtt)
	if !ok || route < s.pipes.least*3/2 {
		return
	}
	s.pipes.least = route
	for _, o := range s.paths {
		if l := &o.pipe; l.first > 0 {
			l.first, l.least = max(l.first, route), max(l.least, route)
		}
	}
}
