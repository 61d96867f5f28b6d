// Package sockdiag asks the kernel about another program's socket. Only Linux answers.
// Peer, TCP and UDP see the caller's network namespace, and a Search sees further.
package sockdiag

import (
	"net"
	"net/netip"
)

// A Socket is what the kernel says of one.
type Socket struct {
	UID uint32
	// Unread is how many bytes have arrived that its program has not read.
	Unread uint32
	// Orphan says that its program has closed it, and the kernel is sending the rest.
	Orphan bool
}

// A Connection is one of the caller's own.
type Connection interface {
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
}

// Peer finds the other end of a TCP connection.
func Peer(c Connection) (s Socket, ok bool) {
	e, ok := peerEnds(c)
	if !ok {
		return s, false
	}
	if s, ok = TCP(e.from, e.to); !ok {
		if e, ok = masqueraded(e); ok {
			return TCP(e.from, e.to)
		}
	}
	return s, ok
}

// ends are a socket's own address, and the one that it is connected to.
type ends struct{ from, to netip.AddrPort }

func peerEnds(c Connection) (e ends, ok bool) {
	from, _ := c.RemoteAddr().(*net.TCPAddr)
	to, _ := c.LocalAddr().(*net.TCPAddr)
	if from == nil || to == nil {
		return e, false
	}
	return ends{plain(from.AddrPort()), plain(to.AddrPort())}, true
}

func plain(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr().Unmap().WithZone(""), a.Port())
}
