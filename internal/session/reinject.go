package session

import (
	"cmp"
	"slices"
	"time"
)

// Reinjection is what keeps the promise of progress. The ordinary way of a byte has
// many waits in it: for its turn, the pacer, the window, a hole in an Ordered path,
// and news of its loss. Each rests on estimates that a throttle makes wrong for
// seconds. So whatever has stood still for a while is sent again at short intervals,
// ahead of all that and whatever is believed of the paths:
//
//   - A sender repeats a few of the bytes that its peer needs next.
//   - On a lone Ordered path it adds a few that are new.
//   - A receiver repeats its confirm, since without it those may be the wrong bytes.
//   - Once that has gone unanswered, it goes on every path that has been heard of late.
//
// Streams share these packets, so that even the slowest link has room for them.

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
	// With less than heavyLoss, a resend is nearly sure to be the last.
	heavyLoss = 0.1
	// strainedQueue is how much longer than bare the round trip is on such a link.
	strainedQueue = 300 * time.Millisecond
	// A stream repeats so many bytes, or fewer so that each has a try in every round.
	reinjectSize, leastReinjectSize = 100, 24
	frameHeader                     = 12
	// However many streams stand, each has a try within triedWithin, if progressShare of the rate allows.
	triedWithin, progressShare = 600 * time.Millisecond, 0.5
	// The smallest round holds about manyStreams, and crowdOfStreams fill a slow link's queue by themselves.
	manyStreams, crowdOfStreams = 16, 48
	// So much of a round may leave at once.
	reinjectionBurst = 2 * MaxPacket
	// So many tries nearly always get one through. More come further and further apart.
	eagerTries, longestBackoff = 4, 700 * time.Millisecond
	// A stream that has stood for so long is tried on every path.
	everywhereAfter = time.Second
	// On a lifeline they may add to the window, since a request that waits for a receipt loses a round trip.
	lifelineReinjection = 3 * allowanceWindow
	// TCP at heavy loss can be silent for this long and still be worth a try.
	longestSilence = 6 * time.Second
	// hurryFor lasts from one standstill of a stream to its next.
	hurryFor = 2 * time.Second
	// At a crawl the link may not carry both, so datagrams give way to short flights that have waited this long.
	starvingAfter = 1500 * time.Millisecond
)

// reinjector holds a round of reinjections.
type reinjector struct {
	lookAt   Time      // zero while no stream has anything on the way
	streams  []*Stream // of this round
	paths    []*path   // that have yet to carry it
	sent     int       // of the streams, on the first of those
	nextAt   Time      // a large round is spread out, with perByte for each byte
	perByte  time.Duration
	quickest *path
	freshAt  Time // when a path last came into use, which earlier tries did not have
	added    bool // a path has been, since the last round
	size     int  // of each stream's bytes, unless they are a request
	many     bool // more streams stand than the smallest round has room for, and the paths may lose their tries
	starving bool // some short flight has waited starvingAfter for its turn
	hurryTo  Time // a while after a stream last stood still
}

