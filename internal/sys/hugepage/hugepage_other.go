//go:build !linux

package hugepage

// Reserve returns no region on this system.
func Reserve(int) Region { return Region{} }

func (*Region) advise() {}
