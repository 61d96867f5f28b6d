package bench

import (
	"bufio"
	"context"
	"io"
	"net"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/traffic"
)

// A tunnel that only forwards a TCP port carries a call as a stream of packets,
// which all have one size. A bridge beside the origin makes them datagrams again.

// forwarded dials a tunnel's forwarded port, whatever address is asked for.
func forwarded(port string, via load.Dialer) load.Dialer {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		conn, err := via(ctx, "tcp", port)
		if err == nil && network == "udp" {
			conn = packetStream{conn}
		}
		return conn, err
	}
}

type packetStream struct{ net.Conn }

func (s packetStream) Read(b []byte) (int, error) {
	return io.ReadFull(s.Conn, b[:min(len(b), traffic.PacketSize)])
}

// serveBridge passes each connection on to the origin until l is closed.
func serveBridge(ctx context.Context, l net.Listener, dial load.Dialer, origin string) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go bridge(ctx, conn, dial, origin)
	}
}

func bridge(ctx context.Context, near net.Conn, dial load.Dialer, origin string) {
	defer near.Close()
	defer context.AfterFunc(ctx, func() { near.Close() })()
	r := bufio.NewReader(near)
	first, err := r.Peek(1)
	if err != nil {
		return
	}
	network := "tcp"
	if first[0] == traffic.PacketMark {
		network = "udp"
	}
	far, err := dial(ctx, network, origin)
	if err != nil {
		return
	}
	defer far.Close()

	// Port forwarders know no half-close, so the end of either direction ends both.
	go func() {
		defer near.Close()
		_, _ = io.Copy(near, far)
	}()
	if network == "tcp" {
		_, _ = io.Copy(far, r)
		return
	}
	for packet := make([]byte, traffic.PacketSize); ; {
		if _, err := io.ReadFull(r, packet); err != nil {
			return
		}
		_, _ = far.Write(packet) // a failure shows as loss
	}
}
