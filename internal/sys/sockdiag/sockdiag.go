// Package sockdiag asks the kernel about another program's socket. Only Linux
// answers, and only about the caller's network namespace.
package sockdiag

import "net"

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
	return TCP(from.AddrPort(), to.AddrPort())
}
