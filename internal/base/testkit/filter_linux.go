package testkit

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// NeedTCPFilters skips a test if the kernel does not let this process put a filter on a TCP socket.
func NeedTCPFilters(t testing.TB) {
	t.Helper()
	fd := Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(fd)
	if errors.Is(Deafen(fd), unix.EPERM) {
		t.Skip("this kernel needs CAP_NET_ADMIN for a filter on a TCP socket")
	}
}

// Deafen makes a socket drop every packet that comes for it.
func Deafen(fd int) error {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
}
