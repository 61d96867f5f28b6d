package tls

import (
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ring"
)

// Behind a box that reassembles TCP, a kernel learns of each loss from its timer, and the
// connection stands still for about four round trips. Any segment runs that risk, however small,
// and each further write puts the timer off. So the relay, which can tell, says that there is such a box.
// The client then sends few segments and full ones, and none behind a hole.
// See journal/bugs/a-box-that-reassembles.md.

const (
	// So many segments that are not full may leave in a round trip.
	heldWritesPerRound = 2
	// ackLateness is what a relay may add to a round trip.
	ackLateness = 30 * time.Millisecond
)

// A reassembler is what an end knows of such a box. All but behindBox is the writer's.
type reassembler struct {
	behindBox  atomic.Bool
	toldOfBox  bool
	pastWrites ring.Queue[pastWrite]
}

type pastWrite struct {
	end uint64 // the count of bytes that had been written
	at  time.Duration
}

// tellOfBox has a relay's writer tell the client of such a box, once.
func (s *stream) tellOfBox() {
	own := s.socket.own.Load()
	if own != nil && s.pools != clientPools && !s.toldOfBox && own.Reassembled() {
		s.toldOfBox = true
		_ = s.tell(reassembled) // the next write fails too
	}
}

// sendsThroughBox reports that the kernel does, and that it gives readings.
func (s *stream) sendsThroughBox() bool {
	return s.behindBox.Load() && s.socket.inKernel() && s.governor.pace > 0
}

// gather follows the writing of a bundle, and waits for more messages to share the next segment.
func (s *stream) gather() {
	if !s.sendsThroughBox() {
		return
	}
	g := &s.governor
	s.pastWrites.Push(pastWrite{s.socket.meter.Traffic().BytesSent, clock()})
	gap := g.roundTrip() / heldWritesPerRound
	for clock() < g.wroteAt+gap && s.queued() < g.last.segment*3/4 {
		time.Sleep(min(g.wroteAt+gap-clock(), gap/4))
	}
}

// awaitHole returns how long to wait before the next look, if the kernel seems to have lost a segment.
func (s *stream) awaitHole(now time.Duration) time.Duration {
	g := &s.governor
	for s.pastWrites.Len() > 0 && s.pastWrites.At(0).end <= g.last.acked {
		s.pastWrites.Pop()
	}
	if s.pastWrites.Len() == 0 || !s.sendsThroughBox() || now < s.pastWrites.At(0).at+g.last.rtt+ackLateness {
		return 0
	}
	return g.roundTrip() / readingsPerRound
}

// queued returns how many bytes wait for the writer.
func (s *stream) queued() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.queue {
		n += len(b.data)
	}
	return n
}
