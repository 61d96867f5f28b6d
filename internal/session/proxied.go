package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// Behind a proxy that ends TCP, the last hop is a stock TCP that slows down for loss and fills any queue. The
// proxy takes whatever it is given, and nothing can pass what waits in it. So each path is given only a
// few round trips' worth, and the rest waits here. What the paths can take goes to, in this order:
//
//	datagrams and short flights        proxied_send.go
//	copies of those                    proxied_copies.go
//	short flights that are late        proxied_late.go
//	long flights                       proxied_pick.go
//
// The exit finds such a proxy by its relay's reports, and tells the client. See journal/behind-a-proxy.md.

const (
	// The exit's word that a path is proxied stands until it is heard this much later without it.
	proxiedMemory = 4 * time.Second
	// The bare round trip is measured afresh this often, after a pause of long flights that lasts at most longestPause.
	pauseEvery, longestPause = 8 * time.Second, 2 * time.Second
	// The present round trip is the least of so many rounds or twice that, and what a path carries the most.
	tripRounds, carryRounds = 4, 4
	// A path is taken to carry firstCarry in a round trip until it has shown more, or been filled.
	firstCarry = 6 * MaxPacket
	// A packet with no more than lightBytes before it, or a lightPart-th of what its path carries, waits in no proxy.
	lightBytes, lightPart = 3 * MaxPacket / 2, 3
	// A link that urgent packets have filled is taken to have no room for copies for so long.
	filledFor = 20 * time.Second
	// Each packet takes a place in a TCP's window, so receipts wait so many round trips for one to ride in.
	// The client's are the more urgent, since they let the exit send more.
	exitGathering, clientGathering, mostGathering = 0.6, 0.25, 150 * time.Millisecond
)

// proxy is what a session's proxied paths share.
type proxy struct {
	trip    rate.Floor    // the round trip with the link's queue, but no proxy's
	bare    time.Duration // the same with none of our bytes in that queue; a neighbour's are part of it
	pauseAt Time          // of the next pause, or of the present one
	freshAt Time          // when the last one ended, until a packet that left later has been timed

	urgent   rate.Recent // bytes of datagrams and short flights
	urgentAt Time        // of their last packet
	waited   rate.Mean   // of their packets, those with a wait of pressedWait
	filledTo Time        // a while after they alone had filled the link
	late     lateLine
}

// proxyPipe is what only a proxied path has.
type proxyPipe struct {
	// carried is the most that it has delivered in a bare round trip, in this span and the last. A
	// span ends at turnAt, or later if the path has not been filled.
	carried [2]int
	turnAt  Time
	// Packets below these numbers have had their chance of a copy, and of a hedge.
	copied, hedged uint64
	toldTo         Time // client: until then, the exit's word stands
	unskippable    bool // see SetUnskippable
}

// proxied reports that p's last hop is a TCP that we can neither see nor steer.
func (p *path) proxied() bool {
	return p.feed != nil && p.feed.reach == reachProxy || p.heardAt < p.pipe.proxy.toldTo
}

// SetUnskippable tells a client whether the network keeps a path's relay from skipping holes. Loss then keeps
// the window of the client's own kernel small, so the client sends on that path as it does behind a proxy.
func (s *Session) SetUnskippable(id PathID, unskippable bool) {
	if p := s.path(id); p != nil {
		p.pipe.proxy.unskippable = unskippable
	}
}

// Proxied reports whether the carriers in use pass a proxy that ends TCP, or are unskippable. Each
// then has a window of its own that loss keeps small, so the session's rate grows with their number.
func (s *Session) Proxied() bool { return s.turns.proxied }

// reviewProxied decides that. A new path is taken to pass the proxy that the others do.
func (s *Session) reviewProxied() {
	q := &s.turns
	q.proxied = q.ordered && !q.steered && !s.allFreeze &&
		slices.ContainsFunc(s.paths, func(p *path) bool { return !p.closed && p.SelfPaced && (p.proxied() || p.pipe.proxy.unskippable) })
	if !q.proxied {
		s.pipes.proxy.late.disband(q)
	}
}

