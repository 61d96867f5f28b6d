package front

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/sys/tcpsock"
)

const (
	directTimeout = 15 * time.Second
	directQueue   = 512  // datagrams that may wait for a name to be resolved
	directPeers   = 1024 // addresses from which one socket takes answers
)

// Direct is the Network outside the tunnel. The zero value works.
type Direct struct {
	// Control, if set, is called on each socket before it is used.
	Control  func(network, address string, c syscall.RawConn) error
	Resolver *net.Resolver
}

// Dial implements Network.
func (d Direct) Dial(ctx context.Context, to dest.Addr) (Stream, error) {
	dialer := net.Dialer{Timeout: directTimeout, Control: d.Control, Resolver: d.Resolver}
	conn, err := dialer.DialContext(ctx, "tcp", to.String())
	if err != nil {
		return nil, err
	}
	stream, err := tcpsock.Wrap(conn.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// DatagramBuffer is the receive buffer to ask for on a UDP socket, so that it holds
// a burst of several hundred full datagrams. Only what waits there takes memory.
const DatagramBuffer = 1 << 20

// Associate implements Network.
func (d Direct) Associate(ctx context.Context, receive Receiver) (Association, error) {
	pc, err := (&net.ListenConfig{Control: d.Control}).ListenPacket(ctx, "udp", ":0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s := &directSocket{conn: pc.(*net.UDPConn), named: make(chan namedDatagram, directQueue), cancel: cancel}
	_ = s.conn.SetReadBuffer(DatagramBuffer) // the system may allow less
	go receiveAll(pc, func(from dest.Addr, p []byte) {
		if source, ok := s.sourceOf(from); ok {
			receive(source, p)
		}
	})
	go s.sendNamed(ctx, d.Resolver)
	return s, nil
}

// A directSocket hears only the addresses that it has sent to. The application's
// socket may use the tunnel too, and anyone on the path could pose as its peers there.
type directSocket struct {
	conn   *net.UDPConn
	named  chan namedDatagram
	cancel context.CancelFunc

	mu    sync.Mutex
	peers recent.Map[netip.Addr, string] // the name, if any, by which each was last sent to
}

func (s *directSocket) write(p []byte, name string, to netip.AddrPort) {
	s.mu.Lock()
	s.peers.Put(to.Addr(), name, directPeers)
	s.mu.Unlock()
	_, _ = s.conn.WriteToUDPAddrPort(p, to)
}

// sourceOf returns a sender as the application knows it, if it does.
func (s *directSocket) sourceOf(from dest.Addr) (dest.Addr, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, ok := s.peers.Get(from.IP)
	if name != "" {
		from = dest.Addr{Name: name, Port: from.Port}
	}
	return from, ok
}

type namedDatagram struct {
	to      dest.Addr
	payload []byte
}

func (s *directSocket) Send(to dest.Addr, p []byte) {
	if to.IP.IsValid() {
		s.write(p, "", to.AddrPort())
		return
	}
	select {
	case s.named <- namedDatagram{to, slices.Clone(p)}:
	default:
	}
}

// sendNamed resolves names away from Send, which must not block. A socket
// nearly always talks to one name, so only the latest answer is kept.
func (s *directSocket) sendNamed(ctx context.Context, resolver *net.Resolver) {
	var name string
	var ip netip.Addr
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-s.named:
			if d.to.Name != name {
				ips, err := resolver.LookupNetIP(ctx, "ip", d.to.Name)
				if err != nil {
					continue
				}
				name, ip = d.to.Name, ips[0].Unmap()
			}
			s.write(d.payload, name, netip.AddrPortFrom(ip, d.to.Port))
		}
	}
}

func (s *directSocket) Close() error {
	s.cancel()
	return s.conn.Close()
}
