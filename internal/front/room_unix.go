//go:build unix

package front

import "golang.org/x/sys/unix"

// descriptorsAbove returns how many of the process's descriptors have a higher
// number than fd. The limit can change while it runs.
func descriptorsAbove(fd uintptr) uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for a bad argument
	return limit.Cur - min(limit.Cur, uint64(fd)+1)
}
