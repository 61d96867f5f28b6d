package egress

import (
	"errors"
	"iter"
	"net"
	"net/netip"

	"larchway.example/larchway/internal/sys/poll"
)

// maxQueued is more datagrams than a socket holds.
const maxQueued = 1024

// A udpSocket is bound to a port.
type udpSocket struct {
	*poll.UDP
	local netip.AddrPort
}

// bindUDP listens on every address of both IP versions if local names none.
func (e *Egress) bindUDP(local netip.AddrPort) (*udpSocket, error) {
	network := "udp"
	if local.Addr().Is4() {
		network = "udp4"
	} else if local.Addr().Is6() {
		network = "udp6"
	}
	conn, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(local))
	if err != nil {
		return nil, err
	}
	polled, err := e.cfg.Sockets.AdoptUDP(conn)
	return &udpSocket{polled, local}, err
}

// resize takes a size as the kernel counts it. It fails only on a closed socket.
func (s *udpSocket) resize(n int) { _ = s.SetReadBuffer(n / 2) }

// shrink leaves room for a datagram or two, and has nobody told of them.
func (s *udpSocket) shrink() {
	s.Notify(func() {})
	s.resize(0)
}

// discard empties the socket, and lists the senders. It gives up on a flood.
func (s *udpSocket) discard() iter.Seq[netip.AddrPort] {
	return func(yield func(netip.AddrPort) bool) {
		for range maxQueued {
			_, from, err := s.ReadFrom(nil)
			if errors.Is(err, poll.ErrWouldBlock) || err == nil && !yield(from) {
				return
			}
		}
	}
}

func (s *udpSocket) close() { _ = s.Close() }
