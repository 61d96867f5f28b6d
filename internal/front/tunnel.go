package front

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
)

// A Client is the part of *client.Client that fronts use.
type Client interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
	ListenPacket(ctx context.Context) (net.PacketConn, error)
	ExitReachesIPv6() bool
}

// Tunnel is the Network behind a client's session. Names go to the exit unresolved.
type Tunnel struct{ Client Client }

var errNoIPv6 = errors.New("the exit has no IPv6")

// Dial implements Network. It does not wait for the network, so it refuses what is
// sure to fail: a program falls back to IPv4 only if its connection does not open.
func (t Tunnel) Dial(ctx context.Context, to dest.Addr) (Stream, error) {
	if to.IP.Is6() && !to.IP.IsLoopback() && !t.Client.ExitReachesIPv6() {
		return nil, errNoIPv6
	}
	conn, err := t.Client.DialContext(ctx, "tcp", to.String())
	if err != nil {
		return nil, err
	}
	stream, ok := conn.(Stream)
	if !ok {
		conn.Close()
		return nil, fmt.Errorf("a %T cannot be half-closed and aborted", conn)
	}
	return stream, nil
}

// Associate implements Network.
func (t Tunnel) Associate(ctx context.Context, receive Receiver) (Association, error) {
	f := &flow{client: t.Client, receive: receive, reopening: context.WithoutCancel(ctx)}
	f.evicted, _ = ctx.Value(evictionKey{}).(func())
	if _, err := f.socket(ctx); err != nil {
		return nil, err
	}
	return f, nil
}

// A flow outlives its socket. That ends with the account, which may be renewed, and
// a program such as a VPN goes on sending from one port for ever.
type flow struct {
	client  Client
	receive Receiver
	evicted func() // may be nil
	// reopening says whose its later sockets are.
	reopening context.Context

	mu     sync.Mutex
	pc     net.PacketConn // nil once it has ended
	closed bool
}

// socket returns the one at the exit, and opens one if there is none.
func (f *flow) socket(ctx context.Context) (net.PacketConn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, net.ErrClosed
	} else if f.pc != nil {
		return f.pc, nil
	}
	pc, err := f.client.ListenPacket(ctx)
	if err != nil {
		return nil, err
	}
	f.pc = pc
	go func() {
		for errors.Is(receiveAll(pc, f.receive), client.ErrEvicted) {
			if f.evicted != nil {
				f.evicted()
			}
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.pc = nil
	}()
	return pc, nil
}

func (f *flow) Send(to dest.Addr, p []byte) {
	if pc, err := f.socket(f.reopening); err == nil {
		_, _ = pc.WriteTo(p, to)
	}
}

func (f *flow) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	if f.pc == nil {
		return nil
	}
	return f.pc.Close()
}
