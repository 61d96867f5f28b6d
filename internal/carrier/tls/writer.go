package tls

import (
	"encoding/binary"
	"math"
	"time"

	"larchway.example/larchway/internal/sys/usertcp"
)

const (
	// recordOverhead is the most that WebSocket and TLS add to a bundle.
	recordOverhead = 8 + 22
	// Ten seconds after it starts, BBR shuts its window to measure the round trip.
	restartEvery = 8 * time.Second
	// In user space there is no congestion window. Only the pace holds, which resends may pass a little.
	unlimitedWindow, resendHeadroom = 64, 1.25
)

var origin = time.Now()

// clock is the governor's time.
func clock() time.Duration { return time.Since(origin) }

// A writer is what a stream needs to write well to a lossy link. It belongs to
// the writing goroutine while there is one, and otherwise to the stream's lock.
type writer struct {
	governor    governor
	restartedAt time.Duration
	limit       float64 // the kernel's rate, as last set
}

// write drains the queue. After a failure the reader reports the end.
func (s *stream) write() {
	for b := s.dequeue(); b != nil; b = s.dequeue() {
		s.offerUndoing(b)
		err := s.orderSegments(b)
		if err == nil && s.hasRoom(b) {
			err = s.writeBundle(b)
		}
		s.release(b)
		if err != nil {
			s.socket.Close()
			s.discard()
			return
		}
		g := &s.governor
		s.vouch(g.readAt, g.last)
		lossy := g.lossy || g.last.troubled
		if lossy && s.pools == clientPools {
			expectLossTo.Store(int64(clock() + lossyFor))
		}
		s.reviewKernel(lossy || s.socket.expectsLoss)
		s.askToSkip()
		s.tellOfBox()
		s.gather()
	}
}

// writeBundle writes b at the governor's pace, on a lossy link in small records.
// What goes stale meanwhile is dropped, so that a connection that comes back
// from a timeout does not spend its small window on it.
func (s *stream) writeBundle(b *bundle) error {
	if s.skipping().Loses() && s.socket.inKernel() {
		return s.writeUnpaced(b)
	}
	if s.socket.apart { // never behind a CDN, where other goroutines write to the socket too
		s.socket.apart = false
	}
	g, data, labels, steered := &s.governor, b.data, b.labels, s.steers(b)
	for len(data) > 0 {
		now := clock()
		if s.socket.raw != nil && g.due(now) {
			s.observe(now)
		}
		batch, wait := maxBundle, time.Duration(0)
		if !steered {
			batch, wait = g.batch(), max(g.wait(now), s.awaitHole(now))
		}
		if wait > 0 {
			if time.Since(b.started) > stalled {
				return nil
			}
			time.Sleep(wait)
			continue
		}
		// A kernel with a small window must be able to put small writes together.
		s.socket.coalesce.Store(g.lossy && (g.last.unsent > 0 || g.cautious() && !s.behindBox.Load()))
		first := wholeMessages(data, batch)
		labels = s.label(labels, data[:first])
		n, rest, err := s.writeFirst(data, first, g.record())
		if err != nil {
			return err
		}
		g.wrote(now, n)
		data = rest
	}
	return nil
}

// observe gives the governor a reading and acts on it. It reports false if the
// kernel has none, as for a closed socket.
func (s *stream) observe(now time.Duration) bool {
	g := &s.governor
	if own := s.socket.own.Load(); own != nil {
		i := own.Info()
		g.observe(now, reading{
			rtt: i.RTT, minRTT: i.MinRTT, segment: i.MSS, window: unlimitedWindow,
			outstanding: i.Segments, inFlight: i.Bytes, delivered: i.Delivered, lost: i.Lost, unsent: i.Unsent,
		})
		settings := usertcp.Settings{Rate: resendHeadroom * g.pace, OutOfOrder: s.peerOutOfOrder.Load()}
		// A peer that reads out of order gains by records that each have a segment.
		if settings.OutOfOrder || !s.socket.fill.Load() {
			settings.Segment = s.socket.safeSegment()
		}
		settings.FirstRepeats, settings.LaterRepeats = s.repeats(now)
		if settings.FirstRepeats > 0 {
			g.repeatedAt = now
		}
		own.Set(settings)
		return true
	}
	r, ok := inspect(s.socket.raw)
	if !ok {
		g.readAt, g.pace = now, 0
		return false
	}
	if s.socket.cutting() {
		r.segment = min(r.segment, s.socket.piece)
	}
	s.hastenTimeouts(r)
	patience := g.patience()
	g.observe(now, r)
	if g.patience() != patience {
		limitPatience(s.socket.raw, g.patience())
	}
	// A restart during recovery costs the window, so a calm moment is taken early.
	age := now - s.restartedAt
	overdue := age > restartEvery || age > restartEvery/2 && !r.recovering
	if g.competition.on && r.rtt > 2*r.minRTT && age > r.rtt && !r.recovering {
		// BBR would keep its window to about three of its least round trips. This has it forget that.
		undoBackoff(s.socket.raw)
		overdue = true
	}
	if !r.timedOut && restartBBR(s.socket.raw, overdue) {
		s.restartedAt = now
	}
	if limit := g.spread(); math.Abs(limit-s.limit) > s.limit/8 {
		s.limit = limit
		limitRate(s.socket.raw, limit)
	}
	return true
}

// hastenTimeouts takes a reading before the governor does.
func (s *stream) hastenTimeouts(r reading) {
	last := s.governor.last
	if 0 < r.timeouts && r.timeouts <= promptTimeouts && (r.timeouts != last.timeouts || r.acked != last.acked) {
		undoBackoff(s.socket.raw)
	}
}

// wholeMessages returns the length of the bundle's first messages: as many as
// fit in limit, and at least one. They end with the head of a split message, if there is one.
func wholeMessages(data []byte, limit int) (n int) {
	for n < len(data) {
		next := n + lengthSize + int(binary.BigEndian.Uint16(data[n:]))
		if n > 0 && next > limit {
			break
		}
		if startsWithHead(data[n:]) {
			return next
		}
		n = next
	}
	return n
}
