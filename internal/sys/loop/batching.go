package loop

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// A loop is batching if within batchReview it had work for batchParties parties or
	// more, and more often than once a tick.
	batchReview  = 100 * time.Millisecond
	batchParties = 12
)

// batcher finds out whether waiting for a tick would save wake-ups. For one fast
// transfer it would save few, and only lengthen its round trip.
type batcher struct {
	batching atomic.Bool
	parties  atomic.Uint64 // a bit for each that was seen, by its hash
	events   atomic.Int64  // counted only up to what is asked

	reviewAt Time // guarded by the Loop's mutex
}

// Saw notes work for a party, such as a session or a carrier.
func (l *Loop) Saw(party uint32) {
	c := &l.batcher
	if bit := uint64(1) << (party * 0x9e3779b1 >> 26); c.parties.Load()&bit == 0 {
		c.parties.Or(bit)
	}
	if c.events.Load() < int64(batchReview/l.tick) {
		c.events.Add(1)
	}
}

// Batching reports whether the loop serves many parties, and so works by ticks.
func (l *Loop) Batching() bool { return l.batcher.batching.Load() }

func (c *batcher) review(now Time, tick time.Duration) {
	if now < c.reviewAt {
		return
	}
	parties, events := bits.OnesCount64(c.parties.Swap(0)), c.events.Swap(0)
	c.batching.Store(parties >= batchParties && events >= int64(batchReview/tick))
	c.reviewAt = now + batchReview
}
