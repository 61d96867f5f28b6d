//go:build unix

package testkit

import (
	"syscall"
	"testing"
)

// FullDisk makes every write to a file fail, in the whole process, until free is
// called. A test that uses it must begin with RanApart, or "go test" may fail to
// write its own log of the files that were opened.
func FullDisk(t testing.TB) (free func()) {
	var before syscall.Rlimit
	Check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &before))
	Check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: before.Max}))
	free = func() { Check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &before)) }
	t.Cleanup(free)
	return free
}