// draftReinjection fills the draft with reinjections and returns its path, or nil.
// sending says that some stream has bytes to send.
func (s *Session) draftReinjection(d *draft, usable []*path, sending bool) *path {
	n := &s.reinjections
	resuming := n.added && s.newPipe(usable)
	if resuming || n.lookAt > 0 && s.now >= n.lookAt ||
		n.lookAt == 0 && (sending || s.canOpen() || pending(&s.signals.urgent) || pending(&s.signals.lazy)) {
		s.planReinjections(usable, resuming)
	}
	if n.lookAt > 0 && (len(usable) > 0 || slices.ContainsFunc(s.paths, s.worthTrying)) {
		s.due(n.lookAt)
	}
	for ; len(n.paths) > 0; n.paths, n.sent = n.paths[1:], 0 {
		p := n.paths[0]
		if p.closed || p.paused || p != n.quickest && s.allFreeze {
			continue
		}
		if s.limited() || s.allFreeze && (!s.allowed(p) || p.SelfPaced && !s.paced(p)) {
			return nil // the round waits for the account's limit, or a censor's allowance
		}
		if !p.SelfPaced && s.now < n.nextAt {
			s.due(n.nextAt)
			return nil
		}
		if !s.allowed(p) && p.inflight >= lifelineReinjection {
			continue
		}
		for ; n.sent < len(n.streams); n.sent++ {
			st := n.streams[n.sent]
			if p != n.quickest && !st.standstill.everywhere {
				continue
			}
			if len(d.bytes) > 0 && st.neededSize()+signalSize > d.room() {
				break
			}
			st.addNeeded(d)
		}
		if s.turns.crawling && p == n.quickest {
			s.addSignals(d, &s.signals.urgent) // answers can leave the pacer no room for these either
		}
		if len(d.bytes) > 0 {
			if p.Resends && p.next == 0 && d.room() >= roomForReceipts {
				s.addReceipts(d, p) // no answer has gone ahead of it
			}
			s.charge(p, len(d.bytes))
			n.nextAt += time.Duration(len(d.bytes)) * n.perByte
			return p
		}
	}
	n.streams, n.paths, n.quickest = nil, nil, nil
	return nil
}

// newPipe reports that all depends on one Ordered path, which has carried nothing yet.
func (s *Session) newPipe(usable []*path) bool {
	return len(usable) == 1 && usable[0].Resends && usable[0].next == 0 && !s.allFreeze
}

// worthTrying reports whether p may deliver, whatever its health is thought to be.
func (s *Session) worthTrying(p *path) bool {
	return s.standing(p) != standingNone || !p.closed && !p.paused && s.now-p.heardAt < longestSilence
}

// planReinjections finds the streams that stand still, and plans the next look.
// A round that is resuming opens a new pipe. Each packet that precedes a stream's there
// may be a hole in front of it, so all that wait for a turn go now, as far as it has room.
func (s *Session) planReinjections(usable []*path, resuming bool) {
	n := &s.reinjections
	// A stream that is opened may not survive its exit, so there must be a sign of that.
	alive := len(usable) > 0 && (!s.suspect(usable[0]) || s.now-s.heardAt < reinjectEvery)
	for alive && s.canOpen() && s.now-(*s.unsent.At(0)).standstill.since >= reinjectEvery/3 {
		s.openNext()
	}
	timed, again := n.lookAt > 0, s.canOpen() || pending(&s.signals.urgent)
	*n = reinjector{freshAt: n.freshAt, hurryTo: n.hurryTo}
	for _, st := range s.streams {
		if again = st.reviewStandstill(resuming) || again; st.standstill.bytes || st.standstill.confirm {
			n.streams = append(n.streams, st)
		}
		n.starving = n.starving || s.turns.crawling && !s.turns.ordered && st.short() && st.needsTurn() && s.now-st.standstill.since > starvingAfter
	}
	n.many = len(n.streams) > manyStreams && !s.turns.ordered
	slices.SortFunc(n.streams, func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.reinjectedAt, b.reinjectedAt), cmp.Compare(a.id, b.id))
	})
	if len(n.streams) > 0 || timed && s.turns.crawling {
		n.quickest, n.paths = s.quickest(usable), slices.DeleteFunc(slices.Clone(s.paths), func(p *path) bool { return !s.worthTrying(p) })
	}
	every, least, budget := s.reinjectionRound()
	if again && s.Congested() {
		every = max(min(max(s.congestion.queue/2, reinjectEvery), reinjectCongestedEvery), s.restraint()/2)
	}
	least = max(least, s.leastProgress(every))
	if len(n.streams) > crowdOfStreams {
		s.control.Crowded()
	}
	// A path may be throttled by itself, so each gets the least whatever the others take.
	bytes, copies := 0, 0
	n.size = min(max(max(budget, least)/max(len(n.streams), 1)-frameHeader, leastReinjectSize), reinjectSize)
	if resuming {
		budget = max(budget, usable[0].pipe.room())
	}
	for i, st := range n.streams {
		if bytes >= least && bytes+copies >= budget {
			n.streams = n.streams[:i]
			break
		}
		if bytes += st.neededSize(); st.standstill.everywhere {
			copies += st.neededSize() * (len(n.paths) - 1)
		}
		st.tried()
	}
	// A full queue would drop the end of a burst, and so the same streams each time.
	if n.many && bytes+copies > reinjectionBurst {
		n.perByte = every / time.Duration(bytes+copies)
		n.nextAt = s.now - reinjectionBurst*n.perByte
		slices.SortStableFunc(n.streams, func(a, b *Stream) int { return cmp.Compare(a.standstill.since, b.standstill.since) })
	}
	if again {
		n.lookAt = s.now + every
	}
}

