package rate

import "time"

// Elsewhere the controller counts bytes sent, which keeps random loss out of its
// figures, and it trusts its estimate of that loss. Far above a link's rate both
// mislead: a full queue drops the excess and shows no rising delay, and paths
// are benched so often that few losses count. The two checks here need only the
// bytes that arrive.

// LongQueue is far more than the controller ever keeps by choice.
const LongQueue = 400 * time.Millisecond

const (
	// overrunFactor is more than loss or a neighbour's burst makes of a rate.
	overrunFactor = 3.3
	// What waited in a queue is judged once it took this long to arrive, and a few receipts.
	stretchSpan, stretchSamples = 200 * time.Millisecond, 3
	// What was lost is judged over this much sending.
	yieldSpan, yieldBytes = time.Second, 64 * packet
	// Behind a long queue, this much of the usual yield is too little.
	fullYield = 0.6
	// unevenGap times the mean gap between arrivals is more than chance makes.
	unevenGap = 12
)

type overrun struct {
	arrived uint64 // bytes, in all
	// Packets sent before cutAt were lost by our own doing.
	cutAt time.Duration

	queued  mark // the first of a stretch of packets that all met a queue
	samples int

	yield yield
}

// yield is a stretch of sending, and what arrived of it. Only a path that still
// delivers tells of its losses, so one that has died does not count.
type yield struct {
	from          time.Duration
	arrived, lost int    // bytes
	count         int    // packets that arrived
	latest        uint64 // the total at the latest of those
	longest       int    // bytes sent between two of them
}

// mark is a packet that arrived, and how much had arrived by then.
type mark struct {
	point
	arrived uint64
}

// Missed takes each packet that a later one on its path has overtaken.
func (c *Controller) Missed(s Stamp, size int) {
	if y := &c.overrun.yield; s.At >= max(y.from, c.overrun.cutAt) {
		y.lost += size
	}
}

// Arrived takes each packet that is receipted, and cuts the rate if few are.
func (c *Controller) Arrived(now time.Duration, s Stamp, size int) {
	o, y := &c.overrun, &c.overrun.yield
	if o.arrived += uint64(size); s.At < o.cutAt {
		*y = yield{from: o.cutAt}
	}
	if s.At < y.from {
		return
	}
	if y.arrived, y.count = y.arrived+size, y.count+1; y.latest > 0 && s.total > y.latest {
		y.longest = max(y.longest, int(s.total-y.latest))
	}
	y.latest = max(y.latest, s.total)
	sent, took := y.arrived+y.lost, (s.At - y.from).Seconds()
	if took < yieldSpan.Seconds() || sent < yieldBytes {
		return
	}
	// A limit thins packets out evenly. A fade or an outage takes them in one piece.
	even := y.longest < min(unevenGap*sent/y.count, sent/3)
	// What a sender with little to say delivers measures the link only if that is full.
	share, full := float64(y.arrived)/float64(sent), c.points[0].queue > LongQueue
	busy := float64(sent)/took > min(c.rate/2, minStartRate/2)
	if even && busy && share < 1/overrunFactor || full && y.longest < sent/2 && share < fullYield*(1-c.policer.usual()) {
		o.cutAt, c.contest = now, contest{}
		c.distrust(now, sample{loss: Mean{1 - share, float64(sent) / packet}, pace: Mean{Value: took / float64(sent)}})
	}
	*y = yield{from: s.At, latest: y.latest}
}

// checkStretch cuts the rate if packets arrive much further apart than they left.
func (c *Controller) checkStretch(now time.Duration, p point) {
	o := &c.overrun
	if p.queue < 3*c.Tolerance() || p.At < o.cutAt {
		o.samples = 0
		return
	}
	if o.samples++; o.samples == 1 {
		o.queued = mark{p, o.arrived}
	}
	sending := p.At - o.queued.At
	arriving := sending + p.queue - o.queued.queue
	if o.samples < stretchSamples || arriving < stretchSpan {
		return
	}
	o.samples = 0
	capacity := max(float64(o.arrived-o.queued.arrived)/arriving.Seconds()/(1-c.policer.usual()), minRate)
	if arriving.Seconds() > overrunFactor*sending.Seconds() && capacity < c.rate {
		o.cutAt = now
		c.fall(now, p, capacity)
	}
}
