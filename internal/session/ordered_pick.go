package session

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/repair"
)

// Bulk on an Ordered path waits in its carrier's queue, and unless the peer reads
// out of order, behind every lost segment too. So while anything interactive is
// about, each kind of traffic keeps to paths of its own:
//
//	oldest path    bulk
//	the others     short flights and datagrams, with redundancy
//	newest of 3+   datagrams alone, if the others are often late

const (
	// Each interactive packet keeps the paths apart for a while longer.
	reserveEach, reserveMost = 200 * time.Millisecond, 15 * time.Second
	// A call keeps its path through a pause this long, as when the other direction stalls.
	callMemory = 2 * time.Second
	// lastPipeBulk is all the bulk that a path takes in the hope that a sibling joins or catches up. Pages wait only for siblingWait.
	lastPipeBulk, siblingWait = 24 * MaxPacket, 4 * time.Second
	// A path whose oldest packet is this late may have timed out.
	latePipe = 600 * time.Millisecond
	// With more short flights waiting, redundancy would only lengthen the line.
	maxCopiedBacklog = 16
	// Datagrams get up to so many copies, as long as those take no more than so many
	// bytes a second. That suits a voice. A video's copies would fill the link, and
	// cause the very stalls that they are meant to hide.
	oftenLate           = 0.1
	maxCopies, copyRate = 3, 40e3
)

// passBlockedTurn returns the stream to serve in place of next. Bulk whose paths
// are full gives up its turn to short flights that have a path.
func (s *Session) passBlockedTurn(usable []*path, next *Stream) *Stream {
	if s.turns.first() == 0 || s.turns.classes[0].Len() == 0 || next == nil || next.lane() == shortLane {
		return next
	}
	var list [maxPaths]*path
	if s.bulkPipe(usable, next) == nil && len(s.expressPipes(usable, list[:0], shortLane)) > 0 {
		s.turns.turn++
		return s.turns.peek()
	}
	return next
}

// keepApart follows an interactive packet.
func (s *Session) keepApart() {
	s.pipes.reservedTo = min(max(s.pipes.reservedTo, s.now)+reserveEach, s.now+reserveMost)
}

