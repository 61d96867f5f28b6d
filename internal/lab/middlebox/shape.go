package middlebox

import (
	"math"
	"math/rand/v2"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/trace"
)

// A queue is a FIFO in front of a rate limit. It holds no packets: the time at
// which it will have drained says all there is to know.
type queue struct {
	// drained is on the clock of the trace, which runs as fast as the link does.
	drained time.Time
	trace   *trace.Trace // nil if the rate is steady
	origin  time.Time    // the trace's
}

// clock turns a true time into the queue's.
func (q *queue) clock(now time.Time) time.Time {
	if q.trace == nil {
		return now
	}
	return q.origin.Add(q.trace.Work(now.Sub(q.origin)))
}

// empties returns the true time at which the queue will have drained.
func (q *queue) empties() time.Time {
	if q.trace == nil {
		return q.drained
	}
	return q.origin.Add(q.trace.When(q.drained.Sub(q.origin)))
}

// follow changes the trace, and keeps the backlog.
func (q *queue) follow(now time.Time, t *trace.Trace, origin time.Time) {
	backlog := max(q.drained.Sub(q.clock(now)), 0)
	q.trace, q.origin = t, origin
	q.drained = q.clock(now).Add(backlog)
}

// A limit is a queue with the figures that apply to it just now.
type limit struct {
	queue *queue
	rate  float64 // bit/s; 0 is no limit
	depth time.Duration
	// A limit with a bucket shapes as Linux's tbf does. So many bytes pass at once after a pause, and its
	// queue holds as many more than depth. It counts bytes, so a small packet fits where a large one does not.
	bucket int
}

func (l *limit) sending(size int) time.Duration {
	return time.Duration(float64(size) * 8 / l.rate * float64(time.Second))
}

func (l *limit) admits(now time.Time, size int) bool {
	backlog := max(l.queue.drained.Sub(l.queue.clock(now)), 0)
	if l.bucket > 0 {
		backlog += l.sending(size - 2*l.bucket)
	}
	return backlog <= l.depth
}

// pass puts a packet through all of the limits or none, and returns when the
// slowest lets it out. Offering it to each at once, and not in series, keeps a
// packet that waits in a slow flow's queue from holding a place in the link's.
func pass(now time.Time, size int, limits []limit) (out time.Time, ok bool) {
	for _, l := range limits {
		if l.rate > 0 && !l.admits(now, size) {
			return now, false
		}
	}
	out = now
	for _, l := range limits {
		if l.rate > 0 {
			l.queue.drained = later(l.queue.clock(now), l.queue.drained).Add(l.sending(size))
			out = later(out, l.queue.empties().Add(-l.sending(l.bucket)))
		}
	}
	return out, true
}

// A policer is a token bucket. The zero value is full.
type policer struct {
	spent float64 // bytes
	at    time.Time
}

func (p *policer) admit(now time.Time, size int, rate float64, burst int) bool {
	if rate == 0 {
		return true
	}
	p.spent = max(0, p.spent-now.Sub(p.at).Seconds()*rate/8)
	p.at = now
	if p.spent+float64(size) > float64(burst) {
		return false
	}
	p.spent += float64(size)
	return true
}

// A lossChain is a two-state Markov chain (Gilbert's model) that loses every
// packet in its bad state, and is in that state for the given share of the time.
type lossChain struct {
	bad bool
	at  time.Time
}

func (c *lossChain) lose(now time.Time, share float64, p *Policy, rng *rand.Rand) bool {
	if share == 0 || share == 1 {
		return share == 1
	}
	// memory is the chain's correlation between the last packet and this one.
	var memory float64
	switch {
	case p.BurstTime > 0:
		memory = math.Exp(-max(0, now.Sub(c.at).Seconds()) / (p.BurstTime.Seconds() * (1 - share)))
	case p.BurstPackets > 0:
		memory = max(0, 1-1/(p.BurstPackets*(1-share)))
	}
	chance := share * (1 - memory)
	if c.bad {
		chance += memory
	}
	c.bad, c.at = rng.Float64() < chance, now
	return c.bad
}

func (p *Policy) jitter(rng *rand.Rand) time.Duration {
	if p.Jitter == 0 {
		return 0
	}
	return time.Duration(rng.Int64N(int64(p.Jitter)))
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
