package egress

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// A lookUp is a stream by which a client asks about a name. It counts as one of the session's dials.
type lookUp struct {
	cancel  context.CancelFunc
	outcome atomic.Pointer[lookUpOutcome] // nil until the resolver has answered
	sent    bool
}

type lookUpOutcome struct {
	found dest.Found
	err   error
}

func (e *Egress) startLookUp(name string, tunnel Tunnel) *lookUp {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	l := &lookUp{cancel: cancel}
	go func() {
		defer cancel()
		found, err := e.find(ctx, name, tunnel.Dials(), tunnel.UserNumber())
		l.outcome.Store(&lookUpOutcome{found, err})
		if !errors.Is(ctx.Err(), context.Canceled) {
			tunnel.Wake()
		}
	}()
	return l
}

// find gives out only addresses that clients may reach, so that they learn none of the exit's own network.
func (e *Egress) find(ctx context.Context, name string, dials *Dials, user share.User) (found dest.Found, err error) {
	if err := dials.await(ctx, user, e.dials); err != nil {
		return found, err
	}
	addrs, err := e.names.LookUp(ctx, accountLookups{e.lookups, member{Holder: dials.Account, User: user}}, name)
	if errors.Is(err, dnsstub.ErrNoAddress) {
		return dest.Found{Bare: true}, nil
	}
	for _, addr := range addrs {
		found.Exists = true
		if addr.Is4() && e.permitsHost(addr) && !e.denies(dest.Addr{Name: name}) {
			found.IPv4 = append(found.IPv4, addr)
		}
	}
	return found, err
}

func (l *lookUp) serve(tunnel Tunnel) {
	outcome := l.outcome.Load()
	if outcome == nil {
		return
	}
	if !l.sent {
		l.sent = true
		if outcome.err != nil || tunnel.WriteLast(outcome.found.Append(nil)) != nil {
			tunnel.Reset(session.ReasonTimeout, Delivery{Exact: true})
			return
		}
		tunnel.CloseWrite()
	}
	awaitEnd(tunnel)
}

// awaitEnd finishes a stream on which the client may send nothing but its end.
func awaitEnd(tunnel Tunnel) {
	switch n, err := tunnel.Read(make([]byte, 1)); {
	case n > 0:
		tunnel.Reset(session.ReasonForbidden, Delivery{Exact: true})
	case errors.Is(err, io.EOF):
		tunnel.Finished(Delivery{Exact: true, End: true})
	}
}
