package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/repair"
)

// An Ordered path loses nothing, but each segment that its TCP loses holds up
// all that follows. Under bulk there is always such a hole. So while short
// flights are about, bulk keeps to one path, and each flight is coded across
// the others so that the first of them to deliver is enough.

const (
	// Each packet of a short flight keeps paths free of bulk for a while longer.
	reserveEach, reserveMost = 200 * time.Millisecond, 15 * time.Second
	// lastPipeBulk is all the bulk that a path takes while its siblings are clogged.
	lastPipeBulk = 24 * MaxPacket
	// A path whose oldest packet is this late may have timed out.
	latePipe = 600 * time.Millisecond
	// Larger blocks of datagrams are bulk, and get no copies.
	maxCopiedDatagrams = 6
	// With more short flights waiting, copies would only lengthen the line.
	maxCopiedBacklog = 16
)

// passBlockedTurn returns the stream to serve in place of next. Bulk whose paths
// are full gives up its turn to short flights that have a path.
func (s *Session) passBlockedTurn(usable []*path, next *Stream) *Stream {
	var list [maxPaths]*path
	if s.turns.first() > 0 && s.turns.classes[0].Len() > 0 && next != nil && next.lane() != shortLane &&
		s.bulkPipe(usable, next) == nil && len(s.expressPipes(usable, list[:0], shortLane)) > 0 {
		s.turns.turn++
		return s.turns.peek()
	}
	return next
}

// pickPipe is pick for Ordered paths. It also reports whether the packet
// belongs in a repair block.
func (s *Session) pickPipe(usable []*path, kind work, l lane, next *Stream) (p *path, protect bool) {
	s.pipes.alone = len(usable) == 1
	if kind == workStream && l != shortLane {
		if p = s.bulkPipe(usable, next); p != nil {
			p.pipe.bulkTo = p.next + 1
			p.pipe.window.Sent(p.inflight)
		}
		// In the first class it must go somewhere: short flights are in line behind it.
		if p != nil || next.class() > 0 {
			return p, false
		}
	}
	if kind == workDatagram || kind == workStream && next.class() == 0 && len(s.streams) > 1 {
		s.pipes.reservedTo = min(max(s.pipes.reservedTo, s.now)+reserveEach, s.now+reserveMost)
	}
	var b *block
	if kind == workRepair {
		b = s.repairDue()
		l = b.lane
	} else if l <= shortLane {
		b = s.blocks.open[l]
	}
	var list [maxPaths]*path
	express := s.expressPipes(usable, list[:0], l)
	if len(express) == 0 {
		return nil, false
	}
	p = slices.MinFunc(express, func(x, y *path) int {
		return cmp.Or(cmp.Compare(b.symbolsOn(x), b.symbolsOn(y)), cmp.Compare(s.held(x), s.held(y)))
	})
	p.pipe.window.Sent(p.inflight)
	return p, l <= shortLane && len(express) > 1 && s.copying()
}

// symbolsOn counts the symbols of b, which may be nil, that were sent on p.
func (b *block) symbolsOn(p *path) (n int) {
	if b == nil {
		return 0
	}
	for _, id := range b.pipes {
		if id == p.id {
			n++
		}
	}
	return n
}

// copying reports whether short flights go on several paths at once.
func (s *Session) copying() bool {
	return !s.thrifty && (s.lossy() || s.now-s.heardAt > unsureAfter)
}

// bulkPipe returns the path for the next packet of bulk. Both ends take the
// oldest that has not proved slow, so that its receipts come back on it too.
// Transfers that are not long yet take the next, if a third is left free.
func (s *Session) bulkPipe(usable []*path, next *Stream) (best *path) {
	// Short flights overdraw the windows, and must not shut out the turns of others.
	urgent := next.class() == 0 || s.turns.first() > 0
	var list [maxPaths]*path
	open := list[:0]
	for _, p := range usable {
		if !p.clogged() && p != s.pipes.thin {
			open = append(open, p)
		}
	}
	switch {
	case s.now >= s.pipes.reservedTo:
	case len(open) > 1:
		slices.SortFunc(open, func(a, b *path) int { return cmp.Compare(a.bulkRank(), b.bulkRank()) })
		if next.class() < bulkClass && len(open) > 2 && s.fits(open[1], urgent) {
			return open[1]
		}
		open = open[:1]
	case len(open) == 1 && len(usable) > 1 && open[0].inflight > lastPipeBulk:
		return nil
	}
	for _, p := range open {
		if s.fits(p, urgent) && (best == nil || p.share.pass < best.share.pass) {
			best = p
		}
	}
	return best
}

func (p *path) bulkRank() uint64 {
	if p.pipe.window.Small() {
		return 1<<32 + uint64(p.id)
	}
	return uint64(p.id)
}

// expressPipes fills list with the paths that an urgent packet may take: those
// without bulk, and the promptest with bulk if none of them is on time. One on
// trial may freeze, so it is only ever one of several.
func (s *Session) expressPipes(usable, list []*path, l lane) []*path {
	open := func(p *path) bool { return !p.clogged() && s.fits(p, true) && s.thinRoom(p, l) > 0 }
	var spare *path
	onTime := false
	for _, p := range usable {
		switch {
		case !open(p):
		case !p.carriesBulk():
			list, onTime = append(list, p), onTime || s.held(p) < p.pipe.least+latePipe
		case spare == nil || s.held(p) < s.held(spare):
			spare = p
		}
	}
	if spare != nil && (len(list) == 0 || !onTime && s.copying()) {
		list = append(list, spare)
	}
	if len(list) == 0 && !s.thrifty {
		// Paths can all look clogged because their receipts are late.
		for _, p := range usable {
			if p.inflight < thriftyWindow || p == s.pipes.thin && p.inflight < thinWindow {
				list = append(list, p)
			}
		}
	}
	if len(list) == 0 || !s.copying() {
		return list
	}
	for _, p := range s.paths {
		if s.standing(p) == standingTrialOrdered && open(p) && !slices.Contains(usable, p) {
			list = append(list, p)
		}
	}
	return list
}

// pipeRepairs returns how many repairs give each express path a whole block's worth.
func (s *Session) pipeRepairs(b *block, usable []*path) (n int) {
	if b.lane == datagramLane && b.sources > maxCopiedDatagrams || s.turns.classes[0].Len() > maxCopiedBacklog {
		return 0
	}
	var list [maxPaths]*path
	for _, p := range s.expressPipes(usable, list[:0], b.lane) {
		n += min(b.sources-b.symbolsOn(p), s.thinRoom(p, b.lane))
	}
	return min(n, repair.MaxRepairs)
}
