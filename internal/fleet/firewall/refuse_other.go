//go:build !linux

package firewall

import "net/netip"

// A Refuser has nothing to do where no port is filtered.
type Refuser struct{}

// Follow does nothing.
func (*Refuser) Follow(Rules, netip.AddrPort) error { return nil }

// Close does nothing.
func (*Refuser) Close() {}
