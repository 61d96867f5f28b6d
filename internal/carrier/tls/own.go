package tls

import (
	"net"
	"os"

	"larchway.example/larchway/internal/carrier/tls/rawtcp"
)

// ownTCP turns on the experiment of a sender of our own: "plain", or "copies"
// to send thin flights twice.
var ownTCP = os.Getenv("LARCHWAY_OWN_TCP")

// A movable is a connection whose TCP can be replaced beneath TLS.
type movable struct{ net.Conn }

// adopt moves the stream to our own TCP, if it can.
func (s *stream) adopt(m *movable) {
	own, err := rawtcp.Adopt(m.Conn.(*net.TCPConn), ownTCP == "copies")
	if err != nil {
		return
	}
	m.Conn, s.own = own, own
	s.governor.last = ownReading(own)
	s.governor.engaged, s.governor.pace, s.governor.tooMuch = true, s.governor.startPace(), 1e12
	s.governor.dipAt, s.governor.background.Value, s.governor.background.Weight = clock()+dipEvery/2, 0.3, 10
}

func ownReading(c *rawtcp.Conn) reading {
	st := c.Stats()
	return reading{rtt: st.RTT, minRTT: st.MinRTT, segment: st.Segment, delivered: st.Delivered, lost: st.Lost}
}
