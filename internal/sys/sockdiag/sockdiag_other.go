//go:build !linux

package sockdiag

import (
	"net/netip"
	"time"
)

// TCP finds nothing on this system.
func TCP(_, _ netip.AddrPort) (s Socket, ok bool) { return s, false }

// UDP finds nothing on this system.
func UDP(_, _ netip.AddrPort) (s Socket, ok bool) { return s, false }

func masqueraded(ends) (e ends, ok bool) { return e, false }

// A Search finds nothing on this system.
type Search struct{}

// Orphan reports false.
func (*Search) Orphan(Connection, bool) bool { return false }

// Unread returns zero.
func (*Search) Unread(Connection, time.Time) uint32 { return 0 }
