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
	// within the 5 s that count as progress. A path loses a rescue only if its
	// relay drops it, so the same bytes wait rescueAgain longer.
	rescueAfter, rescueAgain = 700 * time.Millisecond, time.Second
	rescueEvery              = 250 * time.Millisecond
	// When many streams stand still the cause is overload, which whole packets
	// would feed. But only a whole request is answered.
	replyPiece, requestPiece = 96, 600
	// hurryFor lasts from one rescue of a stream to its next.
	hurryFor = rescueAfter + rescueAgain + rescueEvery
)

// rescuer finds the streams that stand still.
type rescuer struct {
	lookAt  Time // zero while no stream has bytes on the way
	queue   []rescue
	hurryTo Time // a while after a stream last stood still
}

// A rescue is one piece to send.
type rescue struct {
	stream *Stream
	path   *path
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
		if len(d.bytes) > 0 && (next.path != p || d.room() < size+signalSize+next.stream.openSignal.maxSize()) {
			break
		}
		// On a lone path a second copy could only arrive after the first.
		if p, r.queue = next.path, r.queue[1:]; slices.Contains(live, p) {
			next.stream.addNeeded(d, size, len(live) > 1 && !s.thrifty)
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
		stood, sending := st.stoodStill()
		if sending {
			r.lookAt = s.now + rescueEvery
		}
		if len(r.queue) == 0 && stood >= max(rescueAfter, 2*least) {
			st.standstill.since, still = s.now+rescueAgain, append(still, st)
			r.hurryTo = s.now + hurryFor
		}
	}
	for _, p := range live {
		for _, st := range still {
			r.queue = append(r.queue, rescue{st, p})
		}
	}
}

// hurried returns an Unordered path on trial that is to have filler now. Filler
// usually follows the payload and yields to short flights, so Ordered paths that
// are slow and backed up would put off the proof of the path that relieves them.
func (s *Session) hurried() *path {
	if s.now >= s.pipes.rescuer.hurryTo || s.thrifty {
		return nil
	}
	for _, p := range s.paths {
		if s.standing(p) == standingTrial && s.takesFiller(p) {
			return p
		}
	}
	return nil
}
