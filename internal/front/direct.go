package front

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/sys/tcpsock"
)

const (
	directTimeout   = 15 * time.Second
	directKeepAlive = 15 * time.Second
)

// Direct is the Network outside the tunnel. The zero value works.
type Direct struct {
	// Control, if set, is called on each socket before it is used.
	Control func(network, address string, c syscall.RawConn) error
	// Resolver's own dials can tell by LookedUp which name they are for.
	Resolver *net.Resolver
	// Permit, if set, may refuse the address to which a destination leads, or return
	// a Detour. Its context has the values of that of Dial or Associate.
	Permit func(ctx context.Context, to dest.Addr, addr netip.Addr) error
}

// A Detour is the error by which Direct.Permit hands a destination to another network.
type Detour struct{ Network }

func (Detour) Error() string { return "not to be reached directly" }

func (d Direct) permit(ctx context.Context, to dest.Addr, addr netip.Addr) error {
	if d.Permit == nil {
		return nil
	}
	return d.Permit(ctx, to, addr.Unmap())
}

// Dial implements Network.
func (d Direct) Dial(ctx context.Context, to dest.Addr) (Stream, error) {
	var detour atomic.Pointer[Detour]
	dialling, cancel := context.WithCancel(lookingUp(ctx, to.Name))
	defer cancel()
	dialer := net.Dialer{Timeout: directTimeout, KeepAlive: directKeepAlive, Resolver: d.Resolver, ControlContext: func(_ context.Context, network, address string, c syscall.RawConn) error {
		addr, _ := netip.ParseAddrPort(address)
		err := d.permit(ctx, to, addr.Addr())
		if other, ok := errors.AsType[Detour](err); ok {
			detour.Store(&other)
			cancel() // or its other addresses would be tried
		}
		if err != nil || d.Control == nil {
			return err
		}
		return d.Control(network, address, c)
	}}
	conn, err := dialer.DialContext(dialling, "tcp", to.String())
	if other := detour.Load(); err != nil && other != nil {
		return other.Dial(ctx, to)
	}
	if err != nil {
		return nil, err
	}
	stream, err := tcpsock.Wrap(conn.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	keepAliveUntilEnded(conn.(*net.TCPConn), stream)
	return stream, nil
}

// keepAliveUntilEnded stops the keep-alives before one can follow the server's FIN.
// Its kernel forgets a closed connection, and would then reset a whole download.
// The FIN may wait unread behind bytes that the application is not taking.
func keepAliveUntilEnded(tcp *net.TCPConn, stream *tcpsock.Conn) {
	time.AfterFunc(directKeepAlive/3, func() {
		if stream.PeerEnded() {
			_ = tcp.SetKeepAlive(false) // it fails only once closed
		} else if _, err := stream.Progress(); err == nil && tcpsock.Exact {
			keepAliveUntilEnded(tcp, stream)
		}
	})
}
