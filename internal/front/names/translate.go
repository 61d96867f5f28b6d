package names

import (
	"context"
	"errors"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
)

const (
	keptPeers = 256
	// A datagram to a port below wellKnownPorts, such as QUIC's, is for a server that does not mind which port it comes from.
	wellKnownPorts = 1024
)

var errUnknownStandIn = errors.New("that stand-in address has expired; look the name up again")

// Meaning returns what an application means by a destination: for a stand-in its name, and
// otherwise the same. It reports false for a stand-in that is unknown.
func (r *Resolver) Meaning(to dest.Addr) (dest.Addr, bool) {
	if !IsStandIn(to.IP) {
		return to, true
	}
	name, ok := r.standIns.lookUp(to.IP)
	return dest.Addr{Name: name, Port: to.Port}, ok
}

// Translating returns a network that takes stand-ins, for applications that may have been given one.
func (r *Resolver) Translating(network front.Network) front.Network { return translator{r, network} }

type translator struct {
	names *Resolver
	inner front.Network
}

type standInKey struct{}

// wasStandIn reports whether the application that dials or sends with ctx gave a stand-in for a name.
func wasStandIn(ctx context.Context, name string) bool {
	was, ok := ctx.Value(standInKey{}).(func(string) bool)
	return ok && was(name)
}

func (n translator) Dial(ctx context.Context, given dest.Addr) (front.Stream, error) {
	to, ok := n.names.Meaning(given)
	if !ok {
		return nil, errUnknownStandIn
	}
	return n.inner.Dial(context.WithValue(ctx, standInKey{}, func(string) bool { return to != given }), to)
}

func (n translator) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	a := &namedAssociation{names: n.names}
	ctx = context.WithValue(ctx, standInKey{}, a.hadStandIn)
	far, err := n.inner.Associate(ctx, func(from dest.Addr, p []byte) {
		if !IsStandIn(from.IP) { // or it is forged, to pose as a name
			receive(a.sourceOf(from), p)
		}
	})
	if err != nil {
		return nil, err
	}
	a.Association = far
	return a, nil
}

type namedAssociation struct {
	front.Association
	names *Resolver

	mu       sync.Mutex
	standIns recent.Map[string, netip.Addr] // not valid for a name that was last sent to as such
}

func (a *namedAssociation) Send(given dest.Addr, p []byte) {
	to, ok := a.names.Meaning(given)
	if !ok {
		return
	}
	if to != given {
		a.names.standIns.noteDatagram(to)
	}
	if to.Name != "" {
		a.mu.Lock()
		a.standIns.Put(to.Name, given.IP, keptPeers)
		a.mu.Unlock()
	}
	a.Association.Send(to, p)
}

func (a *namedAssociation) hadStandIn(name string) bool {
	return a.sourceOf(dest.Addr{Name: name}).Name == ""
}

func (a *namedAssociation) sourceOf(from dest.Addr) dest.Addr {
	a.mu.Lock()
	defer a.mu.Unlock()
	if addr, _ := a.standIns.Get(from.Name); addr.IsValid() {
		return dest.Addr{IP: addr, Port: from.Port}
	}
	return from
}
