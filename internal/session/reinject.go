package session

import (
	"cmp"
	"slices"
	"time"
)

// Behind a throttle, a packet's loss takes seconds to show, and its resend waits
// for a turn, for the pacer and for the window. On an Ordered path it can wait as
// long behind a hole. A stream that is unlucky twice would break the promise of
// progress. So a few of the bytes that its peer needs next are reinjected at short
// intervals, ahead of all that and on one path after another. Such streams share
// their packets, so that even the slowest link has room for them.

const (
	// reinjectAfter is longer than bytes stay on their way on a link that keeps up,
	// however lossy. A reply that only waits for its turn is given longer.
	reinjectAfter, reinjectQueuedAfter = 800 * time.Millisecond, 1800 * time.Millisecond
	// A round comes this often, and under congestion as rarely as the second.
	reinjectEvery, reinjectCongestedEvery = 300 * time.Millisecond, time.Second
	// It takes a sixth of the rate, or this many bytes.
	minReinjection = 700
	// Two full queues leave a request and its reply one second for all their
	// tries. So on a strained link these begin sooner, and come in smaller, closer rounds.
	strainedAfter, strainedEvery, minStrainedReinjection = 400 * time.Millisecond, 150 * time.Millisecond, 500
	// A stream's first bytes get this many with no wait at all.
	openingTries = 3
	// strainedQueue is how much longer than bare the round trip is on such a link.
	strainedQueue = 300 * time.Millisecond
	reinjectSize  = 100
	// TCP at heavy loss can be silent for this long and still be worth a try.
	pipeSilence = 6 * time.Second
	// hurryFor lasts from one standstill of a stream to its next.
	hurryFor = 2 * time.Second
)

// reinjector holds a round of reinjections.
type reinjector struct {
	lookAt  Time      // zero while no stream has anything on the way
	queue   []*Stream // the one served longest ago first
	budget  int       // bytes
	rounds  int
	hurryTo Time // a while after a stream last stood still
}

// reinjectionPaths returns the paths that reinjections take turns on, given the
// usable ones. An Ordered path counts until it has been silent for long.
func (s *Session) reinjectionPaths(usable, list []*path) []*path {
	kind := Ordered
	if len(usable) > 0 {
		kind = usable[0].kind
	}
	for _, p := range s.paths {
		lately := kind == Ordered && !p.closed && !p.paused && s.now-p.heardAt < pipeSilence
		if p.kind == kind && (lately || s.standing(p) != standingNone) {
			list = append(list, p)
		}
	}
	return list
}

// draftReinjection fills the draft with reinjections and returns its path, or nil.
// sending says that some stream has bytes to send.
func (s *Session) draftReinjection(d *draft, usable []*path, sending bool) *path {
	n := &s.reinjections
	look := n.lookAt > 0 && s.now >= n.lookAt || n.lookAt == 0 && (sending || s.canOpen() || pending(&s.signals.urgent))
	timed := look && n.lookAt > 0
	if look {
		s.planReinjections(timed && len(usable) > 0 && !s.overdue(usable[0]))
	}
	// At a crawl, answers can leave the pacer no room for signals either.
	signals := timed && s.turns.crawling
	var list [maxPaths]*path
	paths := list[:0]
	if len(n.queue) > 0 || signals || len(usable) == 0 {
		paths = s.reinjectionPaths(usable, paths)
	}
	if n.lookAt > 0 && len(usable)+len(paths) > 0 {
		s.due(n.lookAt)
	}
	if len(paths) == 0 || len(n.queue) == 0 && !signals {
		return nil
	}
	// Every other round goes to the paths in turn, however poor they seem.
	p := paths[n.rounds/2%len(paths)]
	if n.rounds%2 == 0 && p.kind == Ordered {
		p = slices.MinFunc(paths, func(a, b *path) int { return cmp.Compare(s.behind(a), s.behind(b)) })
	} else if n.rounds%2 == 0 {
		p = slices.MinFunc(usable, func(a, b *path) int { return cmp.Compare(a.lastTrip, b.lastTrip) })
	}
	if p.kind == Ordered && !s.paced(p) || !s.allowed(p) {
		return nil
	}
	// On a lone path that keeps order, a second copy could only arrive after the first.
	again := !s.allFreeze && (p.kind == Unordered || p.pipe.reorders || len(paths) > 1)
	for len(n.queue) > 0 {
		st, before := n.queue[0], len(d.bytes)
		if before > 0 && st.reinjectSize()+signalSize+st.openSignal.maxSize() > d.room() {
			break
		}
		st.addNeeded(d, st.reinjectSize(), again)
		st.reinjectedAt = s.now
		st.standstill.tries++
		if n.queue, n.budget = n.queue[1:], n.budget-(len(d.bytes)-before); n.budget <= 0 {
			n.queue = nil
		}
	}
	if signals {
		s.addSignals(d, &s.signals.urgent)
	}
	if len(d.bytes) == 0 {
		return nil
	}
	s.charge(p, len(d.bytes))
	return p
}

