package device

import (
	"encoding/binary"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
)

// An application's TCP ends here, but its QUIC runs from end to end, and takes each
// datagram that the tunnel repairs for a sign of congestion. So a new connection to
// a web server is told that the port is closed, and a browser uses TCP at once. A
// program that sends its hello again has nothing else, and is let through.
// See journal/http3-in-the-tunnel.md.
const (
	httpsPort = 443
	// firstFlight is longer than a hello takes to send, and shorter than any wait to resend it.
	firstFlight = 50 * time.Millisecond
	// After handshakeLimit, a long header between the same ports is a new connection's.
	handshakeLimit = 30 * time.Second
	keptRefusals   = 1024
)

// refusesQUIC reports whether a datagram is in the first flight of a connection that would be tunnelled.
func (s *Server) refusesQUIC(pair socketPair, to dest.Addr, payload []byte) bool {
	if s.HTTP3 || to.Port != httpsPort || !isQUICHandshake(payload) || s.Rules != nil && s.Rules.Match(to) != rules.Tunnel {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, ok := s.refused.Get(pair); ok && time.Since(at) < handshakeLimit {
		return time.Since(at) < firstFlight
	}
	s.refused.Put(pair, time.Now(), keptRefusals)
	return true
}

// isQUICHandshake looks for the long header of RFC 9000 or RFC 9369.
func isQUICHandshake(p []byte) bool {
	const longHeader, version1, version2 = 0x80, 1, 0x6b3343cf
	if len(p) < 5 || p[0]&longHeader == 0 {
		return false
	}
	version := binary.BigEndian.Uint32(p[1:])
	return version == version1 || version == version2
}
