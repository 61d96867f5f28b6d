// Package sockdiag asks the kernel about another program's socket. Only Linux
// answers, and only about the caller's network namespace.
package sockdiag

import (
	"net"
	"net/netip"
	"slices"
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
	from, _ := c.RemoteAddr().(*net.TCPAddr)
	to, _ := c.LocalAddr().(*net.TCPAddr)
	if from == nil || to == nil {
		return s, false
	}
	if s, ok = TCP(from.AddrPort(), to.AddrPort()); ok || from.IP.Equal(to.IP) {
		return s, ok
	}
	// A program of this machine sends from the address that it calls. A NAT here, such as Docker's, may give it another.
	if s, ok = TCP(netip.AddrPortFrom(to.AddrPort().Addr(), from.AddrPort().Port()), to.AddrPort()); ok && isOwn(from.IP) {
		return s, true
	}
	return Socket{}, false
}

func isOwn(ip net.IP) bool {
	addrs, _ := net.InterfaceAddrs() // with none, nothing is found
	return slices.ContainsFunc(addrs, func(a net.Addr) bool { subnet, ok := a.(*net.IPNet); return ok && subnet.IP.Equal(ip) })
}
