package exit

import (
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
)

// A hop can be seized, and any site would tell it this exit's address. So its account reaches only
// its inner relays, by a name that stands for their addresses, and hears from nobody else.

// resolveForHop returns where a destination of the session's leads, and whether the account may go there.
// For any account but a hop's, that is the destination itself.
func (s *live) resolveForHop(to dest.Addr) (_ dest.Addr, permitted bool) {
	if !s.account.IsHop() {
		return to, true
	}
	if to.Name != fleet.InnerHost {
		return dest.Addr{}, false
	}
	relay, found := s.exit.env.Fleet.Relays(s.account).Inner[to.Port]
	return dest.FromAddrPort(relay), found
}

// An innerRoute is the one relay with which a hop's flow exchanges datagrams.
type innerRoute struct {
	called dest.Addr // by the hop
	at     dest.Addr
}

// routeForHop is resolveForHop for a datagram. A hop's flow keeps to the first relay that it names.
func (f *flow) routeForHop(to dest.Addr) (_ dest.Addr, permitted bool) {
	if f.inner != nil {
		return f.inner.at, to == f.inner.called
	}
	at, permitted := f.session.resolveForHop(to)
	if permitted && f.session.account.IsHop() {
		f.inner = &innerRoute{called: to, at: at}
	}
	return at, permitted
}

// disguise returns a reply with the relay's name in place of its address, or nil if it is somebody else's.
func (r *innerRoute) disguise(from dest.Addr, payload []byte) []byte {
	if from != r.at {
		return nil
	}
	reply := make([]byte, 0, len(r.called.Name)+4+len(payload))
	return append(r.called.Append(reply), payload...)
}
