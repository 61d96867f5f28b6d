package device

import (
	"context"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// Only a keep-alive shows that an application's kernel has forgotten a closed
// socket. Silence is borne for long, since a virtual machine may be paused.
const keepAliveEvery, keepAliveProbes = 15 * time.Second, 240

// serveTCP answers a SYN. It dials first, so that a blocked destination is
// refused and not accepted and then reset.
func (s *Server) serveTCP(ctx context.Context, r *tcp.ForwarderRequest) {
	if !s.enter(&s.handlers) {
		r.Complete(true)
		return
	}
	defer s.handlers.Done()
	defer s.conns.Add(-1)
	if s.conns.Add(1) > int64(s.MaxConns()) {
		r.Complete(false) // like a full backlog: the application sends its SYN again
		return
	}

	src, dst := endpoints(r.ID())
	ctx = client.WithSource(ctx, src.String())
	to, ok := s.destination(ctx, "tcp", src, dst)
	byAddress := to.IP.IsValid() && s.tunnels(to)
	switch {
	case s.Names.TakesLookUps(dst):
		s.accept(r, func(app *conn) { s.serveResolverPort(ctx, app, src, dst) })
	case !ok:
		r.Complete(true)
	case s.tunnels(to) && s.exitMayLack(to):
		r.Complete(false) // an application falls back to IPv4 only if this does not open
	case byAddress && s.needsTrial(dst) && s.failsTrial(ctx, dst):
		r.Complete(true)
	default:
		far, err := s.dial(ctx, dst)
		if err != nil {
			r.Complete(true)
			return
		}
		splice := func(app *conn) { front.Splice(ctx, app, far) }
		if byAddress {
			splice = func(app *conn) { s.verdicts.splice(ctx, app, far, dst) }
		}
		if !s.accept(r, splice) {
			_ = far.Abort()
		}
	}
}

func (s *Server) dial(ctx context.Context, dst netip.AddrPort) (front.Stream, error) {
	return s.Names.Translating(s.Network).Dial(ctx, dest.FromAddrPort(dst))
}

// serveResolverPort serves look-ups, and carries anything else as at any other port.
func (s *Server) serveResolverPort(ctx context.Context, app *conn, src, dst netip.AddrPort) {
	keep := context.AfterFunc(ctx, func() { _ = app.Abort() })
	defer keep()
	if beginsWithDNS(app) {
		s.serveDNS(ctx, app, dst)
		return
	}
	if _, ok := s.destination(ctx, "tcp", src, dst); ok && keep() {
		if far, err := s.dial(ctx, dst); err == nil {
			front.Splice(ctx, app, far)
			return
		}
	}
	_ = app.Abort()
}

// accept completes the handshake and, if it can, calls serve, which must close the connection.
func (s *Server) accept(r *tcp.ForwarderRequest, serve func(*conn)) bool {
	src, dst := endpoints(r.ID())
	queue, meter := new(waiter.Queue), s.link.follow(socketPair{src, dst})
	defer s.link.enqueue(outgoing{retire: meter})
	erase := s.roll.enter(meter.pair)
	ep, err := r.CreateEndpoint(queue)
	r.Complete(err != nil)
	if err != nil {
		erase()
		return false
	}
	defer s.leave(ep, meter, erase)
	if !s.enter(&s.accepted) {
		ep.Abort()
		return false
	}
	defer s.accepted.Done()
	_ = ep.SetSockOpt(new(tcpip.KeepaliveIdleOption(keepAliveEvery)))
	_ = ep.SetSockOpt(new(tcpip.KeepaliveIntervalOption(keepAliveEvery)))
	_ = ep.SetSockOptInt(tcpip.KeepaliveCountOption, keepAliveProbes)
	ep.SocketOptions().SetKeepAlive(true)

	c := newConn(ep, queue, meter, s.large)
	defer c.repay()
	serve(c)
	return true
}

// leave takes a connection off the roll, unless it was broken off across a network that may have lost the reset.
func (s *Server) leave(ep tcpip.Endpoint, m *meter, erase func()) {
	sequences, waits := m.mayWait()
	if s.Remote && waits && tcp.EndpointState(ep.State()) == tcp.StateError {
		s.link.stranded.add(m.pair, erase, s.MaxConns(), sequences...)
	} else {
		erase()
	}
}
