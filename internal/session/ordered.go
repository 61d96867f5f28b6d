package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

const (
	// Paths that go so long and deliver so much without a stall lose nothing.
	calmTime, calmPackets = 20 * time.Second, 200
	// A link with fullQueue in front of all its paths has no room for copies, and a rare stall there is
	// a fall in its rate, which holds up the copies too. So stalls must come within fullCalmTime of each other.
	fullQueue, fullFor, fullCalmTime = 30 * time.Millisecond, 2 * time.Second, 500 * time.Millisecond
	// A window makes room for at most this much of the link's queue.
	maxLinkQueue = time.Second
	// maxOrderedTimeout leaves time to resend elsewhere, twice, before a stream
	// has waited for seconds.
	maxOrderedTimeout = 1500 * time.Millisecond
	// What a path has held for this long is sent on another too.
	maxPipeAge = 2500 * time.Millisecond
	// A packet that was overtaken is waited for so long, since its carrier is resending it.
	resendRounds = 6
	// Each packet on a path risks a hole, so it waits this long for an answer on
	// the same path. Its receipt does not wait, since any path takes that.
	pipeQuiet = 150 * time.Millisecond
)

// pipe is what only an Ordered path has.
type pipe struct {
	window rate.Window
	limit  rate.Limit
	least  time.Duration // round trip; under loss, too rare to be forgotten
	first  time.Duration // round trip, from before any queue
	// stall is the longest recent wait for a resend, seen as a step up in the
	// one-way delay. It fades.
	stall     time.Duration
	stalledAt Time
	// back is how long receipts wait on the way back. That is no queue of ours.
	back     time.Duration
	queue    rate.Floor // on the way out, the least of late
	firstAt  Time       // of its first packet
	movedAt  Time       // of the last receipt
	late     rate.Mean  // of its packets, too late for a call
	reorders bool       // the peer reads it out of order

	proxy proxyPipe

	delivered, received rate.Recent // our bytes, and the peer's

	// The path carries bulk until bulkTo is receipted, and is lagging until
	// laggingTo is: what it holds has been given to others.
	bulkTo, laggingTo uint64
}

// bare returns the round trip with no queue.
func (l *pipe) bare() time.Duration { return min(l.first, l.least) }

// room returns how much may be in flight.
func (l *pipe) room() int { return min(l.window.Bytes(), l.limit.Bytes()) }

// pipes is what a session's Ordered paths share.
type pipes struct {
	reservedTo    Time
	callTo        Time // datagrams are expected until then
	backedUpTo    Time
	apartAt       Time          // several were last open together
	least         time.Duration // round trip, of any
	route         routeMeter
	proxy         proxy
	stalledAt     Time
	fullTo        Time      // a while after the link last had fullQueue
	calm          int       // packets receipted since the last stall
	overtaken     rate.Mean // of the packets on paths that reorder
	datagramBytes float64
	datagramAt    Time
	crawling      bool // they carry next to nothing either way; known only while they are backed up
	alone         bool // only one is usable
}

// lossy reports whether Ordered paths stall. A new session assumes so.
func (s *Session) lossy() bool {
	if s.now < s.pipes.fullTo {
		return s.now < s.pipes.stalledAt+fullCalmTime
	}
	return s.pipes.calm < calmPackets || s.pipes.stalledAt > 0 && s.now < s.pipes.stalledAt+calmTime
}

func (s *Session) noteStall() { s.pipes.calm, s.pipes.stalledAt = 0, s.now }

func (p *path) carriesBulk() bool { return p.receipted < p.pipe.bulkTo }
func (p *path) lagging() bool     { return p.receipted < p.pipe.laggingTo }

// held returns how long p has had its oldest packet in flight.
func (s *Session) held(p *path) time.Duration {
	if p.judged == p.sent.Len() {
		return 0
	}
	return s.now - p.sent.At(p.judged).At
}

// behind is held, but counts what was given to other paths too.
func (s *Session) behind(p *path) time.Duration {
	if p.lagging() {
		return maxPipeAge + s.now - p.pipe.movedAt
	}
	return s.held(p)
}

// gauges reports whether o shows what p's link is like, with no queue at its own carrier.
func (s *Session) gauges(o, p *path) bool {
	return o != p && o.SelfPaced && !o.carriesBulk() && s.now-o.pipe.movedAt < time.Second
}

// standingTrip returns p's least round trip, with the delay that has stood for seconds in front
// of the paths that carry no bulk. That is a longer route or a neighbour's queue, and holding less would not shorten it.
func (s *Session) standingTrip(p *path) (trip time.Duration) {
	for _, o := range s.paths {
		if o == p || s.gauges(o, p) {
			trip = min(cmp.Or(trip, o.delay.Least()), o.delay.Least())
		}
	}
	if s.linkQueue(p) == 0 {
		return p.pipe.least // there are none
	}
	return min(max(trip, p.pipe.least), p.pipe.least+maxLinkQueue)
}

// linkQueue returns the queue that p shares with the paths that carry no bulk. That is
// the link's own, whose length is for the carriers to decide.
func (s *Session) linkQueue(p *path) (queue time.Duration) {
	for _, o := range s.paths {
		if s.gauges(o, p) {
			q := max(o.pipe.queue.Value(), 1)
			queue = min(cmp.Or(queue, q), q)
		}
	}
	return min(queue, maxLinkQueue)
}

// span is how long p's window must last, for the path to stay busy through a stall.
// Whatever it has to spare is a queue at the carrier, in front of all that is urgent.
func (s *Session) span(p *path) time.Duration {
	l := &p.pipe
	span := 3*s.standingTrip(p)/2 + 10*time.Millisecond + s.linkQueue(p)
	most := min(6*l.least, maxOrderedTimeout) // for stalls
	if s.now >= s.pipes.reservedTo {
		span += l.least // nobody minds, and the window grows faster
	}
	if s.now >= s.pipes.reservedTo || !s.pipes.alone {
		most = max(most, maxPipeAge/3)
	}
	if l.reorders {
		late := min(s.pipes.overtaken.Value, 0.5)
		return span + time.Duration(2*late/(1-late)*float64(l.least))
	}
	return span + min(2*l.stall+min(l.stall, 3*l.least/2), most)
}

// receiptPipe returns the path for receipts: the one that heard last, which under
// bulk is the one that carries it.
func (s *Session) receiptPipe(usable []*path) *path {
	if s.callPipe(usable) != nil {
		usable = usable[:len(usable)-1]
	}
	return slices.MaxFunc(usable, func(a, b *path) int { return cmp.Compare(a.heardAt, b.heardAt) })
}

// pipeTimeout bounds a timeout by what an Ordered path's stalls make sensible.
func (p *path) pipeTimeout(t time.Duration) time.Duration {
	return min(max(t, p.pipe.least+2*p.pipe.stall)+pipeQuiet, max(maxOrderedTimeout, 2*p.pipe.least))
}
