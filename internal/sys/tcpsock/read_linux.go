package tcpsock

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasBytes reports whether some wait to be read. A read can say EAGAIN all the same: Linux
// answers so at an urgent byte while a signal is pending, and no event follows.
func HasBytes(fd int) bool {
	n, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
	return err == nil && n > 0
}

// A sureReader is a connection whose Read does not wait while it has bytes.
type sureReader struct {
	*net.TCPConn
	raw syscall.RawConn
}

func socketOf(tcp *net.TCPConn, raw syscall.RawConn) Socket { return sureReader{tcp, raw} }

func (r sureReader) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	var n int
	var errno error
	err := r.raw.Read(func(fd uintptr) (done bool) {
		for {
			n, errno = unix.Read(int(fd), p)
			empty := errors.Is(errno, unix.EAGAIN)
			if !errors.Is(errno, unix.EINTR) && (!empty || !HasBytes(int(fd))) {
				return !empty
			}
		}
	})
	switch {
	case err != nil:
		return 0, err
	case errno != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: r.LocalAddr(), Addr: r.RemoteAddr(), Err: os.NewSyscallError("read", errno)}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}
