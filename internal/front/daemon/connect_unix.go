//go:build unix

package daemon

import "syscall"

// shutDownWrite does nothing to a file that is not a socket.
func shutDownWrite(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) }
