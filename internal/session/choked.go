package session

import "time"

// On a link of a few dozen kbit/s, a packet's headers weigh more than a receipt or a copy does. Every
// stream seems to stand still behind the queue, and a few small packets a second on each path then
// fill the link. If the queue counts bytes, it drops every full packet and only those get through.
// So a session whose paths all deliver from behind such a queue sends fewer packets.

// chokedGathering is how long its receipts and lazy signals wait for each other.
const chokedGathering = 250 * time.Millisecond

// choked reports that a backlog crawls behind a long queue, though several paths deliver.
// None of them is then a way round the others, and a try that has left is most likely on its way.
func (s *Session) choked() bool {
	slow, bare, late := s.control.Rate() < crawl/2 || s.receiptsQueue(), s.congestion.bare.Value(), 0
	if s.turns.ordered {
		slow, bare = s.backedUp() && s.pipes.crawling, s.pipes.least
	}
	if !slow {
		return false
	}
	for _, p := range s.paths {
		switch {
		case p.closed || p.lastTrip == 0 || p.reported == Abandoned:
		case p.lastTrip < bare+strainedQueue:
			return false
		case s.now < p.receiptedAt+2*everywhereAfter:
			late++
		}
	}
	return late > 1 && s.now < s.heardAt+everywhereAfter && s.Backlogged()
}

// receiptsQueue reports that the long queue is on the way back, and that our own packets neither wait nor are lost.
func (s *Session) receiptsQueue() bool {
	back := s.route.inbound.waited
	return back > strainedQueue && s.congestion.trip < s.congestion.bare.Value()+back+strainedQueue && s.control.Loss().Share() < heavyLoss
}
