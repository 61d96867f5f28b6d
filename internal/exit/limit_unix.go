//go:build unix

package exit

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// descriptorLimit returns how many files the process may have open. Go has
// already raised the soft limit to the hard one.
func descriptorLimit() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int64(min(limit.Cur, 1<<30))
}

// growDescriptors has the kernel make room for n now. Each time that Linux doubles
// the table, every thread that opens a socket waits some 20 ms, and holds its core.
func growDescriptors(n int64) {
	f, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer f.Close()
	if high, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, int(n)); err == nil {
		unix.Close(high)
	}
}
