//go:build !linux

package gateway

import "net/netip"

// These systems give an ordinary user no filter. Any answer then counts as distant if the short SYNs have had none.
func hearOnlyBeyond(uintptr, netip.Addr, int) error { return nil }

func leaveHalfOpen(uintptr) {}

func watchReports(uintptr, netip.Addr) func() bool { return func() bool { return false } }

func countRouters(int, []netip.Prefix) int { return 1 }

func specificRoutes() ([]netip.Prefix, error) { return nil, nil }
