package device

import (
	"cmp"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

// A rawDevice reads and writes a device that has no offloads, with calls of which Go's scheduler is not
// told. They never block, and an ordinary one wakes the runtime's monitor thread twice for each packet.
type rawDevice struct {
	tun.Device
	file syscall.RawConn
}

func (d rawDevice) Read(bufs [][]byte, sizes []int, offset int) (n int, err error) {
	sizes[0], err = transfer(d.file.Read, unix.SYS_READ, bufs[0][offset:])
	if err != nil {
		return 0, os.NewSyscallError("read", err)
	}
	return 1, nil
}

func (d rawDevice) Write(bufs [][]byte, offset int) (int, error) {
	for i, buf := range bufs {
		if _, err := transfer(d.file.Write, unix.SYS_WRITE, buf[offset:]); err != nil {
			return i, os.NewSyscallError("write", err)
		}
	}
	return len(bufs), nil
}

func transfer(whenReady func(func(fd uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno unix.Errno
	err := whenReady(func(fd uintptr) bool {
		n, _, errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != unix.EAGAIN
	})
	if errno != 0 {
		return 0, cmp.Or(err, error(errno))
	}
	return int(n), err
}