// pickPipe is pick for Ordered paths. It also reports whether the packet
// belongs in a repair block.
func (s *Session) pickPipe(usable []*path, kind work, l lane, next *Stream) (p *path, protect bool) {
	s.pipes.alone = len(usable) == 1
	s.noteSiblings(usable)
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
		s.keepApart()
	}
	if kind == workDatagram {
		s.pipes.callTo = min(max(s.pipes.callTo, s.now)+maxCallGap, s.now+callMemory)
	}
	if p = s.callPipe(usable); kind == workDatagram && s.datagrams.sparseIsNext() && p != nil && s.prompt(p) {
		return p, false // copies would only make holes for short flights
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
	if s.turns.steered && b == nil {
		if p = s.emptiest(express); s.repeats(p) {
			return p, false
		}
	}
	p = slices.MinFunc(express, func(x, y *path) int {
		return cmp.Or(cmp.Compare(b.symbolsOn(x), b.symbolsOn(y)), cmp.Compare(s.held(x), s.held(y)))
	})
	p.pipe.window.Sent(p.inflight)
	return p, l <= shortLane && (len(express) > 1 || p.pipe.reorders) && s.copying()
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

// copying reports whether interactive traffic gets redundancy.
func (s *Session) copying() bool {
	return !s.allFreeze && (s.lossy() || s.now-s.heardAt > unsureAfter) && !s.choked()
}

// bulkPipe returns the path for the next packet of bulk. Both ends take the
// oldest that has not proved slow, so that its receipts come back on it too.
func (s *Session) bulkPipe(usable []*path, next *Stream) (best *path) {
	// Short flights overdraw the windows, and must not shut out the turns of others.
	urgent := next.class() == 0 || s.turns.first() > 0 && !s.pipes.alone
	var list [maxPaths]*path
	open := slices.DeleteFunc(append(list[:0], usable...), (*path).lagging)
	switch {
	case s.now >= s.pipes.reservedTo:
	case len(open) > 1:
		slices.SortFunc(open, func(a, b *path) int {
			return cmp.Or(cmp.Compare(s.bulkTier(a, usable), s.bulkTier(b, usable)), cmp.Compare(a.bulkRank(), b.bulkRank()))
		})
		page := len(open) > 2 && next.class() < bulkClass
		switch {
		case len(open) > 2 && s.turns.steered && s.tier(open[2], usable) < lastTier && s.control.Policed(s.now):
			open = open[:len(open)-1] // the policer may be one for each flow
		case page && s.turns.steered && s.tier(open[2], usable) < lastTier:
			open = open[1:2] // where it waits for none of a download's holes
		case page && !s.turns.steered && s.turns.classes[1].Len() > maxCopiedBacklog:
			open = open[:2] // a kernel's TCP may not keep up with the pages on one path
		default:
			open = open[:1]
		}
	case len(open) == 1 && open[0].inflight > lastPipeBulk && s.awaitsSibling(open[0]):
		return nil
	}
	// Their carriers share the link as equals, so long transfers must make room for short flights that back up.
	yield := next.class() > 1 && s.now < s.pipes.reservedTo &&
		slices.ContainsFunc(usable, func(p *path) bool { return !p.steered() && !p.carriesBulk() && p.inflight > p.pipe.window.Bytes() })
	for _, p := range open {
		if s.fits(p, urgent) && s.drains(p, backlogSpan/2) && (!yield || p.inflight <= p.pipe.room()/2) && (best == nil || p.share.pass < best.share.pass) {
			best = p
		}
	}
	return best
}

// noteSiblings remembers when bulk and short flights last had a path each.
func (s *Session) noteSiblings(usable []*path) {
	open := 0
	for _, p := range usable {
		if !p.lagging() {
			open++
		}
	}
	if open > 1 {
		s.pipes.apartAt = s.now
	}
}

// awaitsSibling reports that bulk should wait for another path beside p, the only open one, and leave that to short flights.
// A sibling that is retired can stay for a minute. A download waits that long, but pages would fail.
func (s *Session) awaitsSibling(p *path) bool {
	if s.now < p.pipe.firstAt+siblingWait {
		return true
	}
	pages := s.turns.classes[1].Len()+s.turns.classes[2].Len() > 0
	return s.lonePipe() == nil && (!pages || s.now < s.pipes.apartAt+siblingWait)
}

func (p *path) bulkRank() uint64 {
	if p.pipe.window.Small() && !p.steered() {
		return 1<<32 + uint64(p.id)
	}
	return uint64(p.id)
}

// expressPipes fills list with the paths that an interactive packet may take: those
// without bulk, and the promptest with bulk if none of them is on time. One on
// trial may freeze, so it is only ever one of several.
func (s *Session) expressPipes(usable, list []*path, l lane) []*path {
	open := func(p *path) bool {
		return !p.lagging() && s.drains(p, backlogSpan) &&
			(s.fits(p, true) || l <= shortLane && p.inflight < s.shortRoom(p))
	}
	var spare *path
	for _, p := range usable {
		switch {
		case !open(p):
		case !p.carriesBulk():
			list = append(list, p)
		case spare == nil || s.held(p) < s.held(spare):
			spare = p
		}
	}
	if n := len(list); n > 1 && l != datagramLane && list[n-1] == s.callPipe(usable) {
		list = list[:n-1]
	}
	onTime := slices.ContainsFunc(list, func(p *path) bool { return s.held(p) < p.pipe.least+latePipe })
	if spare != nil && (len(list) == 0 || !onTime && s.copying()) {
		list = append(list, spare)
	}
	if len(list) == 0 && !s.allFreeze {
		// Paths can all seem to lag because their receipts are late.
		for _, p := range usable {
			if p.inflight < allowanceWindow {
				list = append(list, p)
			}
		}
	}
	if len(list) == 0 || !s.copying() || s.repeats(list[0]) {
		return list
	}
	for _, p := range s.paths {
		if s.standing(p) == standingTrialOrdered && open(p) && !slices.Contains(usable, p) {
			list = append(list, p)
		}
	}
	return list
}

// shortRoom returns how much p may hold for a short flight to follow. A stall shrinks the
// window, and only a long transfer would restore it, so a path that answers promptly is not held to it.
func (s *Session) shortRoom(p *path) int {
	return min(p.pipe.window.Urgent(s.held(p) < 2*s.bareTrip(p)), p.pipe.limit.Bytes())
}

// callPipe returns the path that is kept for datagrams, or nil. There is one while
// they flow, the path for short flights is often late, and bulk has a third. Any
// other packet on it would risk a hole.
func (s *Session) callPipe(usable []*path) *path {
	n := len(usable)
	if n < 3 || s.turns.steered || s.now >= s.pipes.callTo || usable[n-1].pipe.reorders {
		return nil
	}
	if late := usable[n-2].pipe.late; late.Value <= oftenLate && late.Weight >= calmPackets/2 {
		return nil
	}
	return usable[n-1]
}

// prompt reports whether p alone is enough for a call.
func (s *Session) prompt(p *path) bool {
	late := p.pipe.late
	return late.Value < oftenLate && late.Weight >= calmPackets/2 && !p.lagging() && s.held(p) < p.pipe.least+2*callDeadline && s.fits(p, true)
}

// repairs returns how many repairs a block gets. Paths that are read out of
// order lose packets one by one, for all that a waiting reader can tell. Any other
// is late with a whole block at once, so each needs a whole block's worth.
func (pipeSender) repairs(s *Session, b *block, usable []*path) (n int) {
	var list [maxPaths]*path
	express := s.expressPipes(usable, list[:0], b.lane)
	if slices.ContainsFunc(express, func(p *path) bool { return p.pipe.reorders && p.health.Proven() }) {
		// The carrier resends repairs too, and a stream that is unlucky waits only a round trip.
		late := s.pipes.overtaken.Value
		risk := max(late*late/3, risks[b.lane])
		if b.lane == datagramLane {
			risk = risks[b.lane]
		}
		n = repair.Count(b.sources, late, 1, risk)
	} else {
		for _, p := range express {
			n += max(b.sources-b.symbolsOn(p), 0)
		}
	}
	if b.lane == datagramLane {
		n = min(n, b.sources*int(min(copyRate/s.pipes.datagramRate(s.now, b), maxCopies)))
	}
	if s.turns.classes[0].Len() > maxCopiedBacklog {
		return 0
	}
	return min(n, repair.MaxRepairs)
}

// datagramRate counts a block of datagrams, and returns their recent bytes a second.
func (l *pipes) datagramRate(now Time, b *block) float64 {
	const memory = 250 * time.Millisecond
	l.datagramBytes *= math.Exp(-float64(now-l.datagramAt) / float64(memory))
	for _, c := range b.content {
		l.datagramBytes += float64(c.end-c.start) + overhead
	}
	l.datagramAt = now
	return l.datagramBytes / memory.Seconds()
}
