package rate

import "time"

// Jitter delays packets as a short queue does. A sender that allows only for its mean takes every
// other packet for a sign that the link is full, and creeps up to the link's rate over many seconds.
// One that always allows for its whole range keeps a queue of that length on a link that it has filled.
// So the whole range is allowed for only while the rate is well below any at which a queue was beyond doubt.
// See journal/jitter-is-not-a-queue.md.

const (
	// Uniform jitter spans jitterRange times the mean step between two delays.
	jitterRange = 3
	// While the link's rate is in doubt, allowedSteps of those are no queue.
	allowedSteps = 2.5
	// Two delays in a row of over sureSteps and sureMargin are a queue beyond doubt.
	sureSteps, sureMargin = 3.5, 3 * time.Millisecond
	// That settles the matter for sureFor, at any rate above sureShare of the one that built it.
	sureFor, sureShare = 15 * time.Second, 0.75
	// The delay that remains in a drain has some queue in it, so only jitterShare of it is taken for jitter.
	jitterShare = 0.8
	// The steps of a queue that is longer than this are its own, and no jitter.
	steppingQueue = 60 * time.Millisecond
)

// jitter tells the part of a delay that no rate would remove.
type jitter struct {
	mean time.Duration // the delay when there is no queue

	// The link was surely full at that rate, which is believed until fullTo.
	fullRate float64
	fullTo   time.Duration
}

// jitterAllowance returns how much delay is taken for jitter.
func (c *Controller) jitterAllowance() time.Duration {
	j := &c.jitter
	if c.flight.readAt < j.fullTo && c.capacity.rate > sureShare*j.fullRate {
		return j.mean
	}
	return max(j.mean, scale(c.noise, allowedSteps))
}

// measureNoise takes the meter of the path that has just been measured.
func (c *Controller) measureNoise(d *Delay) {
	// Our own batches account for the first millisecond, and the packets' sizes for more.
	noise := max(2*d.Noise-time.Millisecond-c.Time(packet), 0)
	queued := max(c.last.delay, d.Queue) >= steppingQueue+c.noise
	if noise < c.noise || !queued {
		c.noise += (noise - c.noise) / 8
	}
}

// noteSureQueue takes each reading.
func (c *Controller) noteSureQueue(now time.Duration, r reading) {
	sure := scale(c.noise, sureSteps) + sureMargin + c.Time(packet)
	if c.last.Full && !c.young() && min(r.queue, c.last.queue) > sure {
		c.jitter.fullRate, c.jitter.fullTo = c.capacity.rate, now+sureFor
	}
}

// measureJitter takes a reading, while any queue is our own.
func (c *Controller) measureJitter(r reading) {
	j, t := &c.jitter, &c.target
	drained := t.draining(r.At) && r.At > (t.drainFrom+t.drainTo)/2
	if !r.Full || !c.capacity.settled || drained {
		j.mean += (scale(min(max(r.queue, 0), 2*c.noise), jitterShare) - j.mean) / 8
	}
	// A busy sender has too few drains to learn it in time. Noise stands in, if it scatters trains and explains the delay.
	if c.flight.total < learningBytes && c.link.uneven() && r.delay < jitterRange*c.noise {
		j.mean = max(j.mean, scale(c.noise, jitterShare))
	}
}