// planReinjections finds the streams that stand still, and plans the next look.
func (s *Session) planReinjections(open bool) {
	n := &s.reinjections
	for open && s.canOpen() && s.now-(*s.unsent.At(0)).standstill.since >= reinjectEvery/3 {
		s.openNext()
	}
	every, least := reinjectEvery, minReinjection
	if s.strained() {
		every, least = strainedEvery, minStrainedReinjection
	}
	n.lookAt, n.queue, n.budget = 0, nil, max(int(s.control.Pace(s.now)*every.Seconds())/6, least)
	again := s.canOpen() || pending(&s.signals.urgent)
	for _, st := range s.streams {
		stood, sending := st.stoodStill()
		// It stopped at some time before the look that first saw it.
		if again = again || sending; sending && stood+reinjectEvery/2 >= st.patience() {
			n.queue, n.hurryTo = append(n.queue, st), s.now+hurryFor
		}
	}
	slices.SortFunc(n.queue, func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(a.reinjectedAt, b.reinjectedAt), cmp.Compare(a.id, b.id))
	})
	if n.rounds++; again && s.Congested() {
		n.lookAt = s.now + min(max(s.congestion.queue/2, reinjectEvery), reinjectCongestedEvery)
	} else if again {
		n.lookAt = s.now + every
	}
}

// strained reports a link so slow or so backed up that a resend may come too late.
// Under congestion, more tries would only add to the cause.
func (s *Session) strained() bool {
	return !s.turns.ordered && (s.turns.crawling || s.rtt() > s.congestion.bare.Value()+strainedQueue) && !s.Congested()
}

// patience returns how long the stream may stand still before a reinjection.
func (st *Stream) patience() time.Duration {
	s, queued := st.s, st.needsTurn() && st.reinjectedAt < st.standstill.since
	switch strained := s.strained(); {
	case st.out.Reached() == 0 && (queued && s.turns.crawling || strained && st.standstill.tries < openingTries):
		return 0 // a request and its reply share one wait
	case strained:
		return strainedAfter
	case queued && !s.turns.crawling && !s.turns.ordered && s.config.Role == Exit:
		return reinjectQueuedAfter
	}
	return max(reinjectAfter, 2*cmp.Or(s.congestion.bare.Value(), min(s.rtt(), reinjectAfter)))
}

func (st *Stream) reinjectSize() int {
	if rest := st.out.Unreached(); st.s.config.Role == Client && rest < MaxPacket {
		return int(rest) // only a whole request is answered
	}
	return reinjectSize
}

// hurried returns an Unordered path on trial that is to have filler now. Filler
// usually follows the payload and yields to short flights, so Ordered paths that
// are slow and backed up would put off the proof of the path that relieves them.
func (s *Session) hurried() *path {
	if !s.turns.ordered || s.now >= s.reinjections.hurryTo || s.allFreeze {
		return nil
	}
	for _, p := range s.paths {
		if s.standing(p) == standingTrial && s.takesFiller(p) {
			return p
		}
	}
	return nil
}
