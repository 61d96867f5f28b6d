package session

import (
	"cmp"
	"slices"
	"time"
)

// Behind a throttle, a packet's loss takes seconds to show, and its resend waits
// for a turn, for the pacer and for the window. A stream that is unlucky twice
// would break the promise of progress. So a few of the bytes that its peer needs
// next go at short intervals, ahead of all that. Such streams share their
// packets, so that even the slowest link has room for them.

const (
	// nudgeAfter is longer than bytes stay on their way on a link that keeps up,
	// however lossy. A reply that only waits for its turn is given longer.
	nudgeAfter, nudgeQueuedAfter = 800 * time.Millisecond, 1800 * time.Millisecond
	// A round of nudges comes this often, and in a crowd as rarely as the second.
	nudgeEvery, nudgeCrowdEvery = 300 * time.Millisecond, time.Second
	// It takes a sixth of the rate, or this many bytes.
	minNudges = 700
	nudgeSize = 100
)

// nudger holds a round of nudges.
type nudger struct {
	lookAt Time      // zero while no stream has anything on the way
	queue  []*Stream // the one nudged longest ago first
	budget int       // bytes
	rounds int
}

// draftNudge fills the draft with nudges and returns its path, or nil.
// sending says that some stream has bytes to send.
func (s *Session) draftNudge(d *draft, usable []*path, sending bool) *path {
	n := &s.nudges
	look := n.lookAt > 0 && s.now >= n.lookAt || n.lookAt == 0 && (sending || s.canOpen() || pending(&s.signals.urgent))
	timed := look && n.lookAt > 0
	if look {
		s.planNudges(timed && !s.overdue(usable[0]))
	}
	if n.lookAt > 0 {
		s.due(n.lookAt)
	}
	// At a crawl, answers can leave the pacer no room for signals either.
	signals := timed && s.turns.crawling
	if len(n.queue) == 0 && !signals {
		return nil
	}
	p := s.nudgePath(usable)
	if !s.allowed(p) {
		return nil
	}
	for len(n.queue) > 0 {
		st, before := n.queue[0], len(d.bytes)
		if before > 0 && st.nudgeSize()+signalSize+st.openSignal.maxSize() > d.room() {
			break
		}
		st.addNeeded(d, st.nudgeSize(), true)
		st.nudgedAt = s.now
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

// planNudges finds the streams that stand still, and plans the next look.
func (s *Session) planNudges(open bool) {
	n := &s.nudges
	for open && s.canOpen() && s.now-(*s.unsent.At(0)).standstill.since >= nudgeEvery/3 {
		s.openNext()
	}
	n.lookAt, n.queue, n.budget = 0, nil, max(s.control.Bytes(nudgeEvery)/6, minNudges)
	again := s.canOpen() || pending(&s.signals.urgent)
	for _, st := range s.streams {
		stood, sending := st.stoodStill()
		// It stopped at some time before the look that first saw it.
		if again = again || sending; sending && stood+nudgeEvery/2 >= st.patience() {
			n.queue = append(n.queue, st)
		}
	}
	slices.SortFunc(n.queue, func(a, b *Stream) int { return cmp.Or(cmp.Compare(a.nudgedAt, b.nudgedAt), cmp.Compare(a.id, b.id)) })
	if n.rounds++; again && s.Crowded() {
		n.lookAt = s.now + min(max(s.crowd.queue/2, nudgeEvery), nudgeCrowdEvery)
	} else if again {
		n.lookAt = s.now + nudgeEvery
	}
}

// patience returns how long the stream may stand still before it is nudged.
func (st *Stream) patience() time.Duration {
	s, queued := st.s, st.needsTurn() && st.nudgedAt < st.standstill.since
	switch {
	case queued && s.turns.crawling && st.out.Reached() == 0:
		return 0 // a request and its reply share one wait
	case queued && !s.turns.crawling && s.config.Role == Exit:
		return nudgeQueuedAfter
	}
	return max(nudgeAfter, 2*s.crowd.bare.Value())
}

func (st *Stream) nudgeSize() int {
	if rest := st.out.Unreached(); st.s.config.Role == Client && rest < MaxPacket {
		return int(rest) // only a whole request is answered
	}
	return nudgeSize
}

// nudgePath gives every other round to the paths in turn, however poor they seem.
func (s *Session) nudgePath(usable []*path) *path {
	if n := s.nudges.rounds; n%2 == 1 {
		for i := range s.paths {
			if p := s.paths[(n/2+i)%len(s.paths)]; p.kind == Unordered && s.standing(p) != standingNone {
				return p
			}
		}
	}
	return slices.MinFunc(usable, func(a, b *path) int { return cmp.Compare(a.lastTrip, b.lastTrip) })
}
