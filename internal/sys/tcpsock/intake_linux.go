package tcpsock

import (
	"math"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// SmallSegments has l's connections use Ethernet's segment size, by which their peers size their send
// buffers. On loopback it also turns to Reno, since BBR would spend CPU on pacing such segments.
func SmallSegments(l *net.TCPListener) {
	raw, err := l.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // if either is refused, the connections still work
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment)
		if l.Addr().(*net.TCPAddr).IP.IsLoopback() {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// largestReceive is the size at which the system caps a receive buffer that is set, or zero if that is not known.
var largestReceive = sync.OnceValue(func() int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, math.MaxInt32/2) != nil {
		return 0
	}
	size, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return size
})

// fixReceive stops the receive buffer at room for n bytes, unless freeReceive could not undo that, as before Linux 5.14.
// A larger one keeps its size, or it would drop what its window has already invited.
func (c *Conn) fixReceive(n int) bool {
	return c.setSocketOption(unix.SO_BUF_LOCK, unix.SOCK_RCVBUF_LOCK) == nil &&
		(c.receiveSize() >= min(2*n, largestReceive()) || c.setSocketOption(unix.SO_RCVBUF, n) == nil)
}

// receiveSize counts the kernel's overhead, and so is twice what was set.
func (c *Conn) receiveSize() (size int) {
	_ = c.raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	return size
}

// openWindow has the next segment offer at least n bytes.
func (c *Conn) openWindow(n int) {
	_ = c.raw.Control(func(fd uintptr) { // if any of it is refused, the connection still works
		if c.receiveSize() < 2*n && c.fixReceive(n) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, n)
			c.freeReceive()
		}
	})
}

func (c *Conn) freeReceive() { _ = c.setSocketOption(unix.SO_BUF_LOCK, 0) }

func (c *Conn) setSocketOption(option, value int) (err error) {
	if closed := c.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, value) }); closed != nil {
		return closed
	}
	return err
}
