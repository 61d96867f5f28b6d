package tls

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/usertcp"
)

// A relay that runs TCP itself can skip the holes in what a client sends, if the client asks.
// It tells the client whenever that begins or ends, and which bytes it has skipped. See journal/skipping-holes.md.

const (
	// News of holes rides with the next short message, or after holeNewsWait with any.
	holeNewsWait = 100 * time.Millisecond
	// With more holes waiting, the last grows to cover the new ones.
	maxHoleNews = 48
)

// A holeSkipper is the relay's end.
type holeSkipper struct {
	maySkip bool
	// asked is the client's latest request to skip, until it has been answered. That waits for the link to be lossy.
	// Everything here is the reader's, but for the news, which the stream's lock guards.
	asked    uint16
	stopped  bool        // the client has taken its request back
	believed bool        // the client has been believed once that its other carriers lose much
	skips    atomic.Bool // it has been asked at some time
	told     usertcp.Skipping
	news     []usertcp.Hole
	newsFrom time.Time
}

// askedToSkip takes a client's request.
func (s *stream) askedToSkip(request uint16) {
	if !s.maySkip {
		return
	}
	s.skips.Store(true)
	switch request {
	case stopSkipping:
		s.stopped = true
	case skipAfterTest, skipAtOnce:
		s.asked = request
	}
}

// steerSkipping has own skip only while its client wants that and gains by it. It reports whether a request is to be answered.
func (s *stream) steerSkipping(own *usertcp.Conn) bool {
	own.UndoCuts()
	if s.asked == skipAtOnce && !s.believed {
		s.believed = true
		own.AssumeLossy()
	}
	// A client that has left its kernel slows down for no loss.
	if s.stopped || s.peerOutOfOrder.Load() || !own.Lossy() {
		own.StopSkipping()
		return false
	}
	if s.asked != 0 {
		own.Skip(s.asked == skipAtOnce)
	}
	return s.asked != 0
}

// watchSkips follows each arrival of bytes. It reports whether holes may stay open for good.
func (s *stream) watchSkips() bool {
	own := s.socket.own.Load()
	if own == nil || !s.skips.Load() {
		return false
	}
	answer := s.steerSkipping(own)
	state, holes := own.Skipped()
	if state == s.told && len(holes) == 0 && !answer {
		return true
	}
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.news) == 0 {
		s.newsFrom = now
	}
	for _, hole := range holes {
		if len(s.news) < maxHoleNews {
			s.news = append(s.news, hole)
		}
		s.news[len(s.news)-1].End = max(s.news[len(s.news)-1].End, hole.End)
	}
	if state == s.told && !answer || s.pushLocked(carrier.Message{Type: carrier.Control, Exit: skipState, Payload: []byte{byte(state)}}, now) {
		s.told, s.asked = state, 0
	}
	return true
}

// addHoleNewsLocked follows the queueing of m.
func (s *stream) addHoleNewsLocked(m carrier.Message, now time.Time) {
	if len(s.news) == 0 || len(m.Payload) >= longMessage && now.Sub(s.newsFrom) < holeNewsWait {
		return
	}
	if s.pushLocked(carrier.Message{Type: carrier.Control, Exit: skippedHoles, Payload: appendHoles(nil, s.news)}, now) {
		s.news = nil
	}
}

// appendHoles writes each hole's distance from the end of the last, and its length.
func appendHoles(dst []byte, holes []usertcp.Hole) []byte {
	var end int64
	for _, hole := range holes {
		dst = binary.AppendVarint(binary.AppendVarint(dst, hole.Start-end), hole.End-hole.Start)
		end = hole.End
	}
	return dst
}

// parseHoles undoes appendHoles, as far as b makes sense.
func parseHoles(b []byte) (holes []usertcp.Hole) {
	var end int64
	for {
		distance, n := binary.Varint(b)
		if n <= 0 {
			return holes
		}
		length, m := binary.Varint(b[n:])
		if m <= 0 {
			return holes
		}
		start := end + distance
		end, b = start+length, b[n+m:]
		holes = append(holes, usertcp.Hole{Start: start, End: end})
	}
}
