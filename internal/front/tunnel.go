package front

import (
	"context"
	"errors"
	"fmt"
	"net"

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
	pc, err := t.Client.ListenPacket(ctx)
	if err != nil {
		return nil, err
	}
	go receiveAll(pc, receive)
	return flow{pc}, nil
}

type flow struct{ net.PacketConn }

func (f flow) Send(to dest.Addr, p []byte) { _, _ = f.WriteTo(p, to) }
