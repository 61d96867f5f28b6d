//go:build !linux

package egress

import (
	"net/netip"
	"syscall"
)

func bufferLimits() (receive, send int) { return maxBuffer, maxBuffer }

// bindSource leaves the source address to the system.
func bindSource(syscall.RawConn, netip.Addr) error { return nil }

func limitSegments(syscall.RawConn) error { return nil }

func limitWindow(syscall.RawConn, int) error { return nil }

// waitDatagram returns at once, so an idle flow holds a buffer on this system.
func waitDatagram(syscall.RawConn) error { return nil }
