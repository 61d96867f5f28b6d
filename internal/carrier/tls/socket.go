package tls

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/usertcp"
)

const (
	// The peer of an adopted connection may send so far beyond a hole.
	relayWindow, clientWindow = 1 << 20, 4 << 20
	// maxAdopted is what the helper gives one user. A relay's max-carriers is the limit that counts.
	maxAdopted = 1 << 17
	// The helper is asked again after so long, if the connection was busy and if it was not.
	retryBusy, retryHelper = 2 * time.Second, time.Minute
	// closeWait is how long a FIN may go unacknowledged before the kernel stops resending it.
	closeWait = time.Second
)

// A socket is a carrier's TCP connection. It begins in the kernel, and moves to
// user space if the link loses packets and a helper runs.
type socket struct {
	net.Conn
	raw   syscall.RawConn // nil if the system gives none
	meter carrier.Meter
	own   atomic.Pointer[usertcp.Conn]
	cutter

	// These are the writer's.
	adoptions   *share.Quota[netip.Prefix] // nil if it cannot move
	window      int
	numbering   usertcp.Numbering
	askAt       time.Duration
	expectsLoss bool // before it has seen any

	mu     sync.Mutex
	closed bool
	ended  bool // receive has returned
}

func newSocket(c net.Conn, window int) *socket {
	s := &socket{Conn: c, window: window}
	if tcp, ok := c.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn()
	}
	return s
}

func (s *socket) inKernel() bool { return s != nil && s.raw != nil && s.own.Load() == nil }

func (s *socket) source() netip.Prefix { return share.Source(addrPort(s.RemoteAddr()).Addr()) }

// leaveKernel tries to move the connection, and reports whether it just has.
// Nothing may be written meanwhile.
func (s *socket) leaveKernel() bool {
	if s.adoptions == nil || !s.inKernel() || clock() < s.askAt {
		return false
	}
	s.askAt = clock() + retryHelper
	if !s.adoptions.Take(s.source(), 1) {
		return false
	}
	own, err := usertcp.Adopt(s.Conn.(*net.TCPConn), s.window, s.numbering)
	if errors.Is(err, usertcp.ErrBusy) {
		s.askAt = clock() + retryBusy
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && (s.closed || s.ended) {
		own.Abort()
		err = net.ErrClosed
	}
	if err != nil {
		s.adoptions.Release(s.source(), 1)
		return false
	}
	own.Set(usertcp.Settings{Segment: s.safeSegment()})
	s.own.Store(own)
	_ = s.SetReadDeadline(time.Now()) // which tells the reader
	return true
}

// receive hands over the stream's bytes from here on, each once and with its offset.
func (s *socket) receive(deliver func(offset int64, data []byte) error) error {
	offset, err := s.receiveFromKernel(deliver)
	s.mu.Lock()
	own := s.own.Load()
	s.ended = true
	s.mu.Unlock()
	if own == nil {
		return err
	}
	defer s.adoptions.Release(s.source(), 1)
	return own.Receive(offset, func(offset int64, data []byte) error {
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		s.meter.Received(len(data))
		return deliver(offset, data)
	})
}

// receiveFromKernel waits with a small buffer, and borrows a large one while there is more.
func (s *socket) receiveFromKernel(deliver func(int64, []byte) error) (offset int64, err error) {
	read := func(buf []byte) (full bool) {
		var n int
		if n, err = s.Read(buf); n > 0 {
			err = deliver(offset, buf[:n])
			offset += int64(n)
		} else if errors.Is(err, syscall.EPERM) {
			err = nil // the helper is looking at it
		}
		return err == nil && n == len(buf)
	}
	for small := make([]byte, carrier.MaxMessage+lengthSize+recordOverhead); err == nil; {
		if read(small) {
			large := scratch.Get().(*[2 * maxBundle]byte)
			for read(large[:]) {
			}
			scratch.Put(large)
		}
	}
	return offset, err
}

func (s *socket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.meter.Received(max(n, 0))
	return n, err
}

func (s *socket) Write(b []byte) (n int, err error) {
	if own := s.own.Load(); own != nil {
		n, err = own.Write(b)
	} else if s.apart {
		n, err = s.writeApart(b)
	} else if s.cutting() {
		n, err = s.writeCut(b)
	} else {
		n, err = s.Conn.Write(b)
	}
	s.meter.Sent(n)
	return n, err
}

// whileOpen calls f unless the socket is closed, and keeps it from closing meanwhile.
func (s *socket) whileOpen(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		f()
	}
}

// Close ends a connection that works with a FIN, as a browser would. One that
// is stuck is reset, or the kernel would go on resending for it. It does not wait.
func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	if own := s.own.Load(); own != nil {
		return own.Close()
	}
	tcp, ok := s.Conn.(*net.TCPConn)
	if !ok {
		return s.Conn.Close()
	}
	_ = tcp.SetLinger(0)
	if !settled(s.raw) || tcp.CloseWrite() != nil {
		return tcp.Close()
	}
	// Once both ends have sent a FIN, closing sends nothing more.
	_ = tcp.SetDeadline(time.Now())
	time.AfterFunc(closeWait, func() { tcp.Close() })
	return nil
}
