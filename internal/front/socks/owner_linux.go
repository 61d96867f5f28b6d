package socks

import (
	"encoding/binary"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Package nl notes the byte order at its first use, with no lock.
func init() { nl.NativeEndian() }

// tcpOwner returns the user whose socket on this machine joins from to to.
func tcpOwner(from, to netip.AddrPort) (uid uint32, ok bool) {
	return owner(unix.IPPROTO_TCP, from, to)
}

// udpOwner returns the user whose socket on this machine, at from, hears what to sends it.
func udpOwner(from, to netip.AddrPort) (uid uint32, ok bool) {
	return owner(unix.IPPROTO_UDP, to, from) // for UDP the kernel takes them as a packet's
}

// owner asks sock_diag(7) for one socket. Package netlink would list them all,
// which takes milliseconds on a busy machine.
func owner(protocol uint8, source, destination netip.AddrPort) (uid uint32, ok bool) {
	const requestSize, uidOffset = 56, 64 // of inet_diag_req_v2, and in inet_diag_msg
	query := make([]byte, requestSize)
	if query[0], query[1] = unix.AF_INET6, protocol; source.Addr().Is4() {
		query[0] = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query[8:], source.Port())
	binary.BigEndian.PutUint16(query[10:], destination.Port())
	copy(query[12:], source.Addr().AsSlice())
	copy(query[28:], destination.Addr().AsSlice())
	binary.NativeEndian.PutUint64(query[48:], ^uint64(0)) // any cookie

	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(query)
	replies, err := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil || len(replies) != 1 || len(replies[0]) < uidOffset+4 {
		return 0, false
	}
	return binary.NativeEndian.Uint32(replies[0][uidOffset:]), true
}
