package usertcp

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func withSocket(c *net.TCPConn, f func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// Watch precedes one write that the kernel can send at once, and done follows it. Learn must be called before
// the connection is busy, since the copy waits as an error, which Go takes for a failure once the socket is full.
func (n *Numbering) Watch(c *net.TCPConn) (done func()) {
	if local, ok := c.LocalAddr().(*net.TCPAddr); !ok || local.IP.To4() == nil {
		return func() {}
	}
	withSocket(c, func(fd int) {
		n.watched = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, unix.SOF_TIMESTAMPING_TX_SCHED) == nil
	})
	return func() {
		withSocket(c, func(fd int) {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, 0)
			if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				n.lead = -uint16(info.Segs_out)
			}
		})
	}
}

// Learn reads the copy, once the peer has answered the write that was watched.
func (n Numbering) Learn(c *net.TCPConn) Numbering {
	if !n.watched {
		return n
	}
	n.watched = false
	addresses := slices.Concat(c.LocalAddr().(*net.TCPAddr).IP.To4(), c.RemoteAddr().(*net.TCPAddr).IP.To4())
	withSocket(c, func(fd int) {
		segment, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		for start := make([]byte, 128); ; { // a resend has a copy too
			got, _, err := unix.Recvfrom(fd, start, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
			if got <= 0 {
				return
			}
			if next, ok := nextIdentification(start[:got], addresses, segment); ok && err == nil && !n.known {
				n.lead, n.known = n.lead+next, true
			}
		}
	})
	return n
}

// nextIdentification takes the start of a packet, with any link's header. It may stand for several segments.
func nextIdentification(start, addresses []byte, segment int) (next uint16, ok bool) {
	const addressesAt = 12
	at := bytes.Index(start, addresses) - addressesAt
	if at < 0 || len(start) < at+header.IPv4MinimumSize+header.TCPMinimumSize || segment <= 0 {
		return 0, false
	}
	ip := header.IPv4(start[at:])
	payload := int(ip.TotalLength()) - header.IPv4MinimumSize - int(header.TCP(ip[header.IPv4MinimumSize:]).DataOffset())
	return ip.ID() + uint16((payload+segment-1)/segment), true
}

// append adds the lead to a request for the helper, if it is known.
func (n Numbering) append(request []byte) []byte {
	if !n.known {
		return request
	}
	return binary.BigEndian.AppendUint16(request, n.lead)
}

func parseNumbering(b []byte) Numbering {
	if len(b) < 2 {
		return Numbering{}
	}
	return Numbering{known: true, lead: binary.BigEndian.Uint16(b)}
}

// follow has t go on with the count of a kernel that has sent so many segments.
func (n Numbering) follow(t *tap, segments uint32) {
	if n.known && t.ipv4 != nil {
		t.ipv4.fields.ID = n.lead + uint16(segments) - 1
	}
}
