//go:build !linux

package socks

import "net/netip"

// This system does not say whose a socket is.

func tcpOwner(_, _ netip.AddrPort) (uid uint32, ok bool) { return 0, false }

func udpOwner(_, _ netip.AddrPort) (uid uint32, ok bool) { return 0, false }
