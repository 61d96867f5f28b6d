package tls

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/gorilla/websocket"

	"larchway.example/larchway/internal/carrier"
)

const (
	// recordOverhead is the most that WebSocket and TLS add to a bundle.
	recordOverhead            = 8 + 22
	chasesPerRound, maxChases = 6, 60
	// Ten seconds after it starts, BBR shuts its window to measure the round trip.
	restartEvery = 8 * time.Second
)

var origin = time.Now()

// clock is the governor's time.
func clock() time.Duration { return time.Since(origin) }

// A writer is what a stream needs to write well to a lossy link. It belongs to
// the writing goroutine while there is one, and otherwise to the stream's lock.
type writer struct {
	raw         syscall.RawConn // nil leaves the connection to the kernel
	governor    governor
	restartedAt time.Duration
}

// A chaser sends small messages that mean nothing after the end of a flight,
// until that is acknowledged. TCP notices a loss when a later segment arrives,
// or else only by a timer that also shuts its window.
type chaser struct {
	timer     *time.Timer
	chases    int    // since the last real message
	flightEnd uint64 // the count of acknowledged bytes that covers that message
}

// write drains the queue. After a failure the reader reports the end.
func (s *stream) write() {
	for b := s.dequeue(); b != nil; b = s.dequeue() {
		err := s.writeBundle(b.data)
		b.release()
		if err != nil {
			s.socket.Close()
			s.discard()
			return
		}
	}
}

// writeBundle writes data at the governor's pace. A TLS record is of no use
// until all of it has arrived, so on a lossy link it is cut into small ones.
func (s *stream) writeBundle(data []byte) error {
	g := &s.governor
	if g.engaged && len(data) > g.last.segment {
		// Or each record would end in a runt, as easily lost as a full segment.
		cork(s.raw, 1)
		defer cork(s.raw, 0)
	}
	for len(data) > 0 {
		time.Sleep(g.wait(clock()))
		now, n := clock(), len(data)
		if s.raw != nil && g.due(now) {
			s.observe(now)
		}
		if g.engaged {
			n = wholeMessages(data, max(g.last.segment-recordOverhead, int(g.pace/400)))
		}
		if err := s.ws.WriteMessage(websocket.BinaryMessage, data[:n]); err != nil {
			return err
		}
		g.spend(now, n)
		data = data[n:]
	}
	return nil
}

func (s *stream) observe(now time.Duration) {
	r, ok := inspect(s.raw)
	if !ok {
		s.governor.readAt = now
		return
	}
	overdue := s.governor.observe(now, r) && now-s.restartedAt > restartEvery
	if s.governor.engaged && !r.timedOut && restartBBR(s.raw, overdue) {
		s.restartedAt = now
	}
}

// wholeMessages returns the length of the bundle's first messages: as many as
// fit in limit, and at least one.
func wholeMessages(data []byte, limit int) (n int) {
	for n < len(data) {
		next := n + lengthSize + int(binary.BigEndian.Uint16(data[n:]))
		if n > 0 && next > limit {
			break
		}
		n = next
	}
	return n
}

// restLocked notes that nobody is writing, and on a lossy link plans a chase.
func (s *stream) restLocked() {
	s.writing = false
	g := &s.governor
	if !g.engaged {
		return
	}
	gap := g.roundTrip() / chasesPerRound
	if s.chases == 0 {
		gap /= 4
	}
	gap += rand.N(gap/2) - gap/4
	if s.timer == nil {
		s.timer = time.AfterFunc(gap, s.chase)
	} else {
		s.timer.Reset(gap)
	}
}

func (s *stream) chase() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing || s.chases >= maxChases {
		return
	}
	r, ok := inspect(s.raw)
	if !ok {
		return
	}
	if s.chases == 0 {
		s.flightEnd = r.written
	}
	if r.acked >= s.flightEnd {
		return
	}
	if s.chases++; r.unsent > 0 {
		s.restLocked() // the kernel has something to chase with
		return
	}
	chases := s.chases
	s.enqueueLocked(carrier.Message{Type: carrier.Control, Payload: make([]byte, rand.N(32))}, time.Now())
	s.chases = chases
}
