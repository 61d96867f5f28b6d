package session

import (
	"cmp"
	"slices"
	"time"
)

// Each try on an Ordered path can take seconds, in a queue or behind TCP's
// timer, and a stream may be unlucky more than once. So the next bytes of one
// that has stood still go on every path at once, whatever the turns and the
// windows say. It then waits only for the best of them.

const (
	// rescueAfter leaves room for a request and its reply both to need a rescue
	// within the 5 s that count as progress.
	rescueAfter = 1250 * time.Millisecond
	rescueEvery = 250 * time.Millisecond
	// When many streams stand still the cause is overload, which copies would
	// feed. They share so many packets, though each gets two paths.
	rescuePackets, minRescueCopies = 48, 2
)

// rescuer finds the streams that stand still.
type rescuer struct {
	lookAt Time // zero while no stream has bytes on the way
	queue  []rescue
}

// A rescue is one packet to send.
type rescue struct {
	stream *Stream
	path   *path
	again  bool // even if the bytes are in flight
}

// standstill is how far a stream had got when it was last seen to move.
type standstill struct {
	reached uint64
	since   Time // zero while it has nothing on the way
}

// draftRescue fills the draft with a rescue and returns its path, or nil.
// sending says that some stream is about to have bytes on the way.
func (s *Session) draftRescue(d *draft, sending bool) *path {
	r := &s.pipes.rescuer
	if r.lookAt == 0 && sending || r.lookAt > 0 && s.now >= r.lookAt {
		s.planRescues(s.standingStreams())
	}
	if r.lookAt > 0 {
		s.due(r.lookAt)
	}
	for len(r.queue) > 0 && s.paced(r.queue[0].path) {
		next := r.queue[0]
		if r.queue = r.queue[1:]; !next.path.closed && next.stream.addRescue(d, next.again) {
			s.charge(next.path, len(d.bytes))
			return next.path
		}
	}
	return nil
}

// addRescue adds the bytes that the peer is waiting for, unless they have arrived.
func (st *Stream) addRescue(d *draft, again bool) bool {
	if !st.waiting() || st.out.Reached() != st.standstill.reached {
		return false
	}
	if again {
		st.out.Repeat(MaxPacket - signalSize)
		st.s.turns.add(st) // in case they do not all fit
	}
	if next, _ := st.out.Next(); !st.sendable() || next.Start != st.out.Reached() {
		return false
	}
	if g := &st.openSignal; !g.settled() {
		d.bytes = st.s.appendSignal(d.bytes, g)
		d.carry(cargo{signal: g, start: g.version})
	}
	st.addData(d)
	return true
}

// standingStreams returns the streams that are due a rescue, and plans the next look.
func (s *Session) standingStreams() (still []*Stream) {
	s.pipes.rescuer.lookAt = 0
	least := Never / 3
	for _, p := range s.paths {
		least = min(least, cmp.Or(p.pipe.least, p.delay.Least()))
	}
	for _, st := range s.sortedStreams() {
		w := &st.standstill
		if !st.waiting() {
			w.since = 0
			continue
		}
		s.pipes.rescuer.lookAt = s.now + rescueEvery
		switch {
		case w.since == 0 || w.reached != st.out.Reached():
			*w = standstill{reached: st.out.Reached(), since: s.now}
		case s.now-w.since >= max(rescueAfter, 3*least):
			w.since, still = s.now, append(still, st)
		}
	}
	return still
}

// planRescues deals the streams' packets to the paths that delivered most lately.
func (s *Session) planRescues(still []*Stream) {
	r := &s.pipes.rescuer
	if r.queue = nil; len(still) == 0 {
		return
	}
	pipes := slices.DeleteFunc(slices.Clone(s.paths), func(p *path) bool { return p.kind != Ordered || s.standing(p) == standingNone })
	slices.SortFunc(pipes, func(a, b *path) int { return cmp.Compare(s.silence(a), s.silence(b)) })
	copies := min(max(rescuePackets/len(still), minRescueCopies), len(pipes))
	for len(pipes) > copies && s.silence(pipes[len(pipes)-1]) > s.silence(pipes[0])+rescueEvery {
		pipes = pipes[:len(pipes)-1]
	}
	for _, st := range still {
		for range copies {
			// On a lone path a second copy could only arrive after the first.
			r.queue = append(r.queue, rescue{stream: st, path: pipes[len(r.queue)%len(pipes)], again: copies > 1})
		}
	}
}

// waiting reports whether the peer would take bytes that it has not receipted.
func (st *Stream) waiting() bool {
	return !st.forgotten && (st.cut == nil || !st.cut.dropped) && st.out.Pending()
}

// silence returns how long p has owed a receipt.
func (s *Session) silence(p *path) time.Duration {
	if p.clogged() {
		return s.now - p.pipe.movedAt
	}
	return min(s.held(p), s.now-p.pipe.movedAt)
}
