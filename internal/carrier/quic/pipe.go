package quic

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/sys/udpio"
)

// A pipe is the socket that the QUIC stack sees. The real socket stays with the
// carrier, which decides what goes through in each direction.
//
// It has no deadlines, so it must be closed before the stack that reads it.
type pipe struct {
	local  netip.AddrPort
	write  func(packet []byte, to netip.AddrPort)
	queue  share.Queue[netip.Prefix, *udpio.Packet] // by source
	closed chan struct{}
	once   sync.Once
}

var _ net.PacketConn = (*pipe)(nil)

func newPipe(local netip.AddrPort, depth int, write func([]byte, netip.AddrPort)) *pipe {
	return &pipe{local: local, write: write, queue: share.NewQueue[netip.Prefix, *udpio.Packet]("packets for the QUIC stack", depth), closed: make(chan struct{})}
}

// deliver passes a copy of the packet to the stack. If that is behind, the source
// with the most waiting loses one.
func (p *pipe) deliver(packet udpio.Packet) {
	p.queue.Add(share.Source(packet.From.Addr()), &udpio.Packet{From: packet.From, Data: bytes.Clone(packet.Data)})
}

func (p *pipe) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		select {
		case <-p.queue.Ready():
			if packet, ok := p.queue.Pop(); ok {
				return copy(b, packet.Data), net.UDPAddrFromAddrPort(packet.From), nil
			}
		case <-p.closed:
			return 0, nil, net.ErrClosed
		}
	}
}

// WriteTo reports no errors: to the stack, a packet that was not sent was lost.
func (p *pipe) WriteTo(b []byte, to net.Addr) (int, error) {
	select {
	case <-p.closed:
	default:
		p.write(b, addrPort(to))
	}
	return len(b), nil
}

func (p *pipe) Close() error {
	p.once.Do(func() { close(p.closed) })
	return nil
}

func (p *pipe) LocalAddr() net.Addr              { return net.UDPAddrFromAddrPort(p.local) }
func (p *pipe) SetDeadline(time.Time) error      { return nil }
func (p *pipe) SetReadDeadline(time.Time) error  { return nil }
func (p *pipe) SetWriteDeadline(time.Time) error { return nil }

// addrPort converts an address that came from a pipe or was dialled through one.
func addrPort(a net.Addr) netip.AddrPort { return udpio.Unmap(a.(*net.UDPAddr).AddrPort()) }
