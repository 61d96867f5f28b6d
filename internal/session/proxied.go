package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// Behind a proxy that ends TCP, the last hop is a stock TCP that slows down for loss and fills any queue. Its
// window is what is scarce, so nothing is sent twice. The proxy also takes whatever it is given, so long transfers
// wait here, where short flights can pass them. The exit finds such a proxy by its relay's reports, and tells
// the client. See journal/behind-a-proxy.md.

const (
	// The exit's word that a path is proxied stands until it is heard this much later without it.
	proxiedMemory = 4 * time.Second
	// The round trip is measured afresh this often, after a pause of long transfers that lasts at most longestPause.
	pauseEvery, longestPause = 8 * time.Second, 2 * time.Second

	// A path may hold a floor, and what it delivers in so many round trips. For a short flight that is:
	shortFloor, shortRounds = 6 * MaxPacket, 2.5
	// For a long one it is tightRounds, or growRounds while the path shows no queue. It is up
	// to freeRounds, which cover the waits for holes, as far as short flights are prompt all the same.
	longFloor, tightRounds, growRounds, freeRounds = 3 * MaxPacket, 1.3, 2, 5
	// There are holes to cover for so long after a stall.
	holesFor = time.Second
	// With nothing interactive about, it is aloneRounds.
	aloneRounds = 4.5
	// A packet is prompt within so many round trips. A path that has held one for stuckRounds gets no more of a long flight.
	promptRounds, stuckRounds = 1.15, 3
	// Short flights count as wholly prompt if this share of their last promptMemory packets were.
	promptEnough, promptMemory = 0.3, 50
	// A path's rate is taken over so many round trips, within these bounds.
	rateRounds, shortestRate, longestRate = 6, 400 * time.Millisecond, 1500 * time.Millisecond
	// Each second that a path is late counts as so many bytes more in it.
	lateBytes = 30e3

	// The paths are overloaded once a short flight has waited overloadWait for its turn. For overloadFor, one that
	// has waited under freshFor then passes the others, up to mostPassed of them for each packet.
	overloadWait, overloadFor, freshFor, mostPassed = 1500 * time.Millisecond, time.Second, 400 * time.Millisecond, 256
)

// proxy is what a session's proxied paths share.
type proxy struct {
	bare    time.Duration // the round trip with none of our bytes queued; a neighbour's queue is part of it
	pauseAt Time          // of the next pause, or of the present one
	freshAt Time          // when the last one ended, until a packet that left later has been timed

	prompt       rate.Mean // of the packets on paths with no long flight
	promptAt     Time
	overloadedTo Time
}

// proxyPipe is what only a proxied path has.
type proxyPipe struct {
	rate   float64 // bytes a second
	fullAt Time    // when it last had no room
	toldTo Time    // client: until then, the exit's word stands
}

// proxied reports that p's last hop is a TCP that we can neither see nor steer.
func (p *path) proxied() bool {
	return p.feed != nil && p.feed.reach == reachProxy || p.heardAt < p.pipe.proxy.toldTo
}

// pathHints returns what an exit says of a path, in each packet on it that has room.
func (s *Session) pathHints(p *path) byte {
	if s.config.Role == Exit && p.proxied() {
		return wire.HintProxied
	}
	return 0
}

// proxySpan returns the time that so many round trips take, with no queue of ours.
func (s *Session) proxySpan(rounds float64) time.Duration {
	return time.Duration(rounds*float64(cmp.Or(s.pipes.proxy.bare, s.pipes.least))) + maxReceiptDelay
}

