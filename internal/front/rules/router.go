package rules

import (
	"context"
	"errors"
	"sync"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// Router is a front.Network that chooses between two others by rule.
type Router struct {
	Rules  *Set
	Tunnel front.Network
	Direct front.Network
}

// Dial implements front.Network.
func (r *Router) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	switch r.Rules.Match(to) {
	case Block:
		return nil, front.ErrBlocked
	case Direct:
		return r.Direct.Dial(ctx, to)
	}
	return r.Tunnel.Dial(ctx, to)
}

// Associate implements front.Network. Each datagram is routed by itself.
func (r *Router) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	tunnel, err := r.Tunnel.Associate(ctx, receive)
	if err != nil {
		return nil, err
	}
	return &association{
		rules:      r.Rules,
		tunnel:     tunnel,
		openDirect: func() (front.Association, error) { return r.Direct.Associate(ctx, receive) },
	}, nil
}

type association struct {
	rules      *Set
	tunnel     front.Association
	openDirect func() (front.Association, error)

	once   sync.Once
	direct front.Association // nil until a datagram needs it, and if it could not be opened
}

func (a *association) Send(to dest.Addr, p []byte) {
	switch a.rules.Match(to) {
	case Tunnel:
		a.tunnel.Send(to, p)
	case Direct:
		a.once.Do(func() { a.direct, _ = a.openDirect() })
		if a.direct != nil {
			a.direct.Send(to, p)
		}
	}
}

func (a *association) Close() error {
	a.once.Do(func() {}) // so that a late Send opens nothing
	if a.direct == nil {
		return a.tunnel.Close()
	}
	return errors.Join(a.tunnel.Close(), a.direct.Close())
}
