package rate

import (
	"math"
	"math/bits"
	"time"
)

// How long a least delay is believed, at least. The round trip sizes windows,
// so it follows a queue that stays. The one-way delay must outlast one, and
// gives way only to a new route or a drifting clock.
const leastWindow, baseWindow = 2 * time.Second, 15 * time.Second

// Noise is the mean of noiseMemory steps. Until it has that many, one may count for firstNoise.
const noiseMemory, firstNoise = 16, 30 * time.Millisecond

// Floor is the least sample of the last one or two windows.
type Floor struct {
	current, previous time.Duration
	turnAt            time.Duration
	set               bool
}

// Add takes a sample.
func (f *Floor) Add(now, sample, window time.Duration) {
	switch {
	case !f.set:
		*f = Floor{sample, sample, now + window, true}
	case now >= f.turnAt:
		f.previous, f.current, f.turnAt = f.current, sample, now+window
	default:
		f.current = min(f.current, sample)
	}
}

// Value returns it, or zero before the first sample.
func (f *Floor) Value() time.Duration { return min(f.current, f.previous) }

// Delay measures one path's round trip and the queue on its way out.
type Delay struct {
	Smoothed time.Duration // round trip
	Variance time.Duration // its mean deviation
	Queue    time.Duration // the latest one-way delay, above the least and less Excused
	Excused  time.Duration // the part of it that the sender's own burst explains
	Noise    time.Duration // the mean step between one-way samples

	least   Floor         // round trip
	base    Floor         // one way; includes the offset between the two clocks
	oneWay  time.Duration // the latest sample, unwrapped
	raw     uint32        // the same as it came
	samples int32         // up to noiseMemory
}

// NewDelay returns a meter that assumes the given round trip until it has a sample.
func NewDelay(guess time.Duration) Delay { return Delay{Smoothed: guess, Variance: guess / 4} }

// Least returns the least recent round trip.
func (d *Delay) Least() time.Duration {
	if !d.least.set {
		return d.Smoothed
	}
	return d.least.Value()
}

// Add takes one packet's round trip, how it left, and when it arrived in
// microseconds on the peer's clock.
func (d *Delay) Add(now, rtt time.Duration, sent Stamp, arrival uint32) {
	raw, before := arrival-uint32(sent.At.Microseconds()), d.oneWay-d.Excused
	if d.least.set {
		d.oneWay += time.Duration(int32(raw-d.raw)) * time.Microsecond
		d.Variance += ((rtt - d.Smoothed).Abs() - d.Variance) / 8
		d.Smoothed += (rtt - d.Smoothed) / 8
	} else {
		d.Smoothed, d.Variance = rtt, rtt/8
	}
	d.raw = raw
	d.least.Add(now, rtt, max(leastWindow, 12*d.Least()))
	d.base.Add(now, d.oneWay, baseWindow)
	d.Excused = min(sent.Lead(), d.oneWay-d.base.Value())
	d.Queue = d.oneWay - d.Excused - d.base.Value()
	step, most := d.oneWay-d.Excused-before, 2*d.Noise+time.Millisecond
	d.samples = min(d.samples+1, noiseMemory)
	if d.samples < noiseMemory && step < 0 {
		// Jitter must be known before it can end the start. A growing queue takes no step down.
		most = max(most, firstNoise)
	}
	d.Noise += (min(step.Abs(), most) - d.Noise) / time.Duration(d.samples)
}

// QueueOf returns the whole of a packet's delay above the least, and changes nothing.
func (d *Delay) QueueOf(sent time.Duration, arrival uint32) time.Duration {
	if !d.base.set {
		return 0
	}
	return max(d.oneWay+time.Duration(int32(arrival-uint32(sent.Microseconds())-d.raw))*time.Microsecond-d.base.Value(), 0)
}

// Measured reports whether it has a base delay.
func (d *Delay) Measured() bool { return d.base.set }

// Lower takes news that even the least delay had so much queue in it.
func (d *Delay) Lower(by time.Duration) {
	d.base.current, d.base.previous, d.Queue = d.base.current-by, d.base.previous-by, d.Queue+by
}

// Rebase forgets the least delays, which were of another route.
func (d *Delay) Rebase() {
	d.base, d.Queue = Floor{}, 0
	d.least.turnAt, d.least.current = 0, d.Smoothed
}

// Mean is the average of roughly the last so many samples. The zero value has none.
type Mean struct{ Value, Weight float64 }

// Add takes a sample that counts for weight, keeping a total of at most limit.
func (m *Mean) Add(sample, weight, limit float64) {
	m.Weight = max(min(m.Weight+weight, limit), weight)
	m.Value += (sample - m.Value) * weight / m.Weight
}

// Count takes one packet's fate into a share of lost packets.
func (m *Mean) Count(lost bool, limit float64) {
	sample := 0.0
	if lost {
		sample = 1
	}
	m.Add(sample, 1, limit)
}

