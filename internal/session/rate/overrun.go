package rate

import "time"

// Elsewhere the controller counts bytes sent, which keeps random loss out of its
// figures, and it trusts its estimate of that loss. Far above a link's rate both
// mislead: a full queue drops the excess and shows no rising delay, and paths
// are benched so often that few losses count. The checks here need only the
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
	// The rate stops growing at this much of the usual yield.
	floodYield = 0.75
	// So many stretches in a row with so small a yield are no fade.
	poorYield, poorStretches = 0.4, 3
	// unevenGap times the mean gap between arrivals is more than chance makes.
	unevenGap = 12
)

type overrun struct {
	arrived, missed uint64 // bytes, in all
	// Packets sent before cutAt were lost by our own doing.
	cutAt time.Duration

	queued  point // the first of a stretch of packets that all met a queue
	samples int

	yield yield
	// The share of bytes that went missing in the last round or so, and arrived as of then.
	missing Mean
	counted uint64
	poor    int // stretches in a row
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

// Missed takes each packet that a later one on its path has overtaken.
func (c *Controller) Missed(s Stamp, size int) {
	c.overrun.missed += uint64(size)
	if y := &c.overrun.yield; s.At >= max(y.from, c.overrun.cutAt) {
		y.lost += size
	}
}

// Arrived takes each packet that is receipted, and cuts the rate if few are.
func (c *Controller) Arrived(now time.Duration, s Stamp, size int) {
	o, y := &c.overrun, &c.overrun.yield
	c.caughtUp(now, s)
	c.earn(now, s, size)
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
	if o.poor++; !busy || share >= poorYield {
		o.poor = 0
	}
	if o.poor >= poorStretches || even && busy && share < 1/overrunFactor || full && y.longest < sent/2 && share < fullYield*(1-c.policer.usual()) {
		o.cutAt, o.poor, c.competition = now, 0, competition{}
		c.distrust(now, sample{loss: Mean{1 - share, float64(sent) / packet}, pace: Mean{Value: took / float64(sent)}})
	}
	*y = yield{from: s.At, latest: y.latest}
}

// flooding takes the bytes sent since the last packet that was measured, and
// reports whether too few arrive for the rate to grow. On a short route it would
// be a hundred times a policer's before any packet's loss was certain.
func (c *Controller) flooding(s Stamp, sent uint64) bool {
	o, memory := &c.overrun, float64(max(c.Bytes(c.round), yieldBytes))
	weight := min(float64(sent), memory/4)
	o.missing.Weight = memory
	o.missing.Add(1-float64(o.arrived-o.counted)/float64(sent), weight, memory)
	if o.counted = o.arrived; s.At < o.cutAt {
		o.missing.Value = c.policer.usual() // the cut has answered those losses, and a crawl would take long to forget them
	}
	return 1-o.missing.Value < max(1/overrunFactor, floodYield*(1-c.policer.usual()))
}

// Queued takes the queue that a packet met, and cuts the rate if far less has
// come out of that queue than went in. Unlike Delayed it may be told of packets
// that sat through an outage: those arrive faster than they left.
func (c *Controller) Queued(now time.Duration, s Stamp, queue time.Duration) {
	o, p := &c.overrun, c.point(s, queue)
	c.ease.queue = queue
	if queue < LongQueue && (queue < 3*c.Tolerance() || p.At < o.cutAt) {
		o.samples = 0
		return
	}
	if o.samples++; o.samples == 1 {
		o.queued = p
	}
	sending := p.At - o.queued.At
	arriving := sending + p.queue - o.queued.queue
	if o.samples < stretchSamples || arriving < stretchSpan || p.total <= o.queued.total {
		return
	}
	passed := float64(o.arrived-o.queued.arrived) / (1 - c.policer.usual())
	capacity := max(passed/arriving.Seconds(), minRate)
	stretched := arriving.Seconds() > overrunFactor*sending.Seconds()
	// What was sent before the last cut can still show that it was too small.
	if stretched && (capacity < 0.7*c.rate || o.queued.At >= o.cutAt && capacity < c.rate) {
		o.cutAt, o.samples = now, 0
		c.fall(now, p, min(capacity, c.rate))
	} else if queue < LongQueue || stretched || arriving > 2*time.Second {
		o.samples = 0
	}
}