// measureProxied takes the round trip of a packet on a proxied path.
func (s *Session) measureProxied(p *path, e *sentPacket, rtt time.Duration) {
	t, own := &s.pipes.proxy, &p.pipe.proxy
	if t.bare == 0 || t.freshAt > 0 && e.At >= t.freshAt {
		t.bare, t.freshAt = rtt, 0
	}
	if t.pauseAt == 0 || rtt < t.bare+t.bare/16 && s.now < t.pauseAt {
		t.pauseAt = s.now + pauseEvery
	}
	t.bare = min(t.bare, rtt)

	prompt := rtt < s.proxySpan(promptRounds)
	if !p.carriesBulk() {
		t.prompt.Count(prompt, promptMemory)
		if prompt {
			t.promptAt = s.now
		}
	}
	memory := min(max(s.proxySpan(rateRounds), shortestRate), longestRate)
	recent := float64(p.pipe.delivered.Within(s.now, memory)) / memory.Seconds()
	if prompt || s.now > own.fullAt+memory/2 {
		recent = max(recent, own.rate) // it could have taken more
	}
	own.rate = recent
}

// pausing reports that long transfers wait for the link to be empty of them.
func (s *Session) pausing(usable []*path) bool {
	t := &s.pipes.proxy
	if s.now < t.pauseAt {
		return false
	}
	if !slices.ContainsFunc(usable, func(p *path) bool { return p.carriesBulk() || p.inflight > shortFloor }) {
		t.freshAt = s.now
	} else if !s.due(t.pauseAt + longestPause) {
		return true
	}
	t.pauseAt = s.now + pauseEvery
	return false
}

// ahead returns about how many bytes a packet would wait for on p. A path that is late most likely has a hole.
func (s *Session) ahead(p *path) int {
	late := max(s.behind(p)-s.proxySpan(1), 0)
	return p.inflight + int(lateBytes*late.Seconds())
}

// pickProxied returns the path with the least ahead, of those that have room for a short flight or else for a long one.
// While anything interactive is about, long ones keep off the newest path.
func (s *Session) pickProxied(usable []*path, short bool) (best *path) {
	if !short && s.pausing(usable) {
		return nil
	}
	if !short && len(usable) > 1 && s.now < s.pipes.reservedTo {
		usable = usable[:len(usable)-1]
	}
	for _, p := range usable {
		if p.inflight >= s.proxiedRoom(p, short) {
			p.pipe.proxy.fullAt = s.now
		} else if best == nil || s.ahead(p) < s.ahead(best) {
			best = p
		}
	}
	return best
}

// proxiedRoom returns how much p may hold for a packet of a short flight to follow, or else of a long one.
func (s *Session) proxiedRoom(p *path, short bool) int {
	t, floor, rounds := &s.pipes.proxy, longFloor, tightRounds
	switch {
	case short:
		floor, rounds = shortFloor, shortRounds
	case p.lagging(), s.held(p) > s.proxySpan(freeRounds+1):
		return 0
	case t.freshAt > 0:
		rounds = 0 // a burst would lengthen what is to be measured
	case s.now >= s.pipes.reservedTo:
		floor, rounds = 2*shortFloor, aloneRounds
	case s.now < t.promptAt+s.proxySpan(1) && s.now < s.pipes.stalledAt+holesFor:
		rounds += (freeRounds - tightRounds) * min(t.prompt.Value/promptEnough, 1)
	case s.held(p) > s.proxySpan(stuckRounds):
		return 0
	case p.lastTrip < s.proxySpan(1):
		rounds = growRounds
	}
	return floor + int(p.pipe.proxy.rate*s.proxySpan(rounds).Seconds())
}

// overloaded reports that more short flights come than the proxied paths can take.
func (s *Session) overloaded() bool { return s.now < s.pipes.proxy.overloadedTo }

// shed has fresh short flights pass those that have waited, while the paths are overloaded.
// Each would otherwise wait for all before it, until none was in time.
func (s *Session) shed() {
	line := &s.turns.classes[0]
	waited := func(st *Stream) time.Duration { return s.now - max(st.place.since, st.place.sentAt) }
	for range min(line.Len(), mostPassed) {
		st := line.front()
		wait := waited(st)
		if wait > overloadWait {
			s.pipes.proxy.overloadedTo = s.now + overloadFor
		}
		if wait < freshFor || !s.overloaded() {
			return
		}
		line.pop(st.place.user)
		line.push(st)
	}
}
