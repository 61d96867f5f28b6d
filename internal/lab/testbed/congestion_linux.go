package testbed

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// congestionControl returns a net.ListenConfig's Control, whose connections send by that algorithm.
func congestionControl(name string) func(_, _ string, c syscall.RawConn) error {
	return func(_, _ string, c syscall.RawConn) (err error) {
		closed := c.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
		return cmp.Or(closed, os.NewSyscallError("choosing the kernel's congestion control", err))
	}
}

// transparent is congestionControl for a proxy's sockets, which use other hosts' addresses and hold little that is unsent.
func transparent(name string) func(_, _ string, c syscall.RawConn) error {
	return func(network, addr string, c syscall.RawConn) (err error) {
		closed := c.Control(func(fd uintptr) {
			err = cmp.Or(
				unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_TRANSPARENT, 1),
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, proxyBuffer))
		})
		return cmp.Or(closed, os.NewSyscallError("setsockopt", err), congestionControl(name)(network, addr, c))
	}
}
