package usertcp

import "time"

// A path can narrow under a connection, and may say nothing of it. No packet of ours may be
// fragmented, so large segments then vanish. The sender learns that from their loss, as in RFC 4821,
// or at once if ICMP has told the kernel, which then refuses them.
// See journal/bugs/fragments-from-user-space.md.

const (
	// These segments fit, with their headers, in packets of 1,280 and of 576 bytes.
	narrowSegment, narrowestSegment = 1208, 524
	// Large segments must have been lost for so long before each of those is tried.
	narrowAfter, narrowestAfter = time.Second, 4 * time.Second
	// maxTrialGap is the longest wait between two trials of a larger segment.
	maxTrialGap = time.Minute
)

// A pathSize is what a sender believes about the segments that its path takes.
type pathSize struct {
	limit int // on a segment's bytes, or zero for none
	// provenAt is when limit last changed, or a segment arrived that was too large for the next lower one.
	provenAt time.Duration
	// An outage looks like a narrow path, so a new segment above the limit is tried now and then.
	trialAt, trialGap time.Duration
}

// fit returns the size of the largest segment that may be sent, other than as a trial.
func (s *sender) fit() int {
	if s.path.limit == 0 {
		return s.mss
	}
	return min(s.mss, s.path.limit)
}

// narrower returns the next lower limit, and how long larger segments must fail before it is set.
func (s *sender) narrower() (limit int, after time.Duration) {
	if s.fit() > narrowSegment {
		return narrowSegment, narrowAfter
	}
	return narrowestSegment, narrowestAfter
}

// wider returns the next higher limit.
func (s *sender) wider() int {
	if s.path.limit == narrowestSegment && s.mss > narrowSegment {
		return narrowSegment
	}
	return s.mss
}

// suspectPath comes before f is resent, in a segment of size bytes.
func (s *sender) suspectPath(now time.Duration, f *flight, size int) {
	limit, after := s.narrower()
	failing := now - max(f.firstAt, s.path.provenAt)
	if min(size, s.fit()) > limit && failing > max(after, 3*s.timeout()) {
		s.path = pathSize{limit: limit, provenAt: now, trialGap: s.smoothed}
	}
}

// refusalSize is the size of what a link reads in place of a packet when the kernel has
// refused a segment as too large. It holds that segment's size, with its header.
const refusalSize = 2

// refused notes that the kernel would not send a segment of size bytes, with its header.
func (s *sender) refused(now time.Duration, size int) {
	const tcpHeader = 32 // with timestamps
	limit := narrowSegment
	if size <= narrowSegment+tcpHeader {
		limit = narrowestSegment
	}
	if limit < s.fit() {
		s.path = pathSize{limit: limit, provenAt: now, trialGap: s.smoothed}
		s.credit = max(s.credit, s.info.Bytes) // a whole flight is lost, and to no queue
	}
}

// provePath notes that f has arrived.
func (s *sender) provePath(now time.Duration, f *flight) {
	size := int(f.end - f.start)
	if f.trial && !f.covered && size > s.fit() {
		s.path = pathSize{limit: size, provenAt: now, trialGap: s.smoothed}
		if size > narrowSegment || size >= s.mss {
			s.path.limit = 0
		}
	}
	if limit, _ := s.narrower(); size > limit {
		s.path.provenAt = now
	}
}

// startTrial reports whether the next new segment, which may have room bytes, is to be one of the wider size.
func (s *sender) startTrial(now time.Duration, room int) bool {
	if s.fit() == s.mss || room < s.wider() || now < s.path.trialAt {
		return false
	}
	s.path.trialAt = now + s.path.trialGap
	s.path.trialGap = min(2*s.path.trialGap+time.Millisecond, maxTrialGap)
	return true
}

// firstPiece returns as much of x as fits the path, and keeps the rest for the next segment.
func (s *sender) firstPiece(x run) run {
	end := min(x.end, x.start+int64(s.fit()))
	s.rest = run{end, x.end}
	return run{x.start, end}
}
