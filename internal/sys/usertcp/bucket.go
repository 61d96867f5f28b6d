package usertcp

import (
	"math/bits"
	"time"
)

// A policer with a small bucket, or a very short queue, passes the head of each burst and drops
// its tail. That is as much loss as a bad link has, but of our own making, and repeats only add
// to it. A link's own loss takes heads as often as tails. See journal/tls-through-a-small-bucket.md.

const (
	// A train's head and its tail are so many segments each.
	trainEnds = 3
	// There is a bucket once it has clipped so many of the last so many trains, and for bucketMemory after that.
	clippedTrains, recentTrains, bucketMemory = 4, 6, time.Minute
	// So many segments may then run ahead of the rate.
	smallBurst = 1
	// A longer train is bulk, whose rate is the owner's to find.
	longestTrain = 2 * burst
	// Segments of one train leave at most so far apart, beyond what the rate asks.
	trainGap = 2 * time.Millisecond
)

// A train is new segments that left as fast as they might.
type train struct {
	sent, arrived int
	lost          uint64 // a bit for each whose first copy was, from the lowest
}

// clipped reports that the tail was lost, and not all of the head.
func (t *train) clipped() bool {
	const end = 1<<trainEnds - 1
	return t.lost>>(t.sent-trainEnds) == end && bits.OnesCount64(t.lost&end) < trainEnds
}

// A bucket is what a sender knows of a limit on its bursts.
type bucket struct {
	train   *train
	sentAt  time.Duration
	clipped uint8 // a bit for each recent train
	foundTo time.Duration
}

func (b *bucket) found(now time.Duration) bool { return now < b.foundTo }

// sent takes a new flight. gap is how far apart the rate has segments leave.
func (b *bucket) sent(now time.Duration, f *flight, gap time.Duration) {
	if b.train == nil || now-b.sentAt > gap+trainGap {
		b.train = new(train)
	}
	f.train, f.place, b.sentAt = b.train, b.train.sent, now
	b.train.sent++
}

// arrived takes a flight's acknowledgement, and whether its first copy was lost.
func (b *bucket) arrived(now time.Duration, f *flight, lost bool) {
	t := f.train
	if t == nil {
		return
	}
	t.arrived++
	if lost {
		t.lost |= 1 << f.place
	}
	if t.arrived < t.sent || t.sent < 2*trainEnds || t.sent > longestTrain || t.lost == 0 {
		return
	}
	b.clipped = b.clipped << 1 & (1<<recentTrains - 1)
	if t.clipped() {
		b.clipped |= 1
	}
	if bits.OnesCount8(b.clipped) >= clippedTrains {
		b.foundTo = now + bucketMemory
	}
}
