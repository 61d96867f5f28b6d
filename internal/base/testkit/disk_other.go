//go:build !unix

package testkit

import "testing"

// FullDisk skips the test, since this system cannot limit the size of files.
func FullDisk(t testing.TB) (free func()) {
	t.Skip("a full disk cannot be imitated here")
	return nil
}
