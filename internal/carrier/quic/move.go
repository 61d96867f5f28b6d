package quic

import (
	"crypto/rand"
	"crypto/subtle"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A packet from a new address is authentic, but its source may be forged, to aim
// a download at somebody else. So, as in RFC 9000, section 8.2, the relay sends a
// token there, and little else until the token comes back. That also tells the
// client at once that a censor has just seen a new flow.

const (
	// ration is how many packets an unproven address gets between sweeps, tokens
	// apart. It lets a quiet carrier work though its tokens are lost.
	ration = 16
	// A carrier is ended once it has outrun its ration in this many sweeps.
	hungrySweeps = 5
)

// A move is a change of address that the client has yet to confirm.
type move struct {
	token  [8]byte
	hungry int // sweeps
}

// follow takes the newest packet so far, and returns any message that it calls for.
// It needs p.inMu.
func (p *peer) follow(from netip.AddrPort, m carrier.Message) (notice carrier.Message, ok bool) {
	mv := p.move.Load()
	if *p.addr.Load() != from {
		mv = &move{}
		rand.Read(mv.token[:])
		p.move.Store(mv)
		p.addr.Store(new(from))
	}
	switch {
	case mv == nil:
	case m.Type == carrier.Moved && subtle.ConstantTimeCompare(m.Payload, mv.token[:]) == 1:
		p.move.Store(nil)
	case time.Since(p.told) >= carrier.MovedGap:
		p.told = time.Now()
		return carrier.Message{Type: carrier.Moved, Payload: carrier.AppendPong(nil, mv.token[:], from)}, true
	}
	return notice, false
}

// mayHave reports whether m can go to the peer's present address.
func (p *peer) mayHave(m carrier.Message) bool {
	return p.move.Load() == nil || m.Type == carrier.Moved || p.rationed.Add(1) <= ration
}

// renewRation is for the sweep, and reports whether the carrier is to go on.
func (p *peer) renewRation() bool {
	outran, mv := p.rationed.Swap(0) > ration, p.move.Load()
	if mv != nil && outran {
		mv.hungry++
	}
	return mv == nil || mv.hungry < hungrySweeps
}
