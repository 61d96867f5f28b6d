//go:build !linux

package egress

import (
	"net/netip"
	"syscall"
	"time"
)

func sendLimit() int { return maxBuffer }

// On this system the receive buffer is left to the kernel, and never seen to grow.
func (*socket) receiveSize() int { return 0 }
func (*socket) unpinReceive(int) {}

// bindSource leaves the source address to the system.
func bindSource(syscall.RawConn, netip.Addr) error { return nil }

func ephemeralPorts() int { return usualPorts }

// glance is how long this system is given to do what Linux does at once.
const glance = time.Millisecond

// wait leaves the waiting to receive, so an idle flow polls on this system.
func (s *udpSocket) wait() error { return nil }

func (s *udpSocket) receive(buf []byte) (n int, from netip.AddrPort, ok bool) {
	_ = s.conn.SetReadDeadline(time.Now().Add(glance))
	n, from, err := s.conn.ReadFromUDPAddrPort(buf)
	return n, from, err == nil
}

func (s *udpSocket) send(p []byte, to netip.AddrPort) {
	_ = s.conn.SetWriteDeadline(time.Now().Add(glance))
	_, _ = s.conn.WriteToUDPAddrPort(p, to)
}
