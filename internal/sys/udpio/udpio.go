// Package udpio moves UDP datagrams in batches, without allocating.
//
// On Linux it uses recvmmsg and sendmmsg with receive and segmentation
// offload (GRO and GSO), and copes with devices and paths that refuse them.
// Elsewhere it makes one system call a datagram.
//
// Buffers are borrowed for the length of a call, so on Linux a socket that
// waits for traffic holds none.
package udpio

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/sys/loop"
)

// MaxDatagram is the largest payload that this package sends or delivers.
// Longer ones are dropped.
const MaxDatagram = 2048

// StaleAfter is how long a datagram may wait in a server's socket. One that has waited longer,
// as through a pause of the process, is dropped where the system can tell.
const StaleAfter = 3 * time.Second

// Socket buffer sizes. The kernel commits this memory only while datagrams
// are queued, and may grant less.
const (
	clientBuffer = 2 << 20
	serverBuffer = 4 << 20
)

// A Packet is a received datagram. IPv4 sources are never in mapped form.
type Packet struct {
	From netip.AddrPort
	Data []byte
	// Arrived is when the kernel took it, in Unix nanoseconds. At a client it is zero without StampArrivals.
	Arrived int64
}

// A Conn is a UDP socket. Any number of goroutines may send on it at once.
// Read it only with Serve: with offload on, the kernel glues datagrams
// together, and the plain read calls cannot part them.
type Conn struct {
	udp     *net.UDPConn
	local   netip.AddrPort
	server  bool
	greedy  bool
	dropped atomic.Uint64
	sys     sysConn
}

// Wrap takes over a client's socket, which may be connected or not. It closes
// the socket if it fails.
func Wrap(udp *net.UDPConn) (*Conn, error) { return wrap(udp, false) }

func wrap(udp *net.UDPConn, server bool) (*Conn, error) {
	c := &Conn{udp: udp, local: Unmap(udp.LocalAddr().(*net.UDPAddr).AddrPort()), server: server}
	size := clientBuffer
	if server {
		size = serverBuffer
	}
	// A smaller buffer costs speed and nothing else.
	_ = udp.SetReadBuffer(size)
	_ = udp.SetWriteBuffer(size)
	if err := c.init(); err != nil {
		udp.Close()
		return nil, fmt.Errorf("set up UDP socket: %w", err)
	}
	return c, nil
}

// Listen opens a server's socket on addr, a host and port.
func Listen(addr string) (*Conn, error) { return ListenWith(net.ListenConfig{}, addr) }

// ListenWith is Listen with options for the socket.
func ListenWith(lc net.ListenConfig, addr string) (*Conn, error) {
	pc, err := lc.ListenPacket(context.Background(), "udp", addr)
	if err != nil {
		return nil, err
	}
	return wrap(pc.(*net.UDPConn), true)
}

// ListenGroup opens up to n sockets on one address, so that several cores can
// read it. All datagrams from one source reach the same socket, in order.
// Where the system cannot share a port in that way, the group has one socket.
// Like Listen, it fails if the address is in use.
func ListenGroup(addr string, n int) ([]*Conn, error) {
	first, err := Listen(addr)
	if err != nil {
		return nil, err
	}
	group := []*Conn{first}
	for len(group) < n {
		next, err := first.sibling()
		if err != nil {
			break
		}
		group = append(group, next)
	}
	return group, nil
}

// Join has servers' sockets read by a loop, unless that is nil or the system does
// not allow it. Serve's handler then runs as an input task, and must not block.
// Join must come before any other use, and Serve must have returned before the
// loop is closed. On error the sockets are closed.
func Join(l *loop.Loop, conns ...*Conn) (err error) {
	for i := 0; i < len(conns) && l != nil && err == nil; i++ {
		err = conns[i].join(l)
	}
	if err != nil {
		for _, c := range conns {
			c.Close()
		}
	}
	return err
}

// LocalAddr returns the address that the socket is bound to.
func (c *Conn) LocalAddr() netip.AddrPort { return c.local }

// ReadFirst has Serve go on reading while datagrams wait, and not make way for other goroutines.
// It is for a socket that stands for the network in a process full of clients, and must precede Serve.
func (c *Conn) ReadFirst() { c.greedy = true }

// Serve passes each batch of arriving datagrams to handle, which may modify
// them but must not keep them. It returns nil once the socket is closed.
// Errors that only report an ICMP message are ignored, since anyone on the
// path can forge those.
func (c *Conn) Serve(handle func([]Packet)) error {
	if err := c.serve(handle); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// WriteTo sends one datagram. On a connected socket, to is the zero value.
func (c *Conn) WriteTo(p []byte, to netip.AddrPort) error {
	b := c.Batch()
	b.Add(p, to)
	return b.Send()
}

// Dropped counts the datagrams that could not be sent.
func (c *Conn) Dropped() uint64 { return c.dropped.Load() }

// Close closes the socket and ends Serve.
func (c *Conn) Close() error { return c.close() }

// Unmap rewrites an IPv4-mapped IPv6 address as IPv4, so that equal addresses
// compare equal.
func Unmap(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
