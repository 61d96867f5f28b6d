package rules

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// Router is a front.Network that chooses between two others by rule.
type Router struct {
	Rules  *Set
	Tunnel front.Network
	Direct front.Network
	// Searched says that a name may come from a resolver, which may have put a search domain after it.
	Searched bool

	once      sync.Once
	anyDirect bool
}

// Permit is for front.Direct. A name that is direct only for want of a rule, or by the domestic
// list, has by then been looked up, so the rule for its address can be obeyed at no cost.
func (r *Router) Permit(ctx context.Context, to dest.Addr, addr netip.Addr) error {
	judge := r.Rules.ForAddressesOf(to)
	if judge == nil {
		return nil
	}
	addr = addr.WithZone("")
	action := judge.Match(dest.Addr{IP: addr})
	if action == Direct && r.Rules.ListedNameStrays(to.Name, addr) {
		action = Tunnel
	}
	switch action {
	case Block:
		return front.ErrBlocked
	case Tunnel:
		return r.Detour(ctx)
	}
	return nil
}

// Detour returns the error that hands the direct connection or datagram with this context to the tunnel.
func (r *Router) Detour(ctx context.Context) error {
	if a, ok := ctx.Value(associationKey{}).(*association); ok {
		return front.Detour{Network: &a.tunnel}
	}
	return front.Detour{Network: r.Tunnel}
}

func (r *Router) match(to dest.Addr) Action {
	if r.Searched {
		return r.Rules.MatchSearched(to)
	}
	return r.Rules.Match(to)
}

// MatchSearched is Match, but lets no search domain take a name from its tunnel rule to the default.
// A real name can have that form too, and is reached as well through the tunnel.
func (s *Set) MatchSearched(to dest.Addr) Action {
	action, found := s.Find(to)
	if !found && action == Direct && s.beginsTunnelled(to.Name) {
		return Tunnel
	}
	return action
}

// beginsTunnelled reports whether a name reads as a domain after one that a rule tunnels.
// Both that domain and the rule's have two labels or more, unlike in example.com.au and cdn.hk.shop.net.
func (s *Set) beginsTunnelled(name string) bool {
	name = canonical(name)
	for i, c := range name {
		if c == '.' && strings.Contains(name[i+1:], ".") {
			if head := name[:i]; s.Match(dest.Addr{Name: head}) == Tunnel && s.NamesSite(head) {
				return true
			}
		}
	}
	return false
}

// Dial implements front.Network.
func (r *Router) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	switch r.match(to) {
	case Block:
		return nil, front.ErrBlocked
	case Direct:
		return r.Direct.Dial(ctx, to)
	}
	return r.Tunnel.Dial(ctx, to)
}

// Associate implements front.Network. Each peer is routed by itself, so a datagram that
// goes direct does not depend on the tunnel.
func (r *Router) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	a := &association{router: r, tunnel: tunnelPeers{Network: r.Tunnel, rules: r.Rules}}
	a.tunnel.began = &a.began
	ctx = context.WithValue(ctx, associationKey{}, a)
	a.open[Tunnel] = func() (front.Association, error) { return a.tunnel.Associate(ctx, receive) }
	a.open[Direct] = func() (front.Association, error) { return r.Direct.Associate(ctx, receive) }
	if _, err := a.way(Tunnel); err != nil {
		r.once.Do(func() { r.anyDirect = r.Rules.Default == Direct || r.Rules.Has(Direct) })
		if !r.anyDirect && r.Rules.fallback() == nil {
			return nil, err
		}
	}
	return a, nil
}

type associationKey struct{}

type association struct {
	router *Router
	tunnel tunnelPeers
	began  firstWays
	open   [2]func() (front.Association, error) // by Action

	mu     sync.Mutex
	ways   [2]front.Association // nil until one has been opened
	closed bool
}

func (a *association) way(action Action) (front.Association, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return nil, net.ErrClosed
	}
	if a.ways[action] == nil {
		way, err := a.open[action]()
		if err != nil {
			return nil, err
		}
		a.ways[action] = way
	}
	return a.ways[action], nil
}

func (a *association) Send(to dest.Addr, p []byte) {
	if way := a.tunnel.wayBackTo(to.IP); way != nil {
		way.Send(to, p)
	} else if action := a.began.actionFor(to, a.router.match); action != Block {
		if way, err := a.way(action); err == nil {
			way.Send(to, p)
		}
	}
}

func (a *association) Close() (err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	for _, way := range a.ways {
		if way != nil {
			err = errors.Join(err, way.Close())
		}
	}
	return err
}
