//go:build !linux

package routes

import (
	"errors"
	"log"
	"net/netip"
	"syscall"
)

var errUnsupported = errors.New("whole-device mode works only on Linux; use the proxy port")

// Capture always fails on this system.
func Capture(mtu int, logger *log.Logger, lans ...string) (fd int, guard *Guard, err error) {
	return 0, nil, errUnsupported
}

// Guard is never made on this system.
type Guard struct{}

// Close does nothing.
func (*Guard) Close() error { return nil }

// Warning is always empty on this system.
func (*Guard) Warning() string { return "" }

// InForce is always false on this system.
func InForce() (on bool, caveat string) { return false, "" }

// Block always fails on this system.
func Block(lans ...string) error { return errUnsupported }

// Unblock always fails on this system.
func Unblock() error { return errUnsupported }

// Blocked is always false on this system.
func Blocked() bool { return false }

// Exempt always fails on this system.
func Exempt(network, address string, socket syscall.RawConn) error { return errUnsupported }

// ReadScopes knows of no resolver on this system.
func ReadScopes() Scopes { return nil }

// IsGuest is always false on this system.
func (*Guard) IsGuest(netip.Addr) bool { return false }

// HasGuests is always false on this system.
func (*Guard) HasGuests() bool { return false }

// IsNear is always false on this system.
func (*Guard) IsNear(netip.Addr) bool { return false }

// Meant returns what it is given on this system.
func Meant(seen netip.AddrPort) netip.AddrPort { return seen }

// Sender returns src's address on this system.
func (*Host) Sender(_ string, src, _ netip.AddrPort) netip.Addr { return src.Addr() }

// Checked never has a value.
func (*Guard) Checked() <-chan struct{} { return nil }
