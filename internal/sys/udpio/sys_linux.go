package udpio

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/poll"
)

type sysConn struct {
	raw    syscall.RawConn
	ipv6   bool        // the socket's family, whatever its peers' is
	gso    atomic.Bool // cleared for good when a device refuses it
	member *member     // nil unless a loop reads the socket
	paused bool        // guarded by the member's mutex, once there is one

	dialled *dialled // nil unless AnswerAsDialled has set it
}

func (c *Conn) init() (err error) {
	c.sys.raw, err = c.udp.SyscallConn()
	if err != nil {
		return err
	}
	return control(c.sys.raw, func(fd int) error {
		local, err := unix.Getsockname(fd)
		if err != nil {
			return err
		}
		_, c.sys.ipv6 = local.(*unix.SockaddrInet6)
		_, err = unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
		c.sys.gso.Store(err == nil)

		// The rest is optional. Old kernels lack GRO, and only a privileged
		// process may exceed net.core.rmem_max.
		_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1)
		if c.server {
			resizeBuffer(uintptr(fd), serverBuffer)
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, serverBuffer)
		}
		return nil
	})
}

// StampArrivals has packets say when they came, on systems that can tell.
func (c *Conn) StampArrivals() error {
	return control(c.sys.raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
}

// SendBuffer returns how many bytes of the send buffer are taken, and its size. Both are zero if the system cannot tell.
// Datagrams that wait for an absent host's link-layer address count too.
func (c *Conn) SendBuffer() (taken, size int) {
	err := control(c.sys.raw, func(fd int) error {
		var takenErr, sizeErr error
		taken, takenErr = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		size, sizeErr = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
		return errors.Join(takenErr, sizeErr)
	})
	if err != nil {
		return 0, 0
	}
	return taken, size
}

// ForbidFragments sets IPv4's DF bit in every packet, on systems that allow it. Linux would
// leave it out of those that it sends as a batch. A forged ICMP message then changes nothing.
func (c *Conn) ForbidFragments() {
	_ = control(c.sys.raw, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	})
}

// sibling opens another socket on c's address. The first of a group allows
// sharing only after it is bound, so a second process that is given the same
// address fails, where it would otherwise take half of the traffic.
func (c *Conn) sibling() (*Conn, error) {
	share := func(_, _ string, raw syscall.RawConn) error {
		return control(raw, func(fd int) error {
			return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
	}
	if err := share("", "", c.sys.raw); err != nil {
		return nil, err
	}
	return ListenWith(net.ListenConfig{Control: share}, c.LocalAddr().String())
}

func control(raw syscall.RawConn, f func(fd int) error) error {
	var inner error
	err := raw.Control(func(fd uintptr) { inner = f(int(fd)) })
	return errors.Join(err, inner)
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	n uint32
}

// mmsg calls recvmmsg or sendmmsg. Neither can block here, so the scheduler
// is not told, which saves handing the thread's work to another.
func mmsg(trap, fd uintptr, msgs []mmsghdr) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&msgs[0])), uintptr(len(msgs)), unix.MSG_DONTWAIT, 0, 0)
		if errno != unix.EINTR {
			return int(n), errno
		}
	}
}

// An envelope is the memory that one mmsghdr points to, apart from the data.
type envelope struct {
	iov  unix.Iovec
	name poll.Sockaddr
	cmsg struct {
		unix.Cmsghdr
		data [8]byte
	}
	_ [32 + 40]byte // room for a time and an address too
}

// controls returns all of e's room for control messages.
func (e *envelope) controls() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&e.cmsg)), unsafe.Sizeof(*e)-unsafe.Offsetof(e.cmsg))
}

// attach points m at e and data, with an address of any family and no control
// message.
func (e *envelope) attach(m *mmsghdr, data []byte) {
	e.iov.Base = &data[0]
	e.iov.SetLen(len(data))
	m.Msghdr = unix.Msghdr{
		Name:    (*byte)(unsafe.Pointer(&e.name)),
		Namelen: unix.SizeofSockaddrInet6,
		Iov:     &e.iov,
		Iovlen:  1,
		Control: (*byte)(unsafe.Pointer(&e.cmsg)),
	}
}
