package usertcp

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Behind a box that reassembles (see held.go), the only news is the cumulative acknowledgement.
// A round trip then repairs one hole, and nothing passes meanwhile. So the sender makes holes rare,
// by sending each segment several times, and resends only from the first.

const (
	// So many holes must have been filled with no SACK for what lay behind them.
	sureHoles = 2
	// Or the peer must have refused so many flights that followed one.
	sureRefusals = 2
	// A hole costs about two windows, so copies are added until a segment makes one this rarely.
	rareHoles, maxCopies = 0.004, 5
	// One copy fewer is tried after so many segments with no hole, and twice as many each time.
	calmSegments, mostLowered = 3000, 4
	// So many sound segments are assumed beside those counted, lest bad luck add copies.
	fewSegments = 10
	// The acknowledgements of one release come within this time.
	releaseSpread = 5 * time.Millisecond
	// A SACK rules the box out, until nothing has arrived for this long.
	stuckAfter = time.Second
	// An echoed timestamp tells when its segment left only to within stampTick.
	stampTick = time.Millisecond
)

// unsacked is what a sender knows of such a box.
type unsacked struct {
	refuted bool          // a SACK has come
	sackAt  time.Duration // of the latest
	// unreported counts the holes that had flights behind them. It is zero once the box is refuted.
	unreported int
	reach      int // so many flights beyond the first may be resent

	// The last hole was filled by the resend with this serial. That is zero once the hole has been counted.
	filledBy uint64
	filledAt time.Duration
	refusals int           // of released flights, since then
	refuseTo time.Duration // until then, refused flights explain any SACK

	repeats         int    // of each segment
	changedAt       uint64 // the serial of the last transmission before that number changed
	raisedAt        uint64 // and before it last rose
	holes, segments int    // since it changed
	lowered         int    // so many times
	calm            int    // segments since the last hole
}

func (u *unsacked) suspected() bool { return u.unreported > 0 }
func (u *unsacked) found() bool     { return u.unreported >= sureHoles }

// blind reports that only the cumulative acknowledgement tells what is lost.
func (s *sender) blind(now time.Duration) bool {
	u := &s.unsacked
	return u.suspected() && (u.sackAt == 0 || now > u.sackAt+2*s.smoothed)
}

// watchHoles takes an acknowledgement, before its flights are removed.
func (s *sender) watchHoles(now time.Duration, ack int64, in *segment) {
	u := &s.unsacked
	sacked := slices.ContainsFunc(in.sacks, func(b header.SACKBlock) bool { return unwrap(uint32(b.End), s.base, ack) > ack })
	switch {
	case sacked && now < u.refuseTo:
		u.sackAt = now
	case sacked:
		*u = unsacked{refuted: true, sackAt: now}
	case ack > s.acked:
		s.countHoles(now, ack, s.duplicateIn(in, ack))
	case len(s.flights) == 0:
	case len(in.data)+len(in.sacks) == 0 && u.filledBy > s.flights[0].firstSerial && now < u.filledAt+releaseSpread:
		s.countRefusal(now)
	}
}

// firstIsOverdue reports that the first flight should be the next probe, since no other may get past a box.
func (s *sender) firstIsOverdue(now time.Duration) bool {
	if now-max(s.movedAt, s.busySince) > max(stuckAfter, 4*s.timeout()) {
		s.unsacked.refuted = false
	}
	first := s.flights[0]
	return !s.unsacked.refuted && first.resent && now >= first.sentAt+2*s.timeout()
}

// countRefusal takes a bare duplicate acknowledgement that follows the filling of a hole. The flights that
// waited are older by their timestamps than the resend, and a peer refuses them so (RFC 7323, section 5).
func (s *sender) countRefusal(now time.Duration) {
	u := &s.unsacked
	u.refusals++
	if u.refusals == sureRefusals {
		u.refuted, u.unreported, u.filledBy = false, sureHoles, 0
		u.refuseTo, u.raisedAt = now+stuckAfter+8*s.smoothed, s.serial
	}
}

// duplicateIn returns the bytes that the peer says it got twice, if a needless resend is all that can explain that (RFC 2883).
func (s *sender) duplicateIn(in *segment, ack int64) run {
	if len(in.sacks) == 0 || s.unsacked.repeats > 0 {
		return run{}
	}
	return run{unwrap(uint32(in.sacks[0].Start), s.base, ack), unwrap(uint32(in.sacks[0].End), s.base, ack)}
}

