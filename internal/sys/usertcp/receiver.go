package usertcp

import (
	"cmp"
	"io"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// maxWindow bounds each direction's bytes in flight.
	maxWindow = 4 << 20
	// maxRuns bounds the holes that are remembered.
	maxRuns = 2048
	// ackDelay gives a reply the time to carry the acknowledgement.
	ackDelay = 25 * time.Millisecond
	// challengeGap limits the answers to segments that make no sense.
	challengeGap = 100 * time.Millisecond
)

// A run is the bytes from start up to end.
type run struct{ start, end int64 }

// A receiver remembers which bytes arrived, but not the bytes.
type receiver struct {
	expected int64    // all below it arrived
	runs     []run    // that arrived above it, in order and not touching
	latest   [3]int64 // an offset in each of the runs that changed last
	finAt    int64    // or -1

	reportsTwice bool
	twice        run // came again, and is yet to be reported so

	scale        uint8
	window, most int   // it opens gradually, as the kernel's does
	edge         int64 // of the window; it never moves back

	ackAt        time.Duration
	lastAck      int64
	challengedAt time.Duration
}

func newReceiver(s state, window int) receiver {
	return receiver{
		finAt: -1, scale: s.RecvScale, window: int(s.RecvWindow), edge: int64(s.RecvWindow),
		most: min(window, 0xffff<<s.RecvScale), ackAt: never, challengedAt: -challengeGap,
	}
}

func (r *receiver) challenge(now time.Duration) {
	if now-r.challengedAt >= challengeGap {
		r.challengedAt, r.ackAt = now, now
	}
}

// find returns the index of the first run that reaches offset.
func (r *receiver) find(offset int64) int {
	i, _ := slices.BinarySearchFunc(r.runs, offset, func(x run, offset int64) int { return cmp.Compare(x.end, offset) })
	return i
}

func (r *receiver) arrived(now time.Duration, offset int64, s *segment, deliver func(int64, []byte)) {
	end := offset + int64(len(s.data))
	if s.fin && end >= r.expected && end <= r.edge {
		r.finAt = end
	}
	fresh := run{max(offset, r.expected), min(end, r.edge)}
	switch {
	case fresh.start < fresh.end && (len(r.runs) < maxRuns || fresh.start == r.expected):
		// RFC 5681, section 4.2.
		if offset == r.expected && len(r.runs) == 0 && r.ackAt == never {
			r.ackAt = now + ackDelay
		} else {
			r.ackAt = now
		}
		r.window = min(r.window+2*len(s.data), r.most)
		r.add(fresh, func(x run) { deliver(x.start, s.data[x.start-offset:x.end-offset]) })
	case len(s.data) > 0 || s.fin:
		r.ackAt = now
		if r.reportsTwice && end <= r.expected {
			r.twice = run{offset, end}
		}
	case offset < r.expected && offset >= r.lastAck-1:
		r.challenge(now) // a keep-alive
	}
	r.takeFin(now)
}

func (r *receiver) takeFin(now time.Duration) {
	if r.expected == r.finAt {
		r.expected, r.ackAt = r.expected+1, now
	}
}

// add records x, and calls isNew for each part that was missing.
func (r *receiver) add(x run, isNew func(run)) {
	first := r.find(x.start)
	last, from := first, x.start
	merged := x
	for ; last < len(r.runs) && r.runs[last].start <= x.end; last++ {
		old := r.runs[last]
		if from < old.start {
			isNew(run{from, old.start})
		}
		from, merged = max(from, old.end), run{min(merged.start, old.start), max(merged.end, old.end)}
	}
	if from < x.end {
		isNew(run{from, x.end})
	}
	if merged.start == r.expected {
		r.expected, r.runs = merged.end, r.runs[last:]
		return
	}
	r.runs = slices.Replace(r.runs, first, last, merged)
	latest, n := [len(r.latest)]int64{merged.start}, 1
	for _, offset := range r.latest {
		if n < len(latest) && (offset < merged.start || offset >= merged.end) {
			latest[n], n = offset, n+1
		}
	}
	r.latest = latest
}

// ReportDuplicates has the connection say which bytes came twice, as kernels do (RFC 2883). A peer that runs this
// package needs that, or it takes the answers to its needless resends for signs of a box; see unsacked.go.
func (c *Conn) ReportDuplicates() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.reportsTwice = true
}

// ended returns io.EOF once every byte up to the peer's FIN has arrived.
func (r *receiver) ended() error {
	if r.finAt >= 0 && r.expected > r.finAt {
		return io.EOF
	}
	return nil
}

// repeatAck has a segment acknowledge no more than the last did.
func (r *receiver) repeatAck(s *segment) {
	s.ack -= uint32(r.expected - r.lastAck)
	s.window = uint16(min((r.edge-r.lastAck)>>r.scale, 0xffff))
}

// addAck completes a segment that has so many bytes to spare.
func (r *receiver) addAck(s *segment, room int) {
	r.edge = max(r.edge, r.expected+int64(r.window))
	s.window = uint16(min((r.edge-r.expected)>>r.scale, 0xffff))
	const blockSize, optionSize = 8, 4
	fits, base := (room-optionSize)/blockSize, s.ack-uint32(r.expected)
	add := func(x run) {
		block := header.SACKBlock{Start: seqnum.Value(base + uint32(x.start)), End: seqnum.Value(base + uint32(x.end))}
		if len(s.sacks) < min(fits, len(r.latest)) && !slices.Contains(s.sacks, block) {
			s.sacks = append(s.sacks, block)
		}
	}
	if r.twice.start < r.twice.end {
		add(r.twice)
		r.twice = run{}
	}
	for _, offset := range r.latest {
		if offset > r.expected {
			add(r.runs[r.find(offset)])
		}
	}
	for _, x := range r.runs[:min(len(r.runs), len(r.latest))] {
		add(x)
	}
	r.lastAck = r.expected
	if len(s.sacks) > 0 || len(r.runs) == 0 {
		r.ackAt = never
	}
}
