//go:build !linux

package egress

import (
	"net/netip"
	"syscall"
)

func sendLimit() int { return maxBuffer }

func timeWaitReuse() func(netip.Addr) bool { return netip.Addr.IsLoopback }

func (*socket) hasTimestamps() bool { return true }

// On this system the receive buffer is left to the kernel, and never seen to grow.
func (*socket) receiveSize() int        { return 0 }
func (*socket) invited() int            { return 0 }
func (*socket) unpinReceive(int)        {}
func (*socket) openWindow(int)          {}
func limitWindow(syscall.RawConn)       {}
func unpinReceive(syscall.RawConn, int) {}

// bindSource leaves the source address to the system.
func bindSource(syscall.RawConn, netip.Addr) error { return nil }

// localRanges knows none beyond the interfaces' addresses.
func localRanges() ([]netip.Prefix, error) { return nil, nil }

// A rangeWatch hears nothing on this system, so a new address is known from the next survey.
type rangeWatch struct{}

func watchRanges() *rangeWatch                    { return nil }
func (*rangeWatch) pending() bool                 { return false }
func (*rangeWatch) drain() ([]netip.Prefix, bool) { return nil, true }

func ephemeralPorts() portRange { return usualPorts }
func withheldPorts() portSet    { return portSet{} }
