package usertcp

import (
	"cmp"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A peer's kernel slows down for every loss that it hears of. If its owner can do without the lost bytes, the
// receiver may *skip* each hole: it acknowledges what follows as if all had come. Some middleboxes drop such an
// acknowledgement, so it is first tried on a segment that changes nothing. See journal/skipping-holes.md.

// Skipping is how a receiver treats holes.
type Skipping uint8

// The ways. Only with SkipOn is anything acknowledged that did not arrive.
const (
	SkipOff     Skipping = iota
	SkipTesting          // holes are used to test the path
	SkipOn
	SkipRefused // the path has failed the test
)

const (
	// The path is refused once so many holes in a row were filled with no answer to their tests.
	refusingMisses = 6
	// A test is sent so many times at once, and again after each round trip. Answers to the last few count.
	testCopies, maxTestBytes = 2, 8
	// A peer that leaves a tested hole open for this long, and goes on sending, has taken the test for an acknowledgement.
	takenAfter = 3 * time.Second
	// Skipped segments that come again so many times show that the acknowledgements do not pass.
	stuckResends = 3
	// Each time that happens again within skipFor, twice as many tests must pass, up to this.
	mostAnswers = 8
	// The path is refused, whatever its tests say, once the peer has been stuck so many times in a row before it took any
	// skipped hole, or has been stuck so many times lately. Each of those times is forgiven after stuckFor, one after the other.
	refusingVain, refusingStuck, stuckFor = 2, 4, 20 * time.Second
	// So many skipped holes are remembered, to take them if they were only late, and to go back to.
	maxSkipped = 512
	// Skipping ends after this long with no hole.
	skipFor = time.Minute
)

// A Hole is bytes of the stream that were skipped.
type Hole struct{ Start, End int64 }

type skipper struct {
	state   Skipping
	skipped []run  // in order
	untold  []Hole // that the owner has yet to take
	holeAt  time.Duration
	// wentBackAt is when the peer was last found stuck.
	wentBackAt time.Duration
	// firstSkipAt is when the first hole was skipped since skipping last began, or zero.
	firstSkipAt time.Duration
	outcomes

	// The test acknowledges up to testTo, and is void once all below that has come. It is zero with no test.
	testTo    int64
	testSince time.Duration
	testAt    time.Duration // of the next copies
	// A test that was repeated after its hole was filled passes any box, so its answer must not count for the next.
	// Each has bytes of its own, whose sequence numbers are in testBytes.
	tests            int
	testBytes        []uint32
	copies           int  // that are still to be sent now
	mayMiss          bool // the test began with the segment that showed its hole, and has had no answer
	repeats          int  // of segments beyond the test
	misses           int
	answers, needed  int
	resentAt         int64 // the offset of the segment that has last come again
	resends          int
	lastAcknowledged [8]byte // the bytes before acked
}

// outcomes are what has come of skipping. They outlast it, and no test clears them.
type outcomes struct {
	vain    int           // times in a row that the peer was stuck from the first hole on
	stuckTo time.Duration // each time that it was stuck adds stuckFor
}

// skipHoles follows the arrival of a segment.
func (m *machine) skipHoles(now time.Duration, offset int64, s *segment) {
	k := &m.skip
	if len(s.data) > 0 && !m.losses.note(now, run{offset, offset + int64(len(s.data))}, m.MSS) && offset >= k.testTo {
		k.repeats++
	}
	if k.vain > 0 && m.tookSkip() {
		k.vain = 0
	}
	if len(m.runs) > 0 {
		k.holeAt = now
	}
	if k.state == SkipTesting {
		m.judgeTest(now, s)
	}
	switch {
	case k.state != SkipOn && k.state != SkipTesting:
	case now-k.holeAt > skipFor:
		k.end()
		k.skipped = nil
	case k.state == SkipOn && len(m.runs) > 0:
		for _, x := range m.runs {
			k.skipped = append(k.skipped, run{m.expected, x.start})
			k.untold = append(k.untold, Hole{m.expected, x.start})
			m.expected = x.end
		}
		k.skipped = k.skipped[max(len(k.skipped)-maxSkipped, 0):]
		k.firstSkipAt = cmp.Or(k.firstSkipAt, now)
		m.runs, m.ackAt = nil, now
		m.takeFin(now)
	}
}

// end keeps the skipped holes, since the peer may yet be found stuck at one.
func (k *skipper) end() {
	*k = skipper{skipped: k.skipped, untold: k.untold, outcomes: k.outcomes, lastAcknowledged: k.lastAcknowledged}
}

// tookSkip reports that the peer has heard from us since the first hole was skipped. With no timestamps it is believed.
func (m *machine) tookSkip() bool {
	return m.skip.firstSkipAt > 0 && m.echoedAt > m.skip.firstSkipAt+2*stampTick
}

// isTest reports that s is the peer's test of the path. Like a kernel, we must drop all that it says.
func (m *machine) isTest(offset int64, s *segment) bool {
	return len(s.data) == 1 && !s.fin && offset+1 < m.expected
}

// tookTest reports that the peer goes on sending, though it has left a tested hole open for long.
func (m *machine) tookTest(now time.Duration) bool {
	k := &m.skip
	if k.testTo == 0 || now-k.testSince <= takenAfter {
		return false
	}
	return k.repeats >= burst || m.runs[len(m.runs)-1].end > k.testTo+burst*int64(m.MSS)
}

// judgeTest looks for the answer to a test, which is a report that its byte came twice (RFC 2883).
func (m *machine) judgeTest(now time.Duration, s *segment) {
	k := &m.skip
	if k.testTo > 0 && m.expected >= k.testTo {
		// Otherwise the resend was on its way already, the segment was only late, or the peer hears nothing at all.
		if k.mayMiss && now-k.testSince > m.info.MinRTT*3/4 && m.echoedAt >= k.testSince-time.Millisecond {
			k.misses++
			k.answers = 0
		}
		k.testTo = 0
	}
	answered := k.testTo > 0 && slices.ContainsFunc(s.sacks, func(b header.SACKBlock) bool {
		return b.End-b.Start == 1 && slices.Contains(k.testBytes, uint32(b.Start))
	})
	if answered {
		k.answers++
		k.mayMiss, k.misses = false, 0
	}
	switch {
	case answered && k.answers >= k.needed, m.tookTest(now):
		k.state, k.testTo, k.misses, k.answers = SkipOn, 0, 0, 0
	case k.misses >= refusingMisses:
		k.state = SkipRefused
	case k.testTo == 0 && len(m.runs) > 0 && (k.needed > 0 || m.showsHole(s)):
		k.testTo, k.testSince, k.testAt = m.runs[len(m.runs)-1].end, now, now
		k.tests, k.testBytes, k.repeats = k.tests+1, nil, 0
		k.mayMiss = m.showsHole(s)
	}
}

// showsHole reports that s is the first segment behind the last hole.
func (m *machine) showsHole(s *segment) bool {
	return len(s.data) > 0 && s.seq == m.RecvNext+uint32(m.runs[len(m.runs)-1].start)
}

// nextTest fills s with a test if one is due. It resends one old byte, which the peer drops
// with all that the segment says, and it goes ahead of the SACK that will have the hole filled.
func (m *machine) nextTest(now time.Duration, s *segment) bool {
	k := &m.skip
	if k.state != SkipTesting || k.testTo == 0 || m.acked < int64(len(k.lastAcknowledged)) {
		return false
	}
	if now >= k.testAt && m.heardAt >= k.testAt {
		k.copies, k.testAt = testCopies, now+m.smoothed
	}
	if k.copies == 0 {
		return false
	}
	k.copies--
	i := k.tests % (len(k.lastAcknowledged) - 1) // never the last, or the segment would not be wholly old
	m.fill(now, s, m.acked-int64(len(k.lastAcknowledged)-i))
	k.testBytes = append(k.testBytes[max(len(k.testBytes)-maxTestBytes, 0):], s.seq)
	s.data, s.ack, s.timestamp = k.lastAcknowledged[i:i+1], m.RecvNext+uint32(k.testTo), m.clock(now)
	s.window = uint16(min((m.edge-k.testTo)>>m.receiver.scale, 0xffff))
	return true
}

// keepLastAcknowledged comes before the bytes below ack are dropped.
func (m *machine) keepLastAcknowledged(ack int64) {
	last := &m.skip.lastAcknowledged
	gone := m.buffer[:max(min(ack, m.written())-m.acked, 0)]
	for _, b := range gone[max(len(gone)-len(last), 0):] {
		copy(last[:], last[1:])
		last[len(last)-1] = b
	}
}

// takeSkipped passes on the bytes of a segment that lie in skipped holes, and notices a peer that is stuck.
func (m *machine) takeSkipped(now time.Duration, offset int64, data []byte, deliver func(int64, []byte)) {
	k := &m.skip
	end := offset + int64(len(data))
	if len(k.skipped) == 0 || len(data) == 0 || offset >= m.expected {
		return
	}
	var left []run
	for _, hole := range k.skipped {
		x := run{max(hole.start, offset), min(hole.end, end)}
		if x.start >= x.end {
			left = append(left, hole)
			continue
		}
		deliver(x.start, data[x.start-offset:x.end-offset])
		for _, part := range []run{{hole.start, x.start}, {x.end, hole.end}} {
			if part.start < part.end {
				left = append(left, part)
			}
		}
	}
	k.skipped = left[max(len(left)-maxSkipped, 0):]
	if offset != k.resentAt {
		k.resentAt, k.resends = offset, 0
	}
	k.resends++
	// With no hole beyond this segment, any box would pass our acknowledgement, which was merely lost.
	holeBeyond := len(k.skipped) > 0 && k.skipped[len(k.skipped)-1].start >= end
	if k.resends >= stuckResends && holeBeyond {
		m.goBack(now, end)
	}
}

// goBack reopens the holes from offset on, where the peer still is.
func (m *machine) goBack(now time.Duration, offset int64) {
	k := &m.skip
	holes := slices.DeleteFunc(k.skipped, func(x run) bool { return x.start < offset })
	k.skipped = nil
	if k.state == SkipOn {
		m.judgeStuck(now)
	}
	for i := len(holes) - 1; i >= 0; i-- {
		if holes[i].end < m.expected {
			m.runs = slices.Insert(m.runs, 0, run{holes[i].end, m.expected})
		}
		m.expected = holes[i].start
	}
	m.latest, m.lastAck, m.ackAt = [len(m.latest)]int64{}, min(m.lastAck, m.expected), now
}

// judgeStuck has the path tested again, or refuses it if skipping keeps failing where tests pass.
func (m *machine) judgeStuck(now time.Duration) {
	k := &m.skip
	if now > k.wentBackAt+skipFor {
		k.needed = 0
	}
	if !m.tookSkip() {
		k.vain++
	}
	k.state, k.holeAt, k.wentBackAt, k.firstSkipAt = SkipTesting, now, now, 0
	k.needed, k.stuckTo = min(2*max(k.needed, 1), mostAnswers), max(k.stuckTo, now)+stuckFor
	if k.vain >= refusingVain || k.stuckTo-now > (refusingStuck-1)*stuckFor {
		k.state, k.misses = SkipRefused, refusingMisses
	}
}

// Skip has the connection skip holes: at once if the path is known to allow it, and otherwise after a test.
// [Conn.Receive] then never hands over the bytes of most holes. It does nothing on a path that has refused.
func (c *Conn) Skip(known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.startSkipping(c.now(), known)
}

func (m *machine) startSkipping(now time.Duration, known bool) {
	k := &m.skip
	untried := k.state == SkipOff || k.state == SkipTesting && k.misses == 0 && k.needed == 0
	if !untried {
		return
	}
	k.state, k.holeAt = SkipTesting, now
	if known {
		k.state, k.testTo = SkipOn, 0
	}
}

// StopSkipping undoes [Conn.Skip]. While a test is open it does nothing, and must be called again:
// if the peer has taken that test for an acknowledgement, it will never fill the hole.
func (c *Conn) StopSkipping() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.skip.stop()
}

func (k *skipper) stop() {
	if k.state == SkipOn || k.state == SkipTesting && k.testTo == 0 {
		k.end()
	}
}

// Skipped returns how holes are treated now, and those that were skipped since the last call, by [Conn.Receive]'s offsets.
// An owner that has called [Conn.Skip] must call this for all that it is handed.
func (c *Conn) Skipped() (Skipping, []Hole) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holes := c.m.skip.untold
	c.m.skip.untold = nil
	for i := range holes {
		holes[i].Start += c.base
		holes[i].End += c.base
	}
	return c.m.skip.state, holes
}
