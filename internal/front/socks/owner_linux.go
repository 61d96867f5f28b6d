package socks

import (
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// tcpOwner returns the user whose socket on this machine joins from to to.
func tcpOwner(from, to netip.AddrPort) (uid uint32, ok bool) {
	return soleOwner(netlink.SocketDiagTCP, func(local, remote netip.AddrPort) bool { return local == from && remote == to })
}

// udpOwner returns the user whose socket on this machine sends from an address.
func udpOwner(from netip.AddrPort) (uid uint32, ok bool) {
	return soleOwner(netlink.SocketDiagUDP, func(local, _ netip.AddrPort) bool {
		return local.Port() == from.Port() && (local.Addr().IsUnspecified() || local.Addr() == from.Addr())
	})
}

// soleOwner fails if no socket matches, or if several users' do.
func soleOwner(list func(family uint8) ([]*netlink.Socket, error), matches func(local, remote netip.AddrPort) bool) (uid uint32, ok bool) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		sockets, _ := list(family) // the kernel may lack IPv6
		for _, s := range sockets {
			local, _ := netip.AddrFromSlice(s.ID.Source)
			remote, _ := netip.AddrFromSlice(s.ID.Destination)
			if !matches(netip.AddrPortFrom(local.Unmap(), s.ID.SourcePort), netip.AddrPortFrom(remote.Unmap(), s.ID.DestinationPort)) {
				continue
			}
			if ok && s.UID != uid {
				return 0, false
			}
			uid, ok = s.UID, true
		}
	}
	return uid, ok
}
