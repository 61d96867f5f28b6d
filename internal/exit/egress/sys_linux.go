package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// sendLimit returns the most that a socket's send buffer can be made to hold.
func sendLimit() int {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	n, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return maxBuffer // the kernel will cut it down
	}
	return 2 * min(n, maxBuffer/2)
}

// receiveSize returns the receive buffer's size, or 0 if the socket is closed.
func (s *socket) receiveSize() (n int) {
	_ = control(s.raw, func(fd int) (err error) {
		n, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		return err
	})
	return n
}

// unpinReceive sets the receive buffer's size and hands it back to the kernel.
// Before Linux 5.14 it stays pinned at that size.
func (s *socket) unpinReceive(n int) {
	_ = s.SetReadBuffer(n / 2)
	_ = setOption(s.raw, unix.SOL_SOCKET, unix.SO_BUF_LOCK, unix.SOCK_SNDBUF_LOCK)
}

// bindSource leaves the port to be chosen at connect. An ordinary bind would
// reserve one for each connection, and a busy exit would run out of them.
func bindSource(raw syscall.RawConn, from netip.Addr) error {
	if err := setOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
		return err
	}
	return control(raw, func(fd int) error { return unix.Bind(fd, sockaddr(netip.AddrPortFrom(from, 0))) })
}

func setOption(raw syscall.RawConn, level, option, value int) error {
	return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

func control(raw syscall.RawConn, f func(fd int) error) error {
	var err error
	cerr := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(cerr, err)
}

// ephemeralPorts returns how many ports the system hands out.
func ephemeralPorts() int {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var low, high int
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return usualPorts
	}
	return high - low + 1
}

// wait blocks until there is a datagram, and needs no buffer to do so.
func (s *udpSocket) wait() error {
	return s.raw.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), nil, unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
}

// receive takes a datagram if there is one.
func (s *udpSocket) receive(buf []byte) (n int, from netip.AddrPort, ok bool) {
	var sa unix.Sockaddr
	_ = control(s.raw, func(fd int) (err error) {
		n, sa, err = unix.Recvfrom(fd, buf, 0)
		return err
	})
	switch sa := sa.(type) {
	case *unix.SockaddrInet4:
		return n, netip.AddrPortFrom(netip.AddrFrom4(sa.Addr), uint16(sa.Port)), true
	case *unix.SockaddrInet6:
		return n, netip.AddrPortFrom(netip.AddrFrom16(sa.Addr), uint16(sa.Port)), true
	}
	return 0, from, false
}

// send drops the datagram if the buffer is full, as a full queue anywhere else would.
func (s *udpSocket) send(p []byte, to netip.AddrPort) {
	_ = control(s.raw, func(fd int) error { return unix.Sendto(fd, p, 0, sockaddr(to)) })
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}