// leastProgress returns the bytes that a round needs for every standing stream that is owed a try.
// No mode of the session lowers that. Only the link's rate does, since more would be lost in its queue.
func (s *Session) leastProgress(every time.Duration) int {
	needed := 0
	for _, st := range s.reinjections.streams {
		// Ordered paths deliver what they hold, and more copies would only wait in front of others' bytes.
		// A request is answered only when whole, so a few bytes of each would move none.
		inVain := s.turns.ordered && (!st.needsTurn() || st.request())
		if st.owedATry() && !inVain {
			needed += frameHeader + leastReinjectSize
		}
	}
	return min(needed, int(s.pace()*progressShare*every.Seconds()))
}

// reinjectionRound returns the time between two rounds, and the least and the usual bytes in one.
func (s *Session) reinjectionRound() (every time.Duration, least, budget int) {
	sixth := func(d time.Duration) int { return int(s.pace()*d.Seconds()) / 6 }
	switch {
	case s.turns.proxied:
		return reinjectEvery, minReinjection, len(s.streams) * (frameHeader + trickleSize) / trickleShare
	case s.late():
		return reinjectEvery, minStrainedReinjection, min(sixth(reinjectEvery), 2*minStrainedReinjection)
	case s.strained():
		return strainedEvery, minStrainedReinjection, sixth(strainedEvery)
	case s.backedUp():
		return strainedEvery, minReinjection, sixth(strainedEvery)
	}
	return reinjectEvery, minReinjection, sixth(reinjectEvery)
}

// quickest returns the path for a stream's first tries, or nil.
func (s *Session) quickest(usable []*path) *path {
	if len(usable) == 0 {
		return nil
	}
	return usable[0].sender.quickest(s, usable)
}

// strained reports a link so slow or so backed up that a resend may come too late.
// Under congestion, more tries would only add to the cause.
func (s *Session) strained() bool {
	return !s.turns.ordered && (s.turns.crawling || s.rtt() > s.congestion.bare.Value()+strainedQueue) && !s.Congested()
}

// losing reports whether a packet is likely enough to be lost, by the link or its queue, that a copy should not wait for news of it.
func (s *Session) losing() bool {
	return s.control.Loss().Share() > heavyLoss || s.rtt() > s.congestion.bare.Value()+strainedQueue || s.control.Pace(s.now) < s.control.Rate()
}

// patience returns how long bytes that are on their way may stand still.
func (s *Session) patience() time.Duration {
	if s.strained() {
		return strainedAfter
	}
	return max(reinjectAfter, 2*cmp.Or(s.congestion.bare.Value(), min(s.rtt(), reinjectAfter/2)))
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

// addRequests adds to a probe the requests that the exit has yet to receive. A slow exit
// reads only some of its packets, and each that it does should let a stream move.
func (s *Session) addRequests(d *draft) {
	for _, st := range s.sortedStreams() {
		st.reviewStandstill(false)
		if (st.waiting() || st.opening()) && st.request() {
			st.standstill.bytes = true
			if st.neededSize()+signalSize <= d.room() {
				st.addNeeded(d)
			}
		}
	}
}
