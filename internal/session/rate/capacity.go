package rate

import (
	"math"
	"time"

	"larchway.example/larchway/internal/base/pacing"
)

const (
	// A session starts with this many packets a round trip, within limits.
	startPackets               = 32
	minStartRate, maxStartRate = 100e3, referenceRate

	// The capacity is a mean over capacityMemory, and its usual value over usualMemory.
	capacityMemory, usualMemory = 150 * time.Millisecond, 2 * time.Second

	// A round with no queue raises the rate by enough to build probeQueues times the
	// target. After calmRounds the gain grows by gainStep each round, up to maxGain.
	probeQueues, calmRounds, gainStep, maxGain = 1.2, 3, 1.8, 0.7
	// Below floodYield the link is dropping what it cannot pass, or may be. Below poorYield it surely is.
	floodYield, poorYield = 0.75, 0.56
)

// capacity is the rate at which the link takes our bytes. While there is a
// queue, that is the bytes sent between two packets over the time between their
// arrivals, whatever was lost on the way. While there is none, it is a guess that grows.
type capacity struct {
	rate, usual float64
	carried     float64       // the rate at which our bytes have passed of late
	stretch     float64       // the share of recent time by which the queue grew
	busy        float64       // the share of recent time under load in which there was a queue
	busyTo      time.Duration // a while after there mostly was
	regain      float64       // the rate before the link last stopped, until it has been found again
	calm        float64       // rounds since there was
	settled     bool          // the start is over, in which the rate doubles each round
}

func startRate(round time.Duration) float64 {
	return min(max(startPackets*packet/round.Seconds(), minStartRate), maxStartRate)
}

// expected looks past a dip in the rate, since most are brief.
func (k *capacity) expected() float64 { return max(k.rate, min(k.usual, 4*k.rate)) }

// interval is what happened between two readings.
type interval struct {
	sent          float64 // bytes
	arrived       float64 // with those that random loss took
	sending, took time.Duration
	idle          time.Duration // of took, in which the link had nothing of ours
}

func (c *Controller) interval(r reading) interval {
	v := interval{sent: float64(r.Total - c.last.Total), sending: r.At - c.last.At}
	v.arrived = float64(c.flight.arrived) / (1 - c.policer.usual())
	// A base delay that ages takes a step that no queue can.
	v.took = max(v.sending+r.delay-c.last.delay, -max(4*c.noise, maxTarget))
	v.idle = max(v.sending-pacing.Transmit(v.sent, float64(min(r.Rate, max(c.last.Rate, minRate))))-c.last.delay, 0)
	return v
}

func (k *capacity) measureStretch(v interval) {
	k.stretch = follow(k.stretch, (v.took - v.sending).Seconds(), v.took, LongQueue)
	k.carried = follow(k.carried, v.arrived, v.took, LongQueue)
}

// follow returns a mean of something a second, after an interval that had so much of it.
func follow(mean, amount float64, interval, memory time.Duration) float64 {
	return mean + (amount-mean*interval.Seconds())/(memory+max(interval, 0)).Seconds()
}

// measureCapacity takes the interval that ends with r, while any queue is our own.
func (c *Controller) measureCapacity(now time.Duration, r reading, v interval) {
	k, queued, yield := &c.capacity, r.queue > c.emptyQueue(), c.yield()
	switch {
	case r.Full && (r.queue > LongQueue || queued && yield < floodYield || yield < poorYield):
		k.rate = follow(k.rate, v.arrived, v.took-v.idle, min(max(capacityMemory, c.Time(8*packet)), 2*capacityMemory))
	case r.Full && c.last.Full && (queued || c.last.queue > c.emptyQueue() && v.sent > k.rate*v.took.Seconds()):
		k.rate = follow(k.rate, v.sent, v.took-v.idle, max(capacityMemory, 4*c.noise))
	case queued && v.took > 2*v.sending+c.noise && k.stretch > 0.3:
		// A light load says something only if the link spreads it out, and then counts by its bytes.
		k.rate -= min(max(k.rate*v.took.Seconds()-v.sent, 0), v.sent) / (2 * capacityMemory).Seconds()
	}
	if r.Full && yield < poorYield {
		k.calm = 0 // or behind a policer the rate would come straight back, at the highest gain
	}
	if over := r.queue > c.queueTarget(); over || !k.settled {
		c.keepUnderLink(now, over)
	}

	busy := 0.0
	switch {
	case queued && r.Full:
		if !k.settled && r.queue > c.Tolerance() {
			k.usual, k.busy, k.settled = k.rate/2, min(r.queue.Seconds()/maxTarget.Seconds(), 0.5), true
		}
		if k.calm > 1 {
			k.regain = 0
		}
		k.calm, busy = 0, 1
		if r.queue > LongQueue {
			k.usual, k.regain = min(k.usual, k.rate), max(k.regain, k.usual)
		}
	case !queued && r.Paced && yield >= floodYield && !c.target.draining(r.At):
		c.grow(r, min(v.arrived/(k.rate*c.round.Seconds()), 0.5))
	}
	weight := min(max(v.took, 0), usualMemory/8).Seconds() / usualMemory.Seconds()
	k.usual += (k.rate - k.usual) * weight
	if r.Full {
		k.busy += (busy - k.busy) * weight
	}
	if k.busy > 0.6 {
		k.busyTo = now + max(100*c.round, 10*time.Second)
	}
}

// keepUnderLink bounds the capacity by the link's whole rate, if that is known. A session
// that starts too fast for a short buffer would otherwise take its own drops for random loss.
func (c *Controller) keepUnderLink(now time.Duration, queued bool) {
	k := &c.capacity
	whole := c.link.rate(k.rate)
	if !c.link.even() || now >= c.link.at+c.rtt || k.rate <= 1.15*whole {
		return
	}
	k.rate, k.usual = whole, min(k.usual, 2*whole)
	if !k.settled {
		k.usual = whole
	}
	if queued && c.young() {
		k.usual, k.busy, k.settled = whole, 0.5, true
		if c.policer.unhurried < firstPackets {
			c.policer, c.loss = policer{floodTo: now}, Loss{}
		}
	}
}

// grow raises the guess, after so many rounds' worth of bytes met no queue.
func (c *Controller) grow(r reading, rounds float64) {
	k := &c.capacity
	if !r.Full && k.rate > maxStartRate || k.settled && c.policer.phase == confirming && !c.queues() {
		return
	}
	gain := 1.0
	k.calm += rounds
	if k.settled {
		gain = probeQueues * c.queueTarget().Seconds() / max(c.round, 100*time.Millisecond).Seconds()
		if k.rate < k.regain/2 && k.calm > 1 {
			gain = maxGain
		}
		gain = min(gain*math.Pow(gainStep, min(max(k.calm-calmRounds, 0), 20)), c.gainLimit(r.At))
	}
	k.rate *= 1 + gain*rounds
	c.raiseLimit(r.At, rounds)
}
