package usertcp

import (
	"slices"
	"time"
)

const (
	// peerAckDelay is how long a peer may sit on an acknowledgement.
	peerAckDelay = 40 * time.Millisecond
	// readerDelay is how long one may wait for a busy process to read it.
	readerDelay = 5 * time.Millisecond
	// With fewer bytes in flight, a connection carries only a keep-alive or a receipt.
	idleBytes = 128
	// The gap between probes doubles at most so many times.
	mostDoublings = 4
	// A queue this long shows a slow link, which is remembered for so long.
	longQueue, queueMemory = 150 * time.Millisecond, 10 * time.Second
)

// sample takes any round trip, and measure one of a segment that was sent only once.
func (s *sender) sample(now, rtt time.Duration) {
	s.samples = [...]time.Duration{s.samples[1], s.samples[2], min(rtt, 4*maxProbeGap)}
	if s.least() > s.info.MinRTT+longQueue {
		s.queuedTo = now + queueMemory
	}
	s.peak = max(s.peak-s.peak/16, s.samples[2])
	if now > s.queuedTo {
		s.peak = 0
	}
	if s.margin > s.usualMargin() {
		s.margin = min(max(s.margin/2, rtt-s.smoothed, s.smoothed/4), maxProbeGap)
	}
}

// least returns how long a round trip takes now, at the least.
func (s *sender) least() time.Duration { return max(slices.Min(s.samples[:]), s.info.MinRTT) }

func (s *sender) measure(now, rtt time.Duration) {
	s.sample(now, rtt)
	if rtt < s.smoothed {
		s.smoothed -= (s.smoothed - rtt) / 4
	} else {
		s.smoothed += min(rtt-s.smoothed, s.smoothed/2) / 16
	}
	if !s.sampled || rtt < s.info.RTT {
		s.info.RTT, s.sampled = rtt, true
	}
	s.info.MinRTT = min(s.info.MinRTT, rtt)
}

// usualMargin is the most that jitter and delayed acknowledgements call for.
func (s *sender) usualMargin() time.Duration { return s.smoothed/2 + peerAckDelay }

// timeout is how long a segment goes unanswered before it is resent as a probe.
func (s *sender) timeout() time.Duration {
	margin := s.margin
	switch {
	case s.info.Bytes < idleBytes:
		margin = max(margin, s.smoothed)
	case len(s.flights) < thin && margin <= s.usualMargin():
		margin = min(margin, s.smoothed/12) // somebody is waiting, and a needless probe costs little
	}
	return max(s.smoothed+margin, s.least()*9/8, s.peak*9/8, s.leastTimeout())
}

// leastTimeout matters only on a short route. Until that has lost something, a silence is a delayed acknowledgement.
func (s *sender) leastTimeout() time.Duration {
	if s.unsacked.sackAt == 0 && !s.unsacked.found() {
		return peerAckDelay + readerDelay
	}
	return readerDelay
}

// probeAt spaces the segments that no acknowledgement has asked for, more widely as a silence lasts.
func (s *sender) probeAt(heardAt time.Duration) time.Duration {
	silence := s.probedAt - max(heardAt, s.busySince)
	gap := max(s.timeout()/8, (silence-2*s.smoothed)/4)
	if s.steered && s.probes > 0 && s.probes >= s.fates.triesNeeded() {
		// Loss hardly explains so many, and in a fade they would only lengthen the queue.
		gap = max(gap, s.timeout()/2<<min(s.probes-s.fates.triesNeeded(), mostDoublings))
	}
	return s.probedAt + min(gap, maxProbeGap)
}

// countProbe takes a probe that is about to leave.
func (s *sender) countProbe(now time.Duration) {
	if s.probes == 0 {
		s.firstProbe = s.serial + 1
	}
	s.probedAt = now
	s.probes++
}
