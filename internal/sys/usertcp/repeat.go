package usertcp

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/base/ring"
)

// A peer that reads in order waits a round trip for each resend, and at heavy loss
// nearly every flight needs several in a row. Repair inside the stream cannot help,
// since it waits behind the same hole. So a segment is repeated before there can be
// news of its loss. See journal/repeats-ahead-of-loss.md.

// Repeats are at least this far apart. They then meet different bursts of loss,
// and look like the resends of a server that is nearby.
const minRepeatGap = 20 * time.Millisecond

// A repeater holds the repeats that are planned.
type repeater struct {
	// A new segment is repeated firstRepeats times, and a resend laterRepeats times.
	firstRepeats, laterRepeats int
	planned                    ring.Queue[repeat] // by time
	// Repeats have a pacer of their own, so that they never hold up a first copy.
	repeatPacer pacing.Pacer
}

// A repeat is void once its flight's repeatAt has changed.
type repeat struct {
	*flight
	at time.Duration
}

func (s *sender) repeatGap() time.Duration {
	if s.unsacked.repeats > 0 {
		return s.info.MinRTT / (2 * maxCopies)
	}
	return max(s.info.MinRTT/5, minRepeatGap)
}

// repeatsOf returns how many times f, which is leaving now, should be repeated.
func (s *sender) repeatsOf(f *flight) int {
	if f.resent && s.floods() {
		return max(s.buyRepeats(f), s.unsacked.repeats)
	}
	if s.steered {
		return max(s.orderedRepeats(f), s.unsacked.repeats)
	}
	if f.resent {
		return max(s.laterRepeats, s.unsacked.repeats)
	}
	return max(s.firstRepeats, s.unsacked.repeats)
}

// buyRepeats pays for as many of a resend's repeats as leave credit for other resends.
func (s *sender) buyRepeats(f *flight) int {
	size, spare := int(f.end-f.start), max(s.credit-s.info.Bytes/4-2*s.mss, 0)
	n := min(s.orderedRepeats(f), spare/size)
	s.credit -= n * size
	return n
}

// planRepeats has f, which is leaving now, sent n more times unless it is acknowledged.
func (s *sender) planRepeats(now time.Duration, f *flight, n int) {
	// On a slow link a repeat takes longer than a resend, and on a short route it comes no sooner.
	useless := now < s.queuedTo && !s.steered || s.bucket.found(now) || 2*s.repeatGap() > s.info.MinRTT
	if n <= 0 || useless && s.unsacked.repeats == 0 {
		f.repeats, f.repeatAt = 0, never
		return
	}
	f.repeats, f.repeatAt = n, now+s.repeatGap()
	s.planned.Push(repeat{f, f.repeatAt})
}

// nextRepeat returns the bytes to repeat now. Small segments that follow each other share one repeat.
func (s *sender) nextRepeat(now time.Duration) (x run, ok bool) {
	for ; s.planned.Len() > 0; s.planned.Pop() {
		r := s.planned.At(0)
		if r.arrived || r.at != r.repeatAt {
			continue
		}
		if !s.due(now, r.at) {
			return x, false
		}
		if s.unsacked.repeats > 0 || s.repeatPacer.Ready(now+s.smoothed) {
			return s.repeatFrom(now, s.planned.Pop().flight), true
		}
	}
	s.planned.Shrink()
	return x, false
}

func (s *sender) repeatFrom(now time.Duration, first *flight) run {
	x := run{first.start, first.start}
	for _, f := range s.flights[slices.Index(s.flights, first):] {
		if f != first && (f.start != x.end || f.repeats == 0 || f.end-x.start > int64(s.mss)) {
			break
		}
		x.end, f.covered = f.end, true
		s.planRepeats(now, f, f.repeats-1)
	}
	pace := s.rate
	if s.steered {
		pace = s.perRound(2 * max(s.most, burst*s.mss))
	}
	s.repeatPacer.Spend(now, int(x.end-x.start)+headers, pace)
	return x
}
