package usertcp

import (
	"net/netip"
	"time"
)

// An End is one end of a connection with no sockets or clock, for simulators.
type End struct{ m *machine }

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
		ends[i] = End{m}
	}
	return ends
}

// Set is as a Conn's.
func (e End) Set(s Settings) { e.m.set(s) }

// Write queues so many bytes, and returns the offset after them.
func (e End) Write(n int) int64 {
	e.m.buffer = append(e.m.buffer, make([]byte, n)...)
	return e.m.written()
}

// Poll returns the next segment to send, or nil.
func (e End) Poll(now time.Duration) *Segment {
	if s := new(Segment); e.m.poll(now, &s.s) {
		return s
	}
	return nil
}

// Deadline returns when Poll, having returned nil, may next have something.
func (e End) Deadline() time.Duration { return e.m.deadline() }

// Handle takes a segment, and passes on each run of bytes that it has not seen before.
func (e End) Handle(now time.Duration, s *Segment, deliver func(offset int64, n int)) {
	e.m.handle(now, &s.s, func(offset int64, data []byte) { deliver(offset, len(data)) })
}
