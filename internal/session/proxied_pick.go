package session

import (
	"slices"
	"time"
)

const (
	// A path may hold so many round trips' worth, for an urgent packet to follow. Less would leave
	// it idle while a hole holds up its receipts. The exit's receipts wait in the proxy too, so the client
	// needs more. Its requests have more still, so that its datagrams never shut them out.
	exitRounds, clientRounds, requestRounds = 2.4, 3, 6
	// On a long route the first two are cut to mostHeld, but not below leastRounds. Pongs wait behind it, and a hole adds seconds.
	mostHeld, leastRounds = 900 * time.Millisecond, 1.4
	// For a long flight it is calmRounds, or freeRounds for holeRounds after a hole. That falls to tightRounds as
	// our queue on the link grows to longQueue of the round trip. With nothing interactive about, it is aloneRounds.
	calmRounds, freeRounds, holeRounds, tightRounds, longQueue, aloneRounds = 1.5, 3, 6, 1, 0.4, 4.5
	// On a path that short flights must take too, it is at most sharedRounds.
	sharedRounds = 1.25
	// A path that has held a packet for spareRounds longer than that has slowed, and gets no more.
	spareRounds = 1.5
	// What it carried long ago may be out of date, so beyond one round's worth it holds only what it has delivered in provenRounds.
	provenRounds = 6
	// It is tightRounds too while over pressedShare of the last pressedMemory urgent packets have had a wait of pressedWait.
	pressedShare, pressedMemory, pressedWait = 0.4, 200, 1.3
	// Where a path carries wideBytes in spite of holes, they wait for those and not for window, so long flights do not yield.
	wideBytes = 20 * MaxPacket
	// A pause is over once no path holds a long flight, or more than pausedBytes of short ones.
	pausedBytes = 6 * MaxPacket
	// A path that has held a packet for over promptRounds most likely has a hole.
	promptRounds = 1.2
	// The paths are roomy while they carry roomyFactor times what datagrams and short flights have taken in roomySpan.
	roomyFactor, roomySpan = 5, 1500 * time.Millisecond
)

// proxiedPaths fills list with the paths that stand as well as the usable ones. One that is
// overdue is among them, since its TCP goes on sending behind a hole.
func (s *Session) proxiedPaths(usable, list []*path) []*path {
	for _, p := range s.paths {
		if s.standing(p) == s.standing(usable[0]) {
			list = append(list, p)
		}
	}
	return list
}

// wait returns about how many round trips a packet would wait on p.
func (s *Session) wait(p *path) float64 {
	late := float64(s.behind(p))/float64(s.rounds(1)) - promptRounds
	return float64(p.inflight)/s.carries(p) + max(late, 0)
}

// soonest returns the path with the least wait of those that are open, or nil.
func (s *Session) soonest(paths []*path, open func(*path) bool) (best *path) {
	for _, p := range paths {
		if !p.lagging() && open(p) && s.allowed(p) && (best == nil || s.wait(p) < s.wait(best)) {
			best = p
		}
	}
	return best
}

// urgentPath returns the path for the next packet of short flights, or else of datagrams alone. It is nil if all are full.
func (s *Session) urgentPath(paths []*path, flights bool) *path {
	most := max(float64(mostHeld)/float64(s.rounds(1)), leastRounds)
	var rounds float64
	switch {
	case s.config.Role == Exit:
		rounds = min(exitRounds, most)
	case flights:
		rounds = requestRounds
	case s.overloaded():
		rounds = tightRounds
	default:
		rounds = min(clientRounds, most)
	}
	return s.soonest(paths, func(p *path) bool { return float64(p.inflight) < rounds*max(s.carries(p), MaxPacket) })
}

// roomy reports that the paths have window to spare, as they do with little loss or a proxy that ignores it.
func (s *Session) roomy(paths []*path) bool {
	t := &s.pipes.proxy
	if s.now < t.filledTo {
		return false
	}
	load := float64(t.urgent.Within(s.now, roomySpan)) / roomySpan.Seconds()
	if s.config.Role == Client {
		return t.waited.Value < pressedShare/2 && load < copyRate // it sends too little to learn what they carry
	}
	carried := 0.0
	for _, p := range paths {
		carried += s.carries(p)
	}
	return carried > roomyFactor*load*s.rounds(1).Seconds()
}

// holed reports that the paths have had holes of late. A new session assumes so.
func (s *Session) holed() bool {
	return s.pipes.calm < calmPackets || s.pipes.stalledAt > 0 && s.now < s.pipes.stalledAt+calmTime
}

// pressed reports that datagrams and short flights often wait.
func (s *Session) pressed() bool { return s.pipes.proxy.waited.Value > pressedShare }

func (p *path) wide() bool { return p.carriesBare() > wideBytes }

// longPath returns the path for the next packet of a long flight, or nil if that must wait.
func (s *Session) longPath(paths []*path) *path {
	if s.pausing(paths) {
		return nil
	}
	t := &s.pipes.proxy
	floor, rounds := firstCarry, aloneRounds
	if s.now < s.pipes.reservedTo {
		floor = MaxPacket
		paths, rounds = s.besideShortFlights(paths)
	}
	if t.freshAt > 0 {
		rounds = 0 // a burst would lengthen what is to be measured
	}
	return s.soonest(paths, func(p *path) bool {
		room := min(int(rounds*float64(p.carriesBare())), p.carriesBare()+p.pipe.delivered.Within(s.now, s.rounds(provenRounds)))
		return p.inflight < floor+room && s.held(p) < s.rounds(rounds+spareRounds)
	})
}

// besideShortFlights returns the paths that long flights may take while anything interactive is about, and how many
// round trips' worth each may hold. The newest path is kept clear of them, and another for copies.
func (s *Session) besideShortFlights(paths []*path) (open []*path, rounds float64) {
	rounds = calmRounds
	if s.now < s.pipes.stalledAt+s.rounds(holeRounds) {
		rounds = freeRounds
	}
	rounds = tightRounds + (rounds-tightRounds)*max(1-s.ownQueue()/longQueue, 0)
	if s.pressed() && !slices.ContainsFunc(paths, (*path).wide) {
		rounds = tightRounds
	}
	n := len(paths)
	switch {
	case n == 1:
		return paths, min(rounds, sharedRounds)
	case n > 2 && s.holed() && s.roomy(paths):
		return paths[:n-2], rounds
	}
	return paths[:n-1], rounds
}

// pausing reports that long flights wait for the link to be empty of them.
func (s *Session) pausing(paths []*path) bool {
	t := &s.pipes.proxy
	if s.now < t.pauseAt {
		return false
	}
	if !slices.ContainsFunc(paths, func(p *path) bool { return p.carriesBulk() || p.inflight > pausedBytes }) {
		t.freshAt = s.now
	} else if !s.due(t.pauseAt + longestPause) {
		return true
	}
	t.pauseAt = s.now + pauseEvery
	return false
}
