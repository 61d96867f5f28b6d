package front

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/sys/tcpsock"
)

const (
	directTimeout = 15 * time.Second
	// attemptDelay is how long one address is tried before the next is too (RFC 8305).
	attemptDelay = 300 * time.Millisecond
)

// keepAlive finds a server or an application that has vanished. As at an exit, its probes
// outlast any outage that a session survives.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 15 * time.Second, Count: 29}

// Direct is the Network outside the tunnel. The zero value works.
type Direct struct {
	// Control, if set, is called on each socket before it is used.
	Control func(network, address string, c syscall.RawConn) error
	// LookUp, if set, takes the place of the system's resolver.
	LookUp func(ctx context.Context, name string) ([]netip.Addr, error)
	// Permit, if set, may refuse the address to which a destination leads, or return
	// a Detour. Its context has the values of that of Dial or Associate.
	Permit func(ctx context.Context, to dest.Addr, addr netip.Addr) error
	// Clear, if set, is asked next, and answers likewise. It may wait for the network, so a
	// name's addresses are cleared only as they are tried, and a Detour is the last resort.
	Clear func(ctx context.Context, to netip.AddrPort) error
}

// A Detour is the error by which Direct.Permit or Direct.Clear hands a destination to another network.
type Detour struct{ Network }

func (Detour) Error() string { return "not to be reached directly" }

func (d Direct) permit(ctx context.Context, to dest.Addr, addr netip.Addr) error {
	if d.Permit == nil {
		return nil
	}
	return d.Permit(ctx, to, addr.Unmap())
}

// addressesOf returns one address at least, or an error.
func (d Direct) addressesOf(ctx context.Context, to dest.Addr) ([]netip.Addr, error) {
	switch {
	case to.IP.IsValid():
		return []netip.Addr{to.IP}, nil
	case d.LookUp != nil:
		return d.LookUp(ctx, to.Name)
	}
	return net.DefaultResolver.LookupNetIP(ctx, "ip", to.Name)
}

// Dial implements Network.
func (d Direct) Dial(ctx context.Context, to dest.Addr) (Stream, error) {
	dialling, cancel := context.WithTimeout(ctx, directTimeout)
	defer cancel()
	found, err := d.addressesOf(dialling, to)
	var permitted []netip.Addr
	for _, addr := range found {
		refusal := d.permit(ctx, to, addr)
		if other, ok := errors.AsType[Detour](refusal); ok {
			return other.Dial(ctx, to)
		} else if err = cmp.Or(err, refusal); refusal == nil {
			permitted = append(permitted, addr.Unmap())
		}
	}
	if permitted == nil {
		return nil, err
	}
	conn, err := d.race(dialling, permitted, to.Port)
	if other, ok := errors.AsType[Detour](err); ok {
		return other.Dial(ctx, to)
	} else if err != nil {
		return nil, err
	}
	stream, err := tcpsock.Wrap(conn.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	keepAliveUntilEnded(conn.(*net.TCPConn), stream)
	return stream, nil
}

// race returns the first connection that opens, or else a Detour or the first error. The second address that it
// tries is of the other family, if there is one. The caller must end ctx, to stop the other attempts.
func (d Direct) race(ctx context.Context, addrs []netip.Addr, port uint16) (_ net.Conn, failure error) {
	if i := slices.IndexFunc(addrs, func(addr netip.Addr) bool { return addr.Is4() != addrs[0].Is4() }); i > 1 {
		addrs[1], addrs[i] = addrs[i], addrs[1]
	}
	type attempt struct {
		conn net.Conn
		err  error
	}
	ended, over := make(chan attempt), make(chan struct{})
	defer close(over)
	for started, failed := 0, 0; failed < len(addrs); {
		var next <-chan time.Time
		if started < len(addrs) {
			go func(to netip.AddrPort) {
				conn, err := d.connect(ctx, to)
				select {
				case ended <- attempt{conn, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}(netip.AddrPortFrom(addrs[started], port))
			started, next = started+1, time.After(attemptDelay)
		}
		select {
		case <-next:
		case a := <-ended:
			if a.err == nil {
				return a.conn, nil
			}
			failed++
			if _, isDetour := errors.AsType[Detour](a.err); isDetour || failure == nil {
				failure = a.err
			}
		}
	}
	return nil, failure
}

func (d Direct) connect(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	if d.Clear != nil {
		if err := d.Clear(ctx, to); err != nil {
			return nil, err
		}
	}
	dialer := net.Dialer{KeepAliveConfig: keepAlive, Control: d.Control}
	return dialer.DialContext(ctx, "tcp", to.String())
}

// keepAliveUntilEnded stops the keep-alives before one can follow the server's FIN.
// Its kernel forgets a closed connection, and would then reset a whole download.
// The FIN may wait unread behind bytes that the application is not taking.
func keepAliveUntilEnded(tcp *net.TCPConn, stream *tcpsock.Conn) {
	time.AfterFunc(keepAlive.Idle/3, func() {
		if stream.PeerEnded() {
			_ = tcp.SetKeepAlive(false) // it fails only once closed
		} else if _, err := stream.Progress(); err == nil && tcpsock.Exact() {
			keepAliveUntilEnded(tcp, stream)
		}
	})
}