func (s *sender) countHoles(now time.Duration, ack int64, duplicate run) {
	u := &s.unsacked
	filled := false
	for _, f := range s.flights {
		if f.end > ack {
			break
		}
		resent := f.serial > f.firstSerial && !f.inherited
		isHole := false
		switch {
		case !u.refuted && f.firstSerial < u.filledBy && (!resent || now-f.sentAt < s.least()*3/4):
			u.unreported++ // it had waited in the box
			u.filledBy, u.reach = 0, 0
		case !resent:
			u.reach = 0
		case duplicate.start < f.end && f.start < duplicate.end:
			filled = true // by its first copy, and the resend only drew an acknowledgement that was being delayed
		case !filled && s.resendFilled(now, f):
			filled = true
			isHole = u.reach == 0
			u.filledBy, u.filledAt, u.refusals = f.serial, now, 0
			u.reach++
		case f.overtaken:
			u.reach++
		}
		if f.firstSerial > u.changedAt {
			u.count(isHole)
		}
	}
	if u.suspected() {
		s.margin = min(s.margin, s.usualMargin()) // what passed for a long queue was the box
	}
	u.chooseRepeats(s.serial)
}

// mayHaveWaited reports that f may have been held in such a box, so that its round trip measures nothing.
func (s *sender) mayHaveWaited(f *flight) bool {
	return s.unsacked.suspected() && f.firstAt < s.unsacked.filledAt-s.least()/2
}

// stampOf returns the time for the timestamp of a segment that begins at offset. Behind such a box
// every copy has that of the first, so that the peer takes what waited behind it.
func (s *sender) stampOf(now time.Duration, offset int64) time.Duration {
	if !s.unsacked.suspected() || s.echoedAt == never {
		return now
	}
	i, _ := slices.BinarySearchFunc(s.flights, offset+1, func(f *flight, end int64) int { return cmp.Compare(f.end, end) })
	if i == len(s.flights) {
		return now
	}
	return min(max(s.flights[i].stamp, s.echoedAt), now)
}

// resendFilled reports whether it was a resend of f that arrived, and not an earlier copy.
func (s *sender) resendFilled(now time.Duration, f *flight) bool {
	if s.echoedAt == never || s.unsacked.suspected() {
		// Behind a queue acknowledgements keep coming, and behind a hole they stop.
		return now-f.sentAt >= s.least()*3/4 && (f.overtaken || now-s.movedAt >= s.least()*3/4)
	}
	return s.echoedAt > f.firstAt+max(s.info.MinRTT/2, stampTick)
}

func (u *unsacked) count(isHole bool) {
	u.segments++
	u.calm++
	if isHole {
		u.holes++
		u.calm = 0
	}
}

func (u *unsacked) chooseRepeats(serial uint64) {
	share := float64(u.holes) / float64(u.segments+fewSegments)
	switch {
	case u.repeats > 0 && u.calm >= calmSegments<<u.lowered:
		u.repeats--
		u.lowered = min(u.lowered+1, mostLowered)
	case u.found() && u.holes >= sureHoles && share > 2*rareHoles && u.repeats < maxCopies-1:
		// Few holes tell little, so the copies are at most doubled.
		copies := float64(u.repeats + 1)
		needed := math.Ceil(copies * math.Log(rareHoles) / math.Log(share))
		u.repeats, u.raisedAt = int(min(needed, 2*copies, maxCopies))-1, serial
	case u.segments < calmSegments:
		return
	default:
		u.holes, u.segments = u.holes/2, u.segments/2
		return
	}
	u.holes, u.segments, u.calm, u.changedAt = 0, 0, 0, serial
}

// nextHeld is nextLost while there may be such a box, where only the first flight is known to be missing.
// A fade takes many in a row, so each resend that releases nothing lets two follow.
func (s *sender) nextHeld(now, heardAt time.Duration) *flight {
	if f := s.nextUndercopied(now); f != nil {
		return f
	}
	for i, f := range s.flights[:min(s.unsacked.reach+1, len(s.flights))] {
		overtaken := f.serial < s.newest && f.sentAt < s.unsacked.filledAt-s.least()/2
		at := s.movedAt + releaseSpread
		if !overtaken {
			at = max(f.sentAt+max(s.timeout(), slices.Max(s.samples[:])*9/8), s.movedAt+s.smoothed/4, s.probeAt(heardAt))
		}
		if !overtaken && i > 0 || !s.due(now, at) || !s.affords(now, int(f.end-f.start)) {
			continue
		}
		if !overtaken {
			s.probedAt = now
		}
		f.resent, f.overtaken = true, overtaken
		s.info.Lost++
		return f
	}
	return nil
}

// nextUndercopied returns a flight that left with fewer copies than are now needed, and so may well be
// a hole. It starts afresh, since finding each such hole would take a round trip.
func (s *sender) nextUndercopied(now time.Duration) *flight {
	f := s.byTime.At(0).flight
	if f.serial > s.unsacked.raisedAt || !s.due(now, s.movedAt+releaseSpread) {
		return nil
	}
	f.resent, f.overtaken, f.covered = true, false, true
	f.firstAt, f.firstSerial = now, s.serial+1
	s.credit += int(f.end - f.start)
	return f
}
