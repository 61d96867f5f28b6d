package loop

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// A loop is crowded if within crowdReview it had work for crowdSize parties or
	// more, and more often than once a tick.
	crowdReview = 100 * time.Millisecond
	crowdSize   = 12
)

// crowd finds out whether waiting for a tick would save wake-ups. For one fast
// transfer it would save few, and only lengthen its round trip.
type crowd struct {
	crowded atomic.Bool
	parties atomic.Uint64 // a bit for each that was seen, by its hash
	events  atomic.Int64  // counted only up to what is asked

	reviewAt Time // guarded by the Loop's mutex
}

// Saw notes work for a party, such as a session or a carrier.
func (l *Loop) Saw(party uint32) {
	c := &l.crowd
	if bit := uint64(1) << (party * 0x9e3779b1 >> 26); c.parties.Load()&bit == 0 {
		c.parties.Or(bit)
	}
	if c.events.Load() < int64(crowdReview/l.tick) {
		c.events.Add(1)
	}
}

// Crowded reports whether the loop serves many parties, and so works by ticks.
func (l *Loop) Crowded() bool { return l.crowd.crowded.Load() }

func (c *crowd) review(now Time, tick time.Duration) {
	if now < c.reviewAt {
		return
	}
	parties, events := bits.OnesCount64(c.parties.Swap(0)), c.events.Swap(0)
	c.crowded.Store(parties >= crowdSize && events >= int64(crowdReview/tick))
	c.reviewAt = now + crowdReview
}
