//go:build !linux

package routes

import (
	"errors"
	"net/netip"
	"syscall"
)

var errUnsupported = errors.New("whole-device mode works only on Linux; use the proxy port")

// Capture always fails on this system.
func Capture(mtu int) (fd int, err error) { return 0, errUnsupported }

// Block always fails on this system.
func Block() error { return errUnsupported }

// Unblock always fails on this system.
func Unblock() error { return errUnsupported }

// Blocked is always false on this system.
func Blocked() bool { return false }

// Exempt always fails on this system.
func Exempt(network, address string, socket syscall.RawConn) error { return errUnsupported }

// Uplink knows of no resolver on this system.
func Uplink() (netip.AddrPort, bool) { return netip.AddrPort{}, false }