// pathHints returns what an exit says of a path, in each packet on it that has room.
func (s *Session) pathHints(p *path) byte {
	if s.config.Role == Exit && p.proxied() {
		return wire.HintProxied
	}
	return 0
}

// proxiedGathering returns how long receipts and lazy signals wait for each other.
func (s *Session) proxiedGathering() time.Duration {
	if s.config.Role == Exit {
		return min(s.rounds(exitGathering), mostGathering)
	}
	return min(s.rounds(clientGathering), mostGathering)
}

// rounds returns the time that so many round trips take, with the link's present queue.
func (s *Session) rounds(n float64) time.Duration {
	trip := cmp.Or(s.pipes.proxy.trip.Value(), s.pipes.least, defaultRTT) + maxReceiptDelay
	return time.Duration(n * float64(trip))
}

// ownQueue returns the queue that we have made on the link, as a share of the bare round trip.
func (s *Session) ownQueue() float64 {
	bare := cmp.Or(s.pipes.proxy.bare, s.rounds(1))
	return max(float64(s.rounds(1))/float64(bare+maxReceiptDelay)-1, 0)
}

// carriesBare returns how many bytes p can deliver in a bare round trip.
func (p *path) carriesBare() int {
	return cmp.Or(max(p.pipe.proxy.carried[0], p.pipe.proxy.carried[1]), firstCarry)
}

// carries returns how many it can in the present one, which is about its TCP's window.
func (s *Session) carries(p *path) float64 { return float64(p.carriesBare()) * (1 + s.ownQueue()) }

// measureProxied takes the round trip of a packet on a proxied path.
func (s *Session) measureProxied(p *path, e *sentPacket, rtt time.Duration) {
	t := &s.pipes.proxy
	if t.bare == 0 || t.freshAt > 0 && e.At >= t.freshAt {
		t.bare, t.freshAt = rtt, 0
	}
	if t.pauseAt == 0 || rtt < t.bare+t.bare/16 && s.now < t.pauseAt {
		t.pauseAt = s.now + pauseEvery
	}
	t.bare = min(t.bare, rtt)

	ahead, took := p.pipe.limit.Ahead(s.now, e.Stamp)
	if ahead <= max(lightBytes, p.carriesBare()/lightPart) || rtt < t.trip.Value() {
		t.trip.Add(s.now, rtt, s.rounds(tripRounds))
	}
	// The queue may be on the way back, where the peer's long flights make it.
	outbound := min(p.pipe.queue.Value(), cmp.Or(s.linkQueue(p), Never))
	if s.ownQueue() > longQueue && float64(outbound) > longQueue*float64(t.bare) && !slices.ContainsFunc(s.paths, (*path).carriesBulk) {
		t.filledTo = s.now + filledFor
	}
	s.measureCarried(p, ahead+int(e.size), took)
}

// measureCarried takes so many bytes that p held at once, and how long it took to deliver them.
func (s *Session) measureCarried(p *path, held int, took time.Duration) {
	own := &p.pipe.proxy
	if own.carried[0] == 0 {
		own.carried[0], own.turnAt = firstCarry, s.now+s.rounds(carryRounds)
	}
	if (held >= p.carriesBare() || s.ownQueue() > longQueue) && s.now >= own.turnAt {
		own.carried, own.turnAt = [2]int{1, own.carried[0]}, s.now+s.rounds(carryRounds)
	}
	inRound := float64(held) * min(float64(s.rounds(1))/float64(took), 1) / (1 + s.ownQueue())
	own.carried[0] = max(own.carried[0], int(inRound))
}

// proxiedLossAt returns when to send elsewhere what p has held since e. That takes window from
// the other paths, so a long queue alone is no reason.
func (s *Session) proxiedLossAt(p *path, e *sentPacket) Time {
	const stalledRounds, fewestRounds = 6, 2
	patience := max(s.rounds(stalledRounds), time.Second)
	stalled := min(patience, max(maxOrderedTimeout, s.rounds(fewestRounds)))
	return min(max(e.At, p.pipe.movedAt)+stalled, e.At+max(maxPipeAge, patience))
}
