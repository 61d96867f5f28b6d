package rate

import "time"

// Elsewhere the controller counts bytes sent, which keeps random loss out of its
// figures, and it trusts its estimate of that loss. Far above a link's rate both
// mislead: a full queue drops the excess and shows no rising delay, and paths
// are benched so often that few losses count. The two checks here need only the
// bytes that arrive.

const (
	// overrunFactor is more than loss or a neighbour's burst makes of a rate.
	overrunFactor = 3.3
	// What waited in a queue is judged once it took this long to arrive, and a few receipts.
	stretchSpan, stretchSamples = 200 * time.Millisecond, 3
	// What was lost is judged over this much sending.
	yieldSpan, yieldBytes = time.Second, 24 * packet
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

// yield is a stretch of sending, and what arrived of it.
type yield struct {
	from   mark
	latest Stamp
	count  uint64
	gap    uint64 // the most bytes sent between two arrivals
}

// mark is a packet that arrived, and how much had arrived by then.
type mark struct {
	point
	arrived uint64
}

// Arrived takes each packet that is receipted, and cuts the rate if few are.
func (c *Controller) Arrived(now time.Duration, s Stamp, size int) {
	o := &c.overrun
	o.arrived += uint64(size)
	y := &o.yield
	if s.total <= y.latest.total {
		return
	}
	y.count, y.gap = y.count+1, max(y.gap, s.total-y.latest.total)
	y.latest = s
	sent, took := s.total-y.from.total, s.At-y.from.At
	if y.from.At >= o.cutAt && (took < yieldSpan || sent < yieldBytes) {
		return
	}
	// A limit thins packets out evenly. A fade or an outage takes them in one piece.
	even := y.gap < min(unevenGap*sent/y.count, sent/3)
	if share := float64(o.arrived-y.from.arrived) / float64(sent); y.from.At >= o.cutAt && even && share < 1/overrunFactor {
		o.cutAt, c.contest = now, contest{}
		c.distrust(now, sample{loss: Mean{1 - share, float64(sent) / packet}, pace: Mean{Value: took.Seconds() / float64(sent)}})
	}
	*y = yield{from: mark{point{Stamp: s}, o.arrived}, latest: s}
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
