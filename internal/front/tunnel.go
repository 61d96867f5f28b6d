package front

import (
	"context"
	"fmt"
	"net"

	"larchway.example/larchway/internal/dest"
)

// A Client is the part of *client.Client that fronts use.
type Client interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
	ListenPacket(ctx context.Context) (net.PacketConn, error)
}

// Tunnel is the Network behind a client's session. Names go to the exit unresolved.
type Tunnel struct{ Client Client }

// Dial implements Network. It does not wait for the network.
func (t Tunnel) Dial(ctx context.Context, to dest.Addr) (Stream, error) {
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
