package sim

import (
	"net/netip"

	"larchway.example/larchway/internal/lab/middlebox"
)

// A simulated quic handshake succeeds with one packet each way. A real one repeats all that
// was lost, in copies, and so spends more of a freeze allowance on a lossy link and not less.
// Those bytes are charged with the carrier's first message.

// repeats counts what became of a quic handshake's packets.
type repeats struct {
	passed, lost, size int
	whole              int // the bytes of a real one that loses nothing
	charged            bool
}

// missing returns how many packets a real handshake would have had to ask for again.
func (r *repeats) missing() int {
	if r.lost == 0 {
		return 0
	}
	return max(2*handshakePackets-r.passed, 0)
}

// shake is try, for a packet of the handshake.
func (c *wire) shake(p middlebox.Packet, arrive func(netip.Addr)) {
	c.size = p.Payload
	if c.try(p, arrive) {
		c.passed++
	} else {
		c.lost++
	}
}

// tryAfterRepeats is try, for a message. The charge is fitted to real handshakes at 30% loss,
// which pass 8.2 KB at the median and 13.6 KB at p90, and half as much if lean.
func (c *wire) tryAfterRepeats(p middlebox.Packet, arrive func(netip.Addr)) {
	if n := c.missing(); n > 0 && !c.charged {
		p.Payload += max(c.whole+c.whole*n*n/15-c.passed*c.size, 0)
	}
	c.charged = c.try(p, arrive) || c.charged
}
