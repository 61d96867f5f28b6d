//go:build !linux

package uplink

import (
	"errors"
	"net/netip"
	"syscall"

	"larchway.example/larchway/internal/dial"
)

// Other systems move the default route by themselves when an uplink leads nowhere.
func (*Finder) defaultUplinks(int) []dial.Route { return nil }

// PPPLine is always empty on this system.
func (*Finder) PPPLine() string { return "" }

// BindToDevice is not supported on this system.
func BindToDevice(syscall.RawConn, string) error { return errors.ErrUnsupported }

func bindToUplink(c syscall.RawConn, name string) error { return BindToDevice(c, name) }

// HoldPort does nothing, since only one uplink is used here.
func (*Finder) HoldPort(syscall.RawConn, netip.Addr) {}
