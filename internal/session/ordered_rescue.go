package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/wire"
)

// Each try on an Ordered path can take seconds, in a queue or behind TCP's
// timer, and a stream may be unlucky more than once. So the next bytes of one
// that has stood still go on every path at once, whatever the turns and the
// windows say. It then waits only for the best of them.

const (
	// rescueAfter leaves room for a request and its reply both to need a rescue
	// within the 5 s that count as progress. A path loses a rescue only if its
	// relay drops it, so the same bytes wait rescueAgain longer.
	rescueAfter, rescueAgain = 700 * time.Millisecond, time.Second
	rescueEvery              = 250 * time.Millisecond
	// When many streams stand still the cause is overload, which whole packets
	// would feed. But only a whole request is answered.
	replyPiece, requestPiece = 96, 600
)

// rescuer finds the streams that stand still.
type rescuer struct {
	lookAt Time // zero while no stream has bytes on the way
	queue  []rescue
}

// A rescue is one piece to send.
type rescue struct {
	stream *Stream
	path   *path
}

// standstill is how far a stream had got when it was last seen to move.
type standstill struct {
	reached uint64
	since   Time // zero while it has nothing on the way
}

// draftRescue fills the draft with rescues and returns their path, or nil.
func (s *Session) draftRescue(d *draft) (p *path) {
	var list [maxPaths]*path
	r, live := &s.pipes.rescuer, s.livePipes(list[:0])
	if s.chooseThin(live); len(live) == 0 {
		r.queue = nil
		return nil
	}
	if r.lookAt == 0 && s.turns.peek() != nil || r.lookAt > 0 && s.now >= r.lookAt {
		s.planRescues(live)
	}
	if r.lookAt > 0 {
		s.due(r.lookAt)
	}
	size := replyPiece
	if s.config.Role == Client {
		size = requestPiece
	}
	for len(r.queue) > 0 && s.paced(r.queue[0].path) {
		next := r.queue[0]
		if len(d.bytes) > 0 && (next.path != p || d.room() < size+signalSize) {
			break
		}
		// On a lone path a second copy could only arrive after the first.
		if p, r.queue = next.path, r.queue[1:]; slices.Contains(live, p) {
			next.stream.addRescue(d, size, len(live) > 1 && !s.thrifty)
		}
	}
	if len(d.bytes) == 0 {
		return nil
	}
	if d.room() >= 64 {
		s.addReceipts(d, p)
	}
	s.charge(p, len(d.bytes))
	return p
}

// addRescue adds some of the bytes that the peer is waiting for, unless they
// have arrived. again says to do so even if they are in flight.
func (st *Stream) addRescue(d *draft, size int, again bool) {
	if !st.waiting() || st.out.Reached() != st.standstill.reached {
		return
	}
	if again {
		st.out.Repeat(uint64(size))
		st.s.turns.add(st) // in case they do not all fit
	}
	if next, _ := st.out.Next(); !st.sendable() || next.Start != st.out.Reached() {
		return
	}
	if g := &st.openSignal; !g.settled() {
		d.bytes = st.s.appendSignal(d.bytes, g)
		d.carry(cargo{signal: g, start: g.version})
	}
	limit := d.limit
	d.limit = min(limit, len(d.bytes)+size+wire.DataHeaderSize(uint64(st.id), st.out.Reached()))
	st.addData(d)
	d.limit = limit
}

// planRescues adds the streams that are due a rescue, and plans the next look.
func (s *Session) planRescues(live []*path) {
	r := &s.pipes.rescuer
	least := Never / 3
	for _, p := range live {
		least = min(least, cmp.Or(p.pipe.least, p.delay.Least()))
	}
	var still []*Stream
	r.lookAt = 0
	for _, st := range s.sortedStreams() {
		w := &st.standstill
		if !st.waiting() {
			w.since = 0
			continue
		}
		r.lookAt = s.now + rescueEvery
		switch {
		case w.since == 0 || w.reached != st.out.Reached():
			*w = standstill{reached: st.out.Reached(), since: s.now}
		case len(r.queue) == 0 && s.now-w.since >= max(rescueAfter, 2*least):
			w.since, still = s.now+rescueAgain, append(still, st)
		}
	}
	for _, p := range live {
		for _, st := range still {
			r.queue = append(r.queue, rescue{st, p})
		}
	}
}

// waiting reports whether the peer would take bytes that it has not receipted.
func (st *Stream) waiting() bool {
	return !st.forgotten && (st.cut == nil || !st.cut.dropped) && st.out.Pending()
}
