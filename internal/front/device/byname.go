package device

import (
	"context"
	"errors"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
)

var errUnknownStandIn = errors.New("that stand-in address has expired; look the name up again")

// ByName returns Network for the other fronts of this machine, whose applications
// may have looked a name up through the device and been given a stand-in.
func (s *Server) ByName() front.Network { return byName{s} }

type byName struct{ server *Server }

func (n byName) translate(to dest.Addr) (dest.Addr, bool) {
	if !StandInRange.Contains(to.IP) {
		return to, true
	}
	return n.server.destination(to.AddrPort())
}

func (n byName) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	to, ok := n.translate(to)
	if !ok {
		return nil, errUnknownStandIn
	}
	return n.server.Network.Dial(ctx, to)
}

func (n byName) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	a := &namedAssociation{network: n}
	far, err := n.server.Network.Associate(ctx, func(from dest.Addr, p []byte) { receive(a.sourceOf(from), p) })
	if err != nil {
		return nil, err
	}
	a.Association = far
	return a, nil
}

type namedAssociation struct {
	front.Association
	network byName

	mu       sync.Mutex
	standIns recent.Map[string, netip.Addr] // not valid for a name that was last sent to as such
}

func (a *namedAssociation) Send(given dest.Addr, p []byte) {
	to, ok := a.network.translate(given)
	if !ok {
		return
	}
	if to.Name != "" {
		a.mu.Lock()
		a.standIns.Put(to.Name, given.IP, maxFlows)
		a.mu.Unlock()
	}
	a.Association.Send(to, p)
}

func (a *namedAssociation) sourceOf(from dest.Addr) dest.Addr {
	a.mu.Lock()
	defer a.mu.Unlock()
	if addr, _ := a.standIns.Get(from.Name); addr.IsValid() {
		return dest.Addr{IP: addr, Port: from.Port}
	}
	return from
}
