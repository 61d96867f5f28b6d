package egress

import (
	"iter"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// maxQueued is more datagrams than a socket holds.
const maxQueued = 1024

// A udpSocket never waits to send.
type udpSocket struct {
	conn  *net.UDPConn
	raw   syscall.RawConn
	local netip.AddrPort
}

func bindUDP(local netip.AddrPort) (*udpSocket, error) {
	network := "udp6"
	if local.Addr().Is4() {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(local))
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &udpSocket{conn, raw, netip.AddrPortFrom(local.Addr(), uint16(conn.LocalAddr().(*net.UDPAddr).Port))}, nil
}

// widen readies the socket for a flow.
func (s *udpSocket) widen() {
	_ = s.conn.SetReadDeadline(time.Time{})
	_ = s.conn.SetReadBuffer(UDPKernelCost / 2) // the default is of the same order
}

// shrink stops the flow's reader, and leaves room for a datagram or two.
func (s *udpSocket) shrink() {
	_ = s.conn.SetReadDeadline(time.Unix(1, 0))
	_ = s.conn.SetReadBuffer(1)
}

// discard empties the socket, and lists the senders. It gives up on a flood.
func (s *udpSocket) discard() iter.Seq[netip.AddrPort] {
	return func(yield func(netip.AddrPort) bool) {
		for range maxQueued {
			if _, from, ok := s.receive(nil); !ok || !yield(from) {
				return
			}
		}
	}
}

func (s *udpSocket) close() { s.conn.Close() }