const (
	// Until this many packets have met their fate, a link is partly assumed to
	// be as bad as the ones that we are built for.
	priorPackets = 32
	priorLoss    = 0.3

	// Loss up to rareLoss can hide from a few hundred packets. Under rareFloor it is no matter.
	rareLoss, rareFloor = 0.03, 0.002

	lossMargin = 11
	// overflowLoss is what a neighbour's queue drops in the round trip before it slows down.
	overflowLoss = 0.25

	groupSize = 16
	// A link fades if it loses fadeLoss of the packets that leave within CloseGap of a lost one.
	fadeLoss, fadeSamples, CloseGap = 0.86, 12, 3 * time.Millisecond
)

// Loss measures how much a link loses and how bursty that is. The zero value
// is ready to use.
type Loss struct {
	mean Mean
	rare Mean // the same over ten times as many, which small losses need to show
	// Burstiness is how much the loss in groups of consecutive packets varies,
	// against what independent loss would give.
	groups             [16]group
	observed, expected Mean
	// A light sender fills few groups. It goes by the loss among packets that follow a lost one.
	again       Mean
	closeBehind Mean // the same, among those that follow it closely
	overflowing bool // or about to
}

type group struct {
	id                uint32
	seen, lost, close uint16 // a bit for each packet
}

// Measured returns the share of packets lost lately.
func (l *Loss) Measured() float64 { return l.mean.Value }

// Share returns the share of packets to expect to lose.
func (l *Loss) Share() float64 {
	priorShare := max(0, 1-l.mean.Weight/priorPackets)
	if l.Fading() {
		return priorShare*priorLoss + (1-priorShare)*l.rare.Value // a few hundred packets see only a fade or two
	}
	return priorShare*priorLoss + (1-priorShare)*l.mean.Value
}

// Fading reports whether the link loses everything for a while, and then nothing.
func (l *Loss) Fading() bool {
	return l.closeBehind.Weight >= fadeSamples && l.closeBehind.Value > fadeLoss && l.rare.Value < maxBackground
}

// Bound returns the share of packets to size repair for. A fetch's slowest 1% are
// mostly those whose session has underestimated it, so it errs high while packets are few.
func (l *Loss) Bound() float64 {
	n, share := l.mean.Weight, l.Share()
	unseen := max(2/(l.rare.Weight+priorPackets)-rareFloor, 0)
	share = max(share, min(l.rare.Value+unseen, rareLoss))
	// The margin falls as 1/n, which is how the uncertainty adds to a block's own variance.
	share += lossMargin * math.Sqrt(share*(1-share)) * n / (n + 10) / (n + 16) * min(share/rareLoss, 1)
	if l.overflowing {
		return max(share, overflowLoss)
	}
	return share
}

// Burst returns how many packets tend to share one fate, at least 1.
func (l *Loss) Burst() float64 {
	// The constant keeps a handful of losses from looking like a pattern.
	burst := (l.observed.Value + 0.1) / (l.expected.Value + 0.1)
	if burst < 1.4 || l.expected.Weight < 8 {
		burst = 1
	}
	if p, n := l.mean.Value, l.again.Weight; n >= 4 && p < maxBackground {
		// Only what chance cannot explain counts.
		if excess := (l.again.Value - p - 2.5*math.Sqrt(max(p*(1-p), 0.1)/n)) / (1 - p); excess > 0.17 {
			burst = max(burst, (1+excess)/(1-excess))
		}
	}
	return min(burst, 8)
}

// Count takes a packet's fate.
func (l *Loss) Count(s Stamp, lost bool) {
	l.mean.Count(lost, 400)
	l.rare.Count(lost, 4000)
	id := s.Sequence / groupSize
	g := &l.groups[id%uint32(len(l.groups))]
	if g.id != id {
		*g = group{id: id}
	}
	bit := uint16(1) << (s.Sequence % groupSize)
	g.seen |= bit
	if lost {
		g.lost |= bit
	}
	if s.Close {
		g.close |= bit
	}
	if g.lost&(bit>>1) != 0 {
		l.countFollower(g, bit)
	}
	if lost && g.seen&(bit<<1) != 0 {
		l.countFollower(g, bit<<1)
	}
	if g.seen == 1<<groupSize-1 {
		p := l.mean.Value
		off := float64(bits.OnesCount16(g.lost)) - groupSize*p
		l.observed.Add(off*off, 1, 100)
		l.expected.Add(groupSize*p*(1-p), 1, 100)
	}
}

// countFollower takes a packet of g that followed a lost one.
func (l *Loss) countFollower(g *group, bit uint16) {
	l.again.Count(g.lost&bit != 0, 200)
	if g.close&bit != 0 {
		l.closeBehind.Count(g.lost&bit != 0, 400)
	}
}
