//go:build unix

package tcpsock

import "syscall"

func pendingError(fd uintptr) error {
	code, err := syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_ERROR)
	if err == nil && code != 0 {
		return syscall.Errno(code)
	}
	return err
}
