package tls

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
)

const (
	probesPerRound, timedOutProbesPerRound = 6, 10
	maxProbes                              = 60
	// With headers a tail loss probe is about so many bytes, and they take at most this share of the pace.
	probeSize, probeShare = 100, 0.05
	slowQueue             = 100 * time.Millisecond
	minProbePace          = 4e3
	// A censor may freeze a connection after about this many bytes, both ways
	// together. But a new connection also has the smallest window, and may be the
	// only one. So until then it spends only a few short ones, and fewer if it is lean.
	freezeAllowance, earlyProbes, leanProbes = 24 << 10, 80, 20
	// A session probes with smaller messages than this, for longer than probeFor,
	// before it goes idle. It must leave no lost one behind: the kernel would
	// resend that with nobody watching for a freeze.
	busyPayload, probeFor = 192, 8 * time.Second
)

// A tailProber sends small messages that mean nothing after the end of a flight,
// until that is acknowledged. TCP notices a loss when a later segment arrives,
// or else only by a timer that also shuts its window. The kernel sends no such
// probes itself while it is recovering, which on a lossy link is always. A
// connection in user space needs none.
type tailProber struct {
	timer     *time.Timer
	probes    int    // since the last real message; maxProbes once they are over
	flightEnd uint64 // the count of acknowledged bytes that covers that message
	early     int    // tail loss probes within the freeze allowance
	// mostEarly bounds them. A relay's is zero until its client's probes tell it.
	mostEarly atomic.Int32
	// busyTo is when probing ends, by clock. The reader sets it too, without the lock.
	busyTo atomic.Int64
}

// carried notes a message that went either way.
func (c *tailProber) carried(m carrier.Message, now time.Time) {
	if len(m.Payload) >= busyPayload {
		c.busyTo.Store(int64(now.Sub(origin) + probeFor))
	}
}

// young reports that the connection may yet freeze.
func (r reading) young() bool { return r.acked+r.received < freezeAllowance }

// idleLocked notes that nobody is writing, and on a lossy link plans a tail loss probe.
func (s *stream) idleLocked() {
	s.writing = false
	g := &s.governor
	if !s.socket.inKernel() || !g.lossy && !g.last.young() {
		return
	}
	if !g.lossy || s.behindBox.Load() {
		s.probes = maxProbes // it is only watched: for its first loss, or since no probe would pass a hole
	}
	round := max(g.roundTrip(), g.last.rtt)
	gap := round / probesPerRound
	switch {
	case s.probes >= maxProbes:
		gap = g.roundTrip()
	case g.last.rtt > g.last.minRTT+max(g.last.minRTT, slowQueue):
		gap = round // or they would feed it
	case g.cautious():
		gap = round / timedOutProbesPerRound
	case s.probes == 0:
		gap *= 2 // a tail loss probe can be lost too, and a call's next packet does as well
	}
	gap = max(gap, time.Duration(probeSize/(probeShare*max(g.pace, minProbePace))*float64(time.Second)))
	gap += rand.N(gap/2) - gap/4
	if s.timer == nil {
		s.timer = time.AfterFunc(gap, s.probeTail)
	} else {
		s.timer.Reset(gap)
	}
}

func (s *stream) probeTail() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing || !s.observe(clock()) {
		return
	}
	// Whatever is unacknowledged can time out, and observe must see that.
	r := s.governor.last
	s.probeTailLocked(r)
	if !s.writing && r.outstanding > 0 && r.timeouts < promptTimeouts {
		s.idleLocked()
	}
}

func (s *stream) probeTailLocked(r reading) {
	if s.probes == 0 {
		s.flightEnd = r.written
	}
	young := r.young()
	if r.acked >= s.flightEnd || clock() > time.Duration(s.busyTo.Load()) || s.probes >= maxProbes || young && s.early >= int(s.mostEarly.Load()) {
		s.probes = maxProbes
		return
	}
	s.probes++
	if r.unsent > 0 {
		return // the kernel has something to probe with
	}
	size := rand.N(32)
	if young {
		s.early, size = s.early+1, size/4
	}
	probe := carrier.Message{Type: carrier.Control, Exit: usualProbe, Payload: make([]byte, size)}
	if s.mostEarly.Load() == leanProbes {
		probe.Exit = leanProbe
	}
	s.pushLocked(probe, time.Now())
}
