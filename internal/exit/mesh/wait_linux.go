package mesh

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasUnread reports whether the kernel holds bytes for conn.
func hasUnread(conn net.Conn) bool {
	var n int
	if c, ok := conn.(syscall.Conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // a closed socket has none
		}
	}
	return n > 0
}
