package usertcp

import (
	"slices"
	"time"
)

// earn notes that n bytes have arrived.
func (s *sender) earn(now time.Duration, n int) {
	share := resendShare
	if s.floods() {
		share = floodShare
	}
	s.credit = min(s.credit+int(share*float64(n)), s.info.Bytes+burst*s.mss)
	if now-s.roundAt > s.smoothed {
		s.lately = max(s.round, s.lately*3/4)
		s.roundAt, s.round = now, 0
	}
	s.round += n
	s.most, s.reserve = max(s.most, s.round), max(s.reserve, s.round)
}

// floods reports that a steered connection loses more than links do by themselves. It has most likely
// overrun a policer, and its exit cannot hold the resends back.
func (s *sender) floods() bool { return s.steered && s.fates.loss > floodLoss }

// affords reports whether so many bytes may be resent. With no credit, some may after each timeout.
func (s *sender) affords(now time.Duration, n int) bool {
	if s.credit >= n {
		return true
	} else if !s.due(now, s.resentAt+s.timeout()) {
		return false
	}
	if share := s.reserve / 4; share > s.mss {
		s.credit, s.reserve = s.credit+share, s.reserve-share
	}
	return true
}

// collapse returns what a resend of f carries: the small segments after it too, as
// far as they fit, like Linux's tcp_retrans_collapse. A peer that reads in order
// then has several tries at each hole for no more packets.
func (s *sender) collapse(f *flight) run {
	x := f.run
	for _, g := range s.flights[slices.Index(s.flights, f)+1:] {
		if g.end-x.start > int64(s.mss) || int(g.end-x.start)+s.mss > s.credit {
			break
		}
		x.end, g.covered = g.end, true
	}
	return x
}

// trickling reports a steady flow of small segments, as of a call, on a link with
// no long queue. One resend covers a round trip of it, and is too late if it waits
// for a delayed acknowledgement.
func (s *sender) trickling() bool {
	n := len(s.flights)
	return !s.anyOrder && 3 <= n && n < burst && s.info.Bytes <= n*s.mss/3 && s.credit >= 2*s.mss && max(s.smoothed, s.least(), s.peak) < s.info.MinRTT*3/2
}

func (s *sender) nextLost(now, heardAt time.Duration) *flight {
	if s.byTime.Len() == 0 {
		return nil
	}
	if s.blind(now) {
		return s.nextHeld(now, heardAt)
	}
	f := s.byTime.At(0).flight
	if first := s.flights[0]; first.serial < s.newest && now >= s.lostAt(first) {
		f = first // a peer that reads in order waits for this one
	} else if s.firstIsOverdue(now) {
		f = first
	}
	if !s.affords(now, int(f.end-f.start)) {
		return nil
	}
	f.overtaken = f.serial < s.newest
	if f.overtaken {
		if !s.due(now, s.lostAt(f)) {
			return nil
		}
		s.reorder -= s.reorder / 16
	} else if s.trickling() && s.due(now, max(f.sentAt+max(s.info.MinRTT*9/8, s.leastTimeout()), s.probedAt+s.info.MinRTT/3, s.probeAt(heardAt))) {
		s.probedAt, f.resent, f.covered = now, true, true
		return f
	} else if s.due(now, max(f.sentAt+s.timeout(), s.movedAt+s.margin-s.smoothed/4, s.probeAt(heardAt))) {
		s.countProbe(now)
	} else {
		return nil
	}
	f.resent = true
	if !f.inherited {
		s.info.Lost++
	}
	return f
}

// lostAt returns when a flight that was overtaken can no longer be merely late.
func (s *sender) lostAt(f *flight) time.Duration {
	return f.sentAt + s.newestRTT + max(s.reorder, s.info.MinRTT/32)
}
