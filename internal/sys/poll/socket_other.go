//go:build !linux

package poll

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// An arrival is the outcome of one read, or a datagram to send.
type arrival struct {
	data []byte
	peer netip.AddrPort
	err  error
}

// socket is what TCP and UDP share: a goroutine that reads ahead.
type socket struct {
	notify   atomic.Pointer[func()]
	arrivals chan arrival
	closed   chan struct{}
}

func (s *socket) start(size int, notify func(), read func([]byte) (int, netip.AddrPort, error)) {
	s.arrivals, s.closed = make(chan arrival, 1), make(chan struct{})
	s.notify.Store(&notify)
	go func() {
		for buf := make([]byte, size); ; {
			n, from, err := read(buf)
			select {
			case s.arrivals <- arrival{bytes.Clone(buf[:n]), from, err}:
				(*s.notify.Load())()
			case <-s.closed:
				return
			}
		}
	}()
}

func (s *socket) next() arrival {
	select {
	case a := <-s.arrivals:
		return a
	default:
		return arrival{err: ErrWouldBlock}
	}
}

// TCP is a connection with a goroutine that reads, and at times one that writes.
type TCP struct {
	*net.TCPConn
	socket
	unread  arrival
	writing atomic.Bool
	written atomic.Pointer[error] // the outcome of the write, once it is over
}

// AdoptTCP takes over conn.
func (*Set) AdoptTCP(conn *net.TCPConn, notify func()) (*TCP, error) {
	c := &TCP{TCPConn: conn}
	var ended error // a read after the end could take the error of a later reset from the socket's owner
	c.start(8<<10, notify, func(p []byte) (n int, _ netip.AddrPort, _ error) {
		if ended == nil {
			n, ended = conn.Read(p)
		}
		return n, netip.AddrPort{}, ended
	})
	return c, nil
}

// Control lends the socket's descriptor.
func (c *TCP) Control(f func(fd uintptr)) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(f)
}

// Readable reports whether a read may find something. If not, notify will be called.
func (c *TCP) Readable() bool { return len(c.unread.data) > 0 || len(c.arrivals) > 0 }

// Empty reports whether no bytes wait to be read.
func (c *TCP) Empty() bool { return !c.Readable() }

// Read is as an [io.Reader]'s, for a p that is not empty.
func (c *TCP) Read(p []byte) (int, error) {
	if len(c.unread.data) == 0 {
		c.unread = c.next()
	}
	n := copy(p, c.unread.data)
	c.unread.data = c.unread.data[n:]
	return n, c.unread.err
}

// Write counts bytes only once the kernel has them: it returns ErrWouldBlock
// and takes none, until it is called again with the same bytes after notify.
func (c *TCP) Write(p []byte) (int, error) {
	if err := c.written.Swap(nil); err != nil {
		c.writing.Store(false)
		if *err != nil {
			return 0, *err
		}
		return len(p), nil
	}
	if !c.writing.Swap(true) {
		go func(p []byte) {
			_, err := c.TCPConn.Write(p)
			c.written.Store(&err)
			(*c.notify.Load())()
		}(bytes.Clone(p))
	}
	return 0, ErrWouldBlock
}

// Ended cannot tell on this system, and leaves the question to the caller.
func (*TCP) Ended() bool { return true }

// PeerEnded cannot tell on this system.
func (*TCP) PeerEnded() bool { return false }

// Close closes the socket.
func (c *TCP) Close() error {
	close(c.closed)
	return c.TCPConn.Close()
}

// UDP is an unconnected socket with a goroutine each way.
type UDP struct {
	*net.UDPConn
	socket
	outgoing chan arrival
}

// AdoptUDP takes over conn. Nobody is notified at first.
func (*Set) AdoptUDP(conn *net.UDPConn) (*UDP, error) {
	c := &UDP{UDPConn: conn, outgoing: make(chan arrival, 64)}
	c.start(1<<16, func() {}, conn.ReadFromUDPAddrPort)
	go func() {
		for a := range c.outgoing {
			_, _ = conn.WriteToUDPAddrPort(a.data, a.peer)
		}
	}()
	return c, nil
}

// Age is not known on this system.
func (*UDP) Age() time.Duration { return 0 }

// Notify replaces the socket's notify function.
func (c *UDP) Notify(notify func()) { c.notify.Store(&notify) }

// Readable reports whether a read may find something. If not, notify will be called.
func (c *UDP) Readable() bool { return len(c.arrivals) > 0 }

// ReadFrom takes one datagram, of which it drops what does not fit.
func (c *UDP) ReadFrom(p []byte) (int, netip.AddrPort, error) {
	a := c.next()
	return copy(p, a.data), a.peer, a.err
}

// WriteTo drops the datagram if too many wait.
func (c *UDP) WriteTo(p []byte, to netip.AddrPort) {
	select {
	case c.outgoing <- arrival{data: bytes.Clone(p), peer: to}:
	default:
	}
}

// Close closes the socket.
func (c *UDP) Close() error {
	close(c.closed)
	close(c.outgoing)
	return c.UDPConn.Close()
}
