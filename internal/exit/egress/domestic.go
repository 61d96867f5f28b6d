package egress

import (
	"larchway.example/larchway/internal/session"
)

// A domesticList is the operator's signed list of domestic sites. All streams that send it share its bytes.
type domesticList struct {
	serial uint64
	signed []byte
}

// SetDomestic gives the list that clients may ask for. It keeps signed.
func (e *Egress) SetDomestic(serial uint64, signed []byte) {
	e.domestic.Store(&domesticList{serial, signed})
}

// A listing is a stream by which a client asks for that list.
type listing struct {
	rest []byte // what is yet to be written
	sent bool
}

func (e *Egress) startListing(after uint64, tunnel Tunnel) *listing {
	l := new(listing)
	if list := e.domestic.Load(); list != nil && list.serial > after {
		l.rest = list.signed
	}
	tunnel.Wake()
	return l
}

func (l *listing) serve(tunnel Tunnel) {
	for len(l.rest) > 0 {
		n := min(tunnel.Room(), len(l.rest))
		if n == 0 {
			return
		}
		if tunnel.Write(l.rest[:n]) != nil {
			tunnel.Reset(session.ReasonTimeout, Delivery{Exact: true})
			return
		}
		l.rest = l.rest[n:]
	}
	if !l.sent {
		l.sent = true
		tunnel.CloseWrite()
	}
	awaitEnd(tunnel)
}
