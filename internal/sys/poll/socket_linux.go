package poll

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/tcpsock"
)

// ended are the events after which a read or write never has to wait.
const ended = unix.EPOLLHUP | unix.EPOLLERR

// socket is what TCP and UDP share. None of its system calls can block, so the
// scheduler is not told of the frequent ones.
type socket struct {
	fd    int // -1 once closed, so that every call fails
	watch *Watch
}

func (s *Set) adopt(fd int, events uint32, notify func()) (socket, error) {
	w, err := s.Watch(fd, events, notify)
	if err != nil {
		unix.Close(fd)
	}
	return socket{fd, w}, err
}

// Control calls f with the descriptor.
func (s *socket) Control(f func(fd uintptr)) error {
	if s.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(s.fd))
	return nil
}

// SetReadBuffer is as a [net.TCPConn]'s.
func (s *socket) SetReadBuffer(n int) error {
	return unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, n)
}

// SetWriteBuffer is as a [net.TCPConn]'s.
func (s *socket) SetWriteBuffer(n int) error {
	return unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, n)
}

// Close closes the socket.
func (s *socket) Close() error {
	if s.fd < 0 {
		return net.ErrClosed
	}
	s.watch.Stop()
	fd := s.fd
	s.fd = -1
	return unix.Close(fd)
}

// Readable reports whether a read may find something. If not, notify will be called.
func (s *socket) Readable() bool {
	return s.watch.ready.Load()&(unix.EPOLLIN|unix.EPOLLRDHUP|ended) != 0
}

// receive leaves the socket readable, unless it had nothing. A short read from
// TCP has emptied it, unless the peer uses urgent data, at which each read stops.
// The kernel that counts no bytes, gVisor, also tells of no FIN that is behind them.
func (s *socket) receive(p []byte, from *Sockaddr) (int, error) {
	s.watch.Rearm()
	size := uint32(unix.SizeofSockaddrInet6)
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)),
		unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(from)), uintptr(unsafe.Pointer(&size)))
	if errno != unix.EAGAIN && (from != nil || int(n) == len(p) || s.watch.ready.Load()&unix.EPOLLPRI != 0 || !tcpsock.Exact()) {
		s.watch.ready.Or(unix.EPOLLIN)
	}
	return result(n, errno)
}

func (s *socket) send(p []byte, to *Sockaddr, size uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, uintptr(unsafe.Pointer(to)), size)
	return result(n, errno)
}

func result(n uintptr, errno unix.Errno) (int, error) {
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, ErrWouldBlock
	}
	return 0, errno
}

// TCP is a connection in a Set.
type TCP struct{ socket }

// AdoptTCP takes over conn, and closes it on error.
func (s *Set) AdoptTCP(conn *net.TCPConn, notify func()) (*TCP, error) {
	fd, err := Detach(conn)
	if err != nil {
		return nil, err
	}
	socket, err := s.adopt(fd, unix.EPOLLIN|unix.EPOLLPRI|unix.EPOLLOUT|unix.EPOLLRDHUP, notify)
	return &TCP{socket}, err
}

// Read is as an [io.Reader]'s, for a p that is not empty.
func (c *TCP) Read(p []byte) (int, error) {
	n, err := c.receive(p, nil)
	for errors.Is(err, ErrWouldBlock) && c.watch.ready.Load()&unix.EPOLLPRI != 0 && tcpsock.HasBytes(c.fd) {
		n, err = c.receive(p, nil)
	}
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Empty reports whether no bytes wait to be read, which Readable may not know
// after a read that was filled.
func (c *TCP) Empty() bool {
	c.watch.Rearm()
	n, err := unix.IoctlGetInt(c.fd, unix.SIOCINQ)
	if err != nil || n > 0 {
		c.watch.ready.Or(unix.EPOLLIN)
	}
	return err == nil && n == 0
}

// Write takes what there is room for, and returns ErrWouldBlock if that is not all.
func (c *TCP) Write(p []byte) (int, error) {
	if c.watch.ready.Load()&(unix.EPOLLOUT|ended) == 0 {
		return 0, ErrWouldBlock
	}
	c.watch.ready.And(^uint32(unix.EPOLLOUT))
	n, err := c.send(p, nil, 0)
	if n == len(p) {
		c.watch.ready.Or(unix.EPOLLOUT)
	} else if err == nil {
		err = ErrWouldBlock
	}
	return n, err
}

// Ended reports whether the connection may be over in both directions. If not,
// notify will be called when it is.
func (c *TCP) Ended() bool { return c.watch.ready.Load()&ended != 0 }

// PeerEnded reports whether the peer's FIN or reset has come. If not, notify will be called when it does.
func (c *TCP) PeerEnded() bool { return c.watch.ready.Load()&unix.EPOLLRDHUP != 0 }

// CloseWrite sends a FIN after the queued bytes.
func (c *TCP) CloseWrite() error { return unix.Shutdown(c.fd, unix.SHUT_WR) }

// SetLinger is as a [net.TCPConn]'s, for sec of zero or less.
func (c *TCP) SetLinger(sec int) error {
	var l unix.Linger
	if sec == 0 {
		l.Onoff = 1
	}
	return unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &l)
}

// UDP is an unconnected socket in a Set, for one address family.
type UDP struct{ socket }

// AdoptUDP takes over conn, and closes it on error. Nobody is notified at first.
func (s *Set) AdoptUDP(conn *net.UDPConn) (*UDP, error) {
	fd, err := Detach(conn)
	if err != nil {
		return nil, err
	}
	socket, err := s.adopt(fd, unix.EPOLLIN, func() {})
	c := &UDP{socket}
	if err == nil {
		c.Age() // the first call has the kernel keep times
	}
	return c, err
}

// Age returns how long ago the datagram that was last read had come, or zero if that is not known.
func (c *UDP) Age() time.Duration {
	var came unix.Timespec
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(c.fd), unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&came))); errno != 0 {
		return 0
	}
	return time.Since(time.Unix(came.Unix()))
}

// Notify replaces the socket's notify function.
func (c *UDP) Notify(notify func()) { c.watch.notify.Store(&notify) }

// ReadFrom takes one datagram, of which it drops what does not fit.
func (c *UDP) ReadFrom(p []byte) (int, netip.AddrPort, error) {
	var from Sockaddr
	n, err := c.receive(p, &from)
	return n, from.Get(), err
}

// WriteTo drops the datagram if the buffer is full, as a full queue anywhere else would.
func (c *UDP) WriteTo(p []byte, to netip.AddrPort) {
	var addr Sockaddr
	addr.Set(to, false)
	_, _ = c.send(p, &addr, unix.SizeofSockaddrInet6)
}
