package tcpsock

import (
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls here cannot block, so the scheduler is not told of them. Telling it
// wakes its monitor thread, which then polls every 20 µs, and may hand the
// caller's work to another thread.

func (c *Conn) sysRead(p []byte) (int, error) {
	if len(p) == 0 {
		return c.tcp.Read(p)
	}
	n, err := c.transfer("read", unix.SYS_READ, c.raw.Read, p)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) sysWrite(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = c.transfer("write", unix.SYS_WRITE, c.raw.Write, p[written:])
	}
	return written, err
}

// transfer makes one read or write that succeeds, or fails for good.
func (c *Conn) transfer(op string, trap uintptr, wait func(func(fd uintptr) bool) error, p []byte) (int, error) {
	var result struct {
		n     uintptr
		errno unix.Errno
	}
	err := wait(func(fd uintptr) bool {
		for result.errno = unix.EINTR; result.errno == unix.EINTR; {
			result.n, _, result.errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(min(len(p), 1<<20)))
		}
		return result.errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case result.errno != 0:
		return 0, &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, result.errno)}
	}
	return int(result.n), nil
}

// readable is true, too, if the socket has an error. Unlike a peek, it leaves
// that for Read to report.
func readable(fd uintptr) bool {
	poll, now := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.Timespec{}
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
		if errno != unix.EINTR {
			return n != 0
		}
	}
}
