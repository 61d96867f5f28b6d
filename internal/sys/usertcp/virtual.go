package usertcp

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"larchway.example/larchway/internal/base/steer"
)

// An End is one end of a connection with no sockets or clock, for simulators.
type End struct {
	m         *machine
	duplicate *header.SACKBlock // to be reported, as kernels do (RFC 2883)
}

// A Segment is what one End sends to the other.
type Segment struct{ s segment }

// Size returns the segment's payload, in bytes.
func (s *Segment) Size() int { return len(s.s.data) }

// Pair returns the two ends of a connection whose handshake took rtt.
func Pair(rtt time.Duration) (ends [2]End) {
	for i := range ends {
		m := newMachine(state{
			Local: netip.MustParseAddrPort("192.0.2.1:1"), Remote: netip.MustParseAddrPort("192.0.2.2:2"),
			SendWindow: 64 << 10, RecvWindow: 64 << 10, SendScale: 7, RecvScale: 7,
			Timestamps: true, MSS: 1448, RTT: rtt, MinRTT: rtt,
		}, maxWindow)
		m.heard = true
		ends[i] = End{m, new(header.SACKBlock)}
	}
	return ends
}

// Set is as a Conn's.
func (e End) Set(s Settings) { e.m.set(s) }

// Skip has the end skip holes from now on, with no test.
func (e End) Skip(now time.Duration) { e.m.startSkipping(now, true) }

// Expected returns the offset below which every byte has arrived or been skipped.
func (e End) Expected() int64 { return e.m.expected }

// Write queues a message, and returns the offset after it.
func (e End) Write(now time.Duration, l Label) int64 {
	e.m.label(now, l.Size, []Label{l})
	e.m.buffer = append(e.m.buffer, make([]byte, l.Size)...)
	return e.m.written()
}

// Report calls tell with each report that is due, and returns when the next will be. tell must not keep the report.
func (e End) Report(now time.Duration, tell func(owner uint32, r *steer.Report)) time.Duration {
	return e.m.report(now, tell)
}

// Poll returns the next segment to send, or nil.
func (e End) Poll(now time.Duration) *Segment {
	s := new(Segment)
	if !e.m.poll(now, &s.s) {
		return nil
	}
	if e.duplicate.Start != e.duplicate.End {
		s.s.sacks = append([]header.SACKBlock{*e.duplicate}, s.s.sacks[:min(len(s.s.sacks), 2)]...)
		*e.duplicate = header.SACKBlock{}
	}
	return s
}

// Deadline returns when Poll, having returned nil, may next have something.
func (e End) Deadline() time.Duration { return e.m.deadline() }

// Handle takes a segment, and passes on each run of bytes that it has not seen before.
func (e End) Handle(now time.Duration, s *Segment, deliver func(offset int64, n int)) {
	fresh := false
	e.m.handle(now, &s.s, func(offset int64, data []byte) {
		fresh = true
		deliver(offset, len(data))
	})
	if start := seqnum.Value(s.s.seq); !fresh {
		*e.duplicate = header.SACKBlock{Start: start, End: start.Add(seqnum.Size(s.Size()))}
	}
}
