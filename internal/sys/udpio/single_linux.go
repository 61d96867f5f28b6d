package udpio

import (
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Quiet returns what reads and writes conn without telling Go's scheduler, whose monitor thread an
// ordinary call wakes. It leaves a socket of IPv6 as it is, since our addresses spell zones differently.
// Either way it drops the datagrams that have waited for StaleAfter.
func Quiet(conn *net.UDPConn) Single {
	raw, err := conn.SyscallConn()
	if err != nil {
		return conn
	}
	f := &fresh{Single: quiet{raw}, raw: raw}
	if conn.LocalAddr().(*net.UDPAddr).IP.To4() == nil {
		f.Single = conn
	}
	f.came = f.lastArrival() // the kernel dates datagrams from the first question on
	return f
}

// A fresh is a Single with one reader, which drops stale datagrams.
type fresh struct {
	Single
	raw  syscall.RawConn
	came time.Time // no datagram that waits is older
}

func (f *fresh) ReadFromUDPAddrPort(p []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := f.Single.ReadFromUDPAddrPort(p)
		if err != nil || time.Since(f.came).Abs() <= StaleAfter {
			return n, from, err
		}
		f.came = f.lastArrival()
		if time.Since(f.came) <= StaleAfter {
			return n, from, nil
		}
	}
}

// lastArrival returns when the datagram last read came, or now if the kernel cannot tell.
func (f *fresh) lastArrival() time.Time {
	at := time.Now()
	_ = f.raw.Control(func(fd uintptr) {
		var came unix.Timespec
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&came))); errno == 0 {
			at = time.Unix(came.Unix())
		}
	})
	return at
}

type quiet struct{ raw syscall.RawConn }

func (q quiet) ReadFromUDPAddrPort(p []byte) (int, netip.AddrPort, error) {
	var e envelope
	n, err := e.transfer(q.raw.Read, unix.SYS_RECVMMSG, p)
	return n, e.name.Get(), err
}

func (q quiet) WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error) {
	var e envelope
	e.name.Set(to, false)
	return e.transfer(q.raw.Write, unix.SYS_SENDMMSG, p)
}

func (e *envelope) transfer(whenReady func(func(fd uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var m [1]mmsghdr
	var errno unix.Errno
	e.attach(&m[0], p)
	err := whenReady(func(fd uintptr) bool {
		_, errno = mmsg(trap, fd, m[:])
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = errno
	}
	return int(m[0].n), err
}
