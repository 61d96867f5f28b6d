package usertcp

import "time"

const (
	// The least delay is that of the last one or two spans, since the two clocks drift.
	backSpan = 8 * time.Second
	// The peer's clock is watched for so long before it is taken to count milliseconds, as most do.
	clockTrial = time.Second
)

// A backQueue measures how long acknowledgements wait on their way here, by the peer's timestamps.
// An upload's queue would otherwise pass for one of ours.
type backQueue struct {
	started     bool
	firstAt     time.Duration
	ticks       int64 // of the peer's clock, since then
	stamp       uint32
	least, last time.Duration // of this span, and of the one before
	turnAt      time.Duration
}

// measure takes an acknowledgement's timestamp, and returns its wait, or zero if that is not known.
func (b *backQueue) measure(now time.Duration, stamp uint32) time.Duration {
	if !b.started {
		*b = backQueue{started: true, firstAt: now, stamp: stamp, turnAt: now + backSpan}
	}
	b.ticks += int64(int32(stamp - b.stamp))
	b.stamp = stamp
	ours, theirs := now-b.firstAt, time.Duration(b.ticks)*time.Millisecond
	took := ours - theirs
	if now >= b.turnAt {
		b.last, b.least, b.turnAt = b.least, took, now+backSpan
	}
	b.least = min(b.least, took)
	if ours < clockTrial || took.Abs() > ours/2 {
		return 0
	}
	// A timestamp is rounded down, by up to a tick.
	return max(took-min(b.least, b.last)-time.Millisecond, 0)
}
