//go:build unix

package exit

import "syscall"

// descriptorLimit returns how many files the process may have open. Go has
// already raised the soft limit to the hard one.
func descriptorLimit() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int64(min(limit.Cur, 1<<30))
}
