package tls

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
)

const (
	chasesPerRound, fragileChasesPerRound = 6, 10
	maxChases                             = 60
	// With headers a chase is about so many bytes, and they take at most this share of the pace.
	chaseSize, chaseShare = 100, 0.05
	minChasePace          = 4e3
	// A censor may freeze a connection after about this many bytes, both ways
	// together. But a new connection also has the smallest window, and may be the
	// only one. So until then an eager end spends a few short chases, and no other any.
	freezeAllowance, earlyChases = 24 << 10, 80
	// A session probes with smaller messages than this, for longer than chaseFor,
	// before it goes idle. It must leave no lost chase behind: the kernel would
	// resend that with nobody watching for a freeze.
	busyPayload, chaseFor = 192, 8 * time.Second
)

// A chaser sends small messages that mean nothing after the end of a flight,
// until that is acknowledged. TCP notices a loss when a later segment arrives,
// or else only by a timer that also shuts its window.
type chaser struct {
	timer     *time.Timer
	chases    int    // since the last real message; maxChases once they are over
	flightEnd uint64 // the count of acknowledged bytes that covers that message
	early     int    // chases within the freeze allowance
	// A client is eager unless it is lean, and a relay once its client has chased.
	eager atomic.Bool
	// busyTo is when chasing ends, by clock. The reader sets it too, without the lock.
	busyTo atomic.Int64
}

// carried notes a message that went either way.
func (c *chaser) carried(m carrier.Message, now time.Time) {
	if len(m.Payload) >= busyPayload {
		c.busyTo.Store(int64(now.Sub(origin) + chaseFor))
	}
}

// young reports that the connection may yet freeze.
func (r reading) young() bool { return r.acked+r.received < freezeAllowance }

// restLocked notes that nobody is writing, and on a lossy link plans a chase.
func (s *stream) restLocked() {
	s.writing = false
	g := &s.governor
	if !s.socket.inKernel() || !g.lossy && !g.last.young() {
		return
	}
	if !g.lossy {
		s.chases = maxChases // it is only watched, for its first loss
	}
	round := max(g.roundTrip(), g.last.rtt) // or they would feed a queue
	gap := round / chasesPerRound
	switch {
	case s.chases >= maxChases:
		gap = g.roundTrip()
	case g.fragile():
		gap = round / fragileChasesPerRound
	case s.chases == 0:
		gap *= 2 // a chase can be lost too, and a call's next packet does as well
	}
	gap = max(gap, time.Duration(chaseSize/(chaseShare*max(g.pace, minChasePace))*float64(time.Second)))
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
	if s.writing || !s.observe(clock()) {
		return
	}
	// Whatever is unacknowledged can time out, and observe must see that.
	r := s.governor.last
	if s.chaseLocked(r); !s.writing && r.outstanding > 0 && r.timeouts < promptTimeouts {
		s.restLocked()
	}
}

func (s *stream) chaseLocked(r reading) {
	if s.chases == 0 {
		s.flightEnd = r.written
	}
	young := r.young()
	if r.acked >= s.flightEnd || clock() > time.Duration(s.busyTo.Load()) || s.chases >= maxChases || young && (!s.eager.Load() || s.early >= earlyChases) {
		s.chases = maxChases
		return
	}
	if s.chases++; r.unsent > 0 {
		return // the kernel has something to chase with
	}
	size := rand.N(32)
	if young {
		s.early, size = s.early+1, size/4
	}
	s.pushLocked(carrier.Message{Type: carrier.Control, Payload: make([]byte, size)}, time.Now())
}
