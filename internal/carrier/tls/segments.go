package tls

import (
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// After the handshake a connection keeps its segments small enough for a 1280-byte
// path, unless its client lets it fill them: see carrier.Siblings. Linux cannot
// shrink the segments of an open connection, so small ones are written one by one.

const (
	// What a 1280-byte packet leaves, with timestamps.
	safeSegment4, safeSegment6 = 1228, 1208
	// The kernel adds up to this many bytes of SACK to a piece, and does not shorten it.
	sackRoom = 28
)

// A cutter cuts a socket's writes into pieces. Its numbers belong to whoever is writing.
type cutter struct {
	fill, coalesce atomic.Bool
	// piece is the longest, or 0 if they are never cut. open is the length of one
	// that later writes may add to, as they do while coalesce is set.
	piece, open int
	// apart has each write leave in segments of its own, which are as long as is safe.
	apart bool
}

// safeSegment returns the most that a segment of ours can hold on a 1280-byte path.
func (s *socket) safeSegment() int {
	if addrPort(s.RemoteAddr()).Addr().Is4() {
		return safeSegment4
	}
	return safeSegment6
}

// endHandshake has later writes cut, for as long as fill is not set.
func (s *socket) endHandshake() {
	if s.raw != nil {
		s.piece = s.safeSegment() - sackRoom
	}
}

func (c *cutter) cutting() bool { return c.piece > 0 && !c.fill.Load() }

// writeApart writes a record, which fits one segment unless it is a full one on a narrow IPv6 path.
func (s *socket) writeApart(record []byte) (int, error) {
	first := len(record)
	if s.cutting() {
		first = min(first, s.safeSegment())
	}
	s.open = 0
	return writePieces(s, record, first)
}

// writeCut writes b in pieces that the kernel may not put together.
func (s *socket) writeCut(b []byte) (n int, err error) {
	first, whole := s.piece-s.open, len(b)
	s.open = (s.open + len(b)) % s.piece
	if s.coalesce.Load() {
		whole = max(len(b)-s.open, 0)
	} else {
		s.open = 0
	}
	if whole > 0 {
		n, err = writePieces(s, b[:whole], first)
	}
	if err != nil || n == len(b) {
		return n, err
	}
	rest, err := s.Conn.Write(b[n:])
	return n + rest, err
}

// A sibling is a client's carrier among the others. It is the writer's.
type sibling struct {
	siblings *carrier.Siblings // nil at a relay
	joined   bool
	ordered  bool // the relay to fill its segments
	// trustedTo is when, by clock, it stops relying on its handshake's full segments.
	trustedTo time.Duration
}

// A handshake of wideHandshake bytes each way has passed full segments. That is relied on
// for trustedFor, in which most carriers fetch their filler and join their siblings.
const wideHandshake, trustedFor = 2000, 10 * time.Second

// trustHandshake has a client's new carrier fill its segments, as any new connection does.
func (s *stream) trustHandshake() {
	if t := s.socket.meter.Traffic(); min(t.BytesSent, t.BytesReceived) > wideHandshake && !narrowPaths.suspected() {
		s.trustedTo = clock() + trustedFor
	}
}

// orderSegments tells the relay of a change, before or with the bundle next. A carrier that may yet freeze
// cannot stand in for the others, and does not join them; nor does any on a narrow path.
func (s *stream) orderSegments(next *bundle) error {
	if s.siblings == nil {
		return nil
	}
	if t := s.socket.meter.Traffic(); !s.joined && t.BytesSent+t.BytesReceived > freezeAllowance && !narrowPaths.suspected() {
		s.joined = true
		s.socket.whileOpen(func() { s.siblings.Join(&s.socket.fill) })
	}
	if !s.joined {
		s.socket.fill.Store(clock() < s.trustedTo)
	}
	if s.socket.fill.Load() == s.ordered {
		return nil
	}
	s.ordered = !s.ordered
	if !s.ordered {
		return s.tell(orderSmall)
	}
	if s.joined || len(next.data) > maxBundle-lengthSize-carrier.MaxMessage {
		return s.tell(orderFull)
	}
	// A tiny first record would mark every new carrier. Should the bundle go stale, the relay's segments merely stay small.
	next.data = appendMessage(next.data, carrier.Message{Type: carrier.Control, Exit: orderFull}, 0)
	return nil
}
