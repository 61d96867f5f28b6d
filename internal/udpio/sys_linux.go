package udpio

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

type sysConn struct {
	raw  syscall.RawConn
	ipv6 bool        // the socket's family, whatever its peers' is
	gso  atomic.Bool // cleared for good when a device refuses it
}

func (c *Conn) init() (err error) {
	if c.sys.raw, err = c.udp.SyscallConn(); err != nil {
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
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, serverBuffer)
		}
		return nil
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
	return listen(net.ListenConfig{Control: share}, c.LocalAddr().String())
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
	name unix.RawSockaddrInet6 // or the shorter IPv4 form
	cmsg struct {
		unix.Cmsghdr
		data [8]byte
	}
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

func (e *envelope) name4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&e.name))
}

// port is in network byte order, and at the same offset in both families.
func (e *envelope) port() []byte { return (*[2]byte)(unsafe.Pointer(&e.name.Port))[:] }

func (e *envelope) addr() netip.AddrPort {
	ip := netip.AddrFrom4(e.name4().Addr)
	if e.name.Family == unix.AF_INET6 {
		ip = netip.AddrFrom16(e.name.Addr).Unmap()
		if e.name.Scope_id != 0 {
			ip = ip.WithZone(strconv.FormatUint(uint64(e.name.Scope_id), 10))
		}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(e.port()))
}

func (e *envelope) setAddr(to netip.AddrPort, ipv6 bool) {
	if ip := to.Addr().Unmap(); ip.Is4() && !ipv6 {
		*e.name4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		e.name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: ip.As16(), Scope_id: scope(ip.Zone())}
	}
	binary.BigEndian.PutUint16(e.port(), to.Port())
}

// scope turns an IPv6 zone into an interface index, or 0 if it names none.
func scope(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if n, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(n)
	}
	if ifi, err := net.InterfaceByName(zone); err == nil {
		return uint32(ifi.Index)
	}
	return 0
}
