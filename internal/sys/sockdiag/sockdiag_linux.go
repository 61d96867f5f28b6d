package sockdiag

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	requestSize = 56 // of inet_diag_req_v2

	// The layout of inet_diag_msg.
	stateOffset, unreadOffset, uidOffset, inodeOffset, replySize = 1, 56, 64, 68, 72

	typeOffset = 4    // in nlmsghdr
	maxAnswer  = 1024 // is twice one with a tcp_info

	infoAttribute = 2 // INET_DIAG_INFO
	loopbackIndex = 1 // in every namespace
)

// Package nl notes the byte order at its first use, with no lock.
func init() { nl.NativeEndian() }

// TCP finds the socket at from that is connected to to, unless it is bound to another device than loopback.
func TCP(from, to netip.AddrPort) (s Socket, ok bool) {
	return find(unix.IPPROTO_TCP, from, to, loopbackIndex)
}

// UDP finds the socket at from that hears what to sends it.
func UDP(from, to netip.AddrPort) (s Socket, ok bool) {
	// The kernel takes the addresses as a packet's, and finds a bound socket only by its device.
	if s, ok = find(unix.IPPROTO_UDP, to, from, loopbackIndex); ok || from.Addr().IsLoopback() {
		return s, ok
	}
	devices, _ := net.Interfaces() // with none, nothing is found
	for _, device := range devices {
		if s, ok = find(unix.IPPROTO_UDP, to, from, device.Index); ok {
			break
		}
	}
	return s, ok
}

func find(protocol uint8, source, destination netip.AddrPort, device int) (s Socket, ok bool) {
	reply := ask(protocol, source, destination, device, 0)
	if reply == nil {
		return s, false
	}
	field := func(offset int) uint32 { return binary.NativeEndian.Uint32(reply[offset:]) }
	return Socket{UID: field(uidOffset), Unread: field(unreadOffset), Orphan: field(inodeOffset) == 0}, true
}

// counts are the bytes of a TCP socket. A SYN or FIN counts in all but sent.
type counts struct{ sent, acked, received uint64 }

func count(e ends) (c counts, ok bool) {
	reply := ask(unix.IPPROTO_TCP, e.from, e.to, loopbackIndex, 1<<(infoAttribute-1))
	if reply == nil {
		return c, false
	}
	var info unix.TCPInfo
	size := copy((*[unsafe.Sizeof(info)]byte)(unsafe.Pointer(&info))[:], Attribute(reply[replySize:], infoAttribute))
	return counts{info.Bytes_sent - info.Bytes_retrans, info.Bytes_acked, info.Bytes_received}, uintptr(size) > unsafe.Offsetof(info.Bytes_retrans)
}

// ask returns sock_diag(7)'s message about one socket, or nil. Package netlink would
// list them all, which takes milliseconds on a busy machine.
func ask(protocol uint8, source, destination netip.AddrPort, device int, extensions uint8) []byte {
	query := make([]byte, requestSize)
	query[0], query[1], query[2] = unix.AF_INET6, protocol, extensions
	if source.Addr().Unmap().Is4() {
		query[0] = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query[8:], source.Port())
	binary.BigEndian.PutUint16(query[10:], destination.Port())
	copy(query[12:], source.Addr().Unmap().AsSlice())
	copy(query[28:], destination.Addr().Unmap().AsSlice())
	binary.NativeEndian.PutUint32(query[44:], uint32(device))
	binary.NativeEndian.PutUint64(query[48:], ^uint64(0)) // any cookie

	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(query)
	reply := exchange(request.Serialize())
	// For a connection that is gone, the kernel answers with any listener on its port.
	if len(reply) < replySize || reply[stateOffset] == unix.BPF_TCP_LISTEN {
		return nil
	}
	return reply
}

// exchange returns the body of the kernel's one answer to a request, or nil. Package nl would read it
// through 64 KB of the caller's stack, which thousands of streams that ask at once cannot afford.
func exchange(request []byte) []byte {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, request); err != nil {
		return nil
	}
	// The kernel has answered by now.
	answer := make([]byte, maxAnswer)
	n, err := unix.Read(fd, answer)
	if err != nil || n < unix.NLMSG_HDRLEN || binary.NativeEndian.Uint16(answer[typeOffset:]) != nl.SOCK_DIAG_BY_FAMILY {
		return nil
	}
	return answer[unix.NLMSG_HDRLEN:n]
}

// Attribute returns the value at the end of a path through nested netlink attributes, or nil.
func Attribute(value []byte, path ...uint16) []byte {
	if len(path) == 0 {
		return value
	}
	within, _ := nl.ParseRouteAttr(value)
	for _, a := range within {
		if a.Attr.Type&nl.NLA_TYPE_MASK == path[0] {
			return Attribute(a.Value, path[1:]...)
		}
	}
	return nil
}
