// Package sockets opens a node's listening sockets in such a way that another
// process can take them over. They are the same sockets in both, so whatever
// arrives during the change waits in the kernel.
package sockets

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"

	"larchway.example/larchway/internal/sys/udpio"
)

// A Set is one process's sockets. A nil one only opens them. It is safe for concurrent use.
type Set struct {
	released chan struct{} // closed once this process is the one that reads

	mu        sync.Mutex
	inherited []File // until Release or Drop
	open      []socket
	prepare   map[string]func(fd uintptr) error // by address
}

// A File is a socket on its way between processes.
type File struct {
	// Names are the address that was asked for and the one that was bound.
	Names []string
	*os.File
}

type socket struct {
	names []string
	syscall.Conn
}

// New returns the Set of a process that has no predecessor.
func New() *Set {
	s := Inherit(nil)
	s.Release()
	return s
}

// Inherit returns a Set that prefers files to new sockets, and on which nothing
// is read or accepted until Release.
func Inherit(files []File) *Set {
	return &Set{inherited: files, released: make(chan struct{}), prepare: map[string]func(uintptr) error{}}
}

// find returns the inherited sockets of a name, unless they are in use.
func (s *Set) find(name string) (files []File) {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.open, func(o socket) bool { return slices.Contains(o.names, name) && !o.closed() }) {
		return nil
	}
	for _, f := range s.inherited {
		if slices.Contains(f.Names, name) {
			files = append(files, f)
		}
	}
	if files == nil {
		s.dropLocked(func(f File) bool { return overlap(f.Names[0], name) })
	}
	return files
}

// overlap reports whether a socket of one name keeps one of another from being bound.
func overlap(a, b string) bool {
	x, errX := netip.ParseAddrPort(a[len("udp "):])
	y, errY := netip.ParseAddrPort(b[len("udp "):])
	if errX != nil || errY != nil {
		return false
	}
	samePort := a[0] == b[0] && x.Port() != 0 && x.Port() == y.Port()
	return samePort && (x.Addr().IsUnspecified() || y.Addr().IsUnspecified())
}

func (s *Set) dropLocked(unwanted func(File) bool) {
	s.inherited = slices.DeleteFunc(s.inherited, func(f File) bool {
		drop := unwanted(f)
		if drop {
			f.Close()
		}
		return drop
	})
}

// Drop closes the Set's own copies of what was inherited or kept.
func (s *Set) Drop() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropLocked(func(File) bool { return true })
}

func (s *Set) add(c syscall.Conn, names ...string) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = append(slices.DeleteFunc(s.open, socket.closed), socket{names, c})
	if udp, ok := c.(*udpio.Conn); ok {
		select {
		case <-s.released:
		default:
			udp.Pause(true)
		}
	}
}

func (s socket) control(f func(fd uintptr)) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(f)
}

func (s socket) closed() bool { return s.control(func(uintptr) {}) != nil }

// Control calls f for each open socket with a name, such as "udp 192.0.2.1:7000". A nil Set has none.
func (s *Set) Control(name string, f func(fd uintptr) error) (err error) {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.open {
		if slices.Contains(o.names, name) {
			_ = o.control(func(fd uintptr) { err = cmp.Or(err, f(fd)) }) // it may have been closed
		}
	}
	return err
}

// PrepareTCP has f called for each new listener at addr, before that is bound.
func (s *Set) PrepareTCP(addr string, f func(fd uintptr) error) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.prepare[addr] = f
}

func (s *Set) preparer(addr string) func(_, _ string, raw syscall.RawConn) error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.prepare[addr]
	if f == nil {
		return nil
	}
	return func(_, _ string, raw syscall.RawConn) (err error) {
		failed := raw.Control(func(fd uintptr) { err = f(fd) })
		return cmp.Or(failed, err)
	}
}

// ListenUDP is as udpio.ListenGroup. The sockets must be read by a loop.
func (s *Set) ListenUDP(addr string, n int) (conns []*udpio.Conn, err error) {
	for _, f := range s.find("udp " + addr) {
		conn, err := udpio.FromFile(f.File)
		if err != nil {
			return nil, err
		}
		conns = append(conns, conn)
	}
	if conns == nil {
		conns, err = udpio.ListenGroup(addr, n)
	}
	for _, c := range conns {
		s.add(c, "udp "+addr)
	}
	return conns, err
}

// ListenTCP returns a listener that must be passed through Hold before it is used.
func (s *Set) ListenTCP(addr string) (*net.TCPListener, error) {
	var (
		ln  net.Listener
		err error
	)
	if files := s.find("tcp " + addr); files != nil {
		ln, err = net.FileListener(files[0].File)
	} else {
		var lc net.ListenConfig
		lc.Control = s.preparer(addr)
		lc.SetMultipathTCP(false) // its sockets refuse the tls carrier's options
		ln, err = lc.Listen(context.Background(), "tcp", addr)
	}
	if err != nil {
		return nil, err
	}
	tcp := ln.(*net.TCPListener)
	s.add(tcp, "tcp "+addr, "tcp "+tcp.Addr().String())
	return tcp, nil
}

// Listen is ListenTCP and Hold.
func (s *Set) Listen(addr string) (net.Listener, error) {
	ln, err := s.ListenTCP(addr)
	if err != nil {
		return nil, err
	}
	return s.Hold(ln), nil
}

// Hold returns a listener that accepts nothing until Release.
func (s *Set) Hold(ln net.Listener) net.Listener {
	if s == nil {
		return ln
	}
	closed := make(chan struct{})
	return &heldListener{ln, s.released, closed, sync.OnceFunc(func() { close(closed) })}
}

type heldListener struct {
	net.Listener
	released, closed <-chan struct{}
	close            func()
}

func (l *heldListener) Accept() (net.Conn, error) {
	select {
	case <-l.released:
	case <-l.closed:
	}
	return l.Listener.Accept()
}

func (l *heldListener) Close() error {
	defer l.close()
	return l.Listener.Close()
}

// Release begins to read and accept, and closes what was inherited in vain.
func (s *Set) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.released)
	for _, o := range s.open {
		if udp, ok := o.Conn.(*udpio.Conn); ok {
			udp.Pause(false)
		}
	}
	s.dropLocked(func(File) bool { return true })
}

// Yield leaves all that arrives from now on to the process that has the same
// sockets. Those for UDP can still send.
func (s *Set) Yield() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.open {
		switch c := o.Conn.(type) {
		case *udpio.Conn:
			c.Pause(true)
		case *net.TCPListener:
			c.Close()
		}
	}
}
