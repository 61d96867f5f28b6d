package tls

import (
	"net"

	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/usertcp"
)

// Listener tunes the connections that ln accepts for a lossy link. It cannot
// wait to see which are carriers, since the handshake needs that the most.
func Listener(ln *net.TCPListener, door *login.Door) net.Listener { return tunedListener{ln, door} }

type tunedListener struct {
	*net.TCPListener
	door *login.Door
}

func (ln tunedListener) Accept() (net.Conn, error) {
	c, err := ln.AcceptTCP()
	if err != nil {
		return nil, err
	}
	if raw, err := c.SyscallConn(); err == nil {
		tune(raw)
	}
	return &caller{TCPConn: c, door: ln.door}, nil
}

// A caller is a connection that the web server has, and that may become a carrier.
type caller struct {
	*net.TCPConn
	door  *login.Door
	first [login.SignedPrefix]byte
	got   int // bytes of first

	answering bool // the next write answers a signed hello
	numbering usertcp.Numbering
}

func (c *caller) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if c.got < len(c.first) {
		c.got += copy(c.first[c.got:], b[:n])
	}
	return n, err
}

// WantsHTTP1 implements cover.Caller.
func (c *caller) WantsHTTP1() bool {
	c.answering = c.door.Signed(&c.first)
	return c.answering
}

func (c *caller) Write(b []byte) (int, error) {
	if c.answering {
		c.answering = false
		defer c.numbering.Watch(c.TCPConn)()
	}
	return c.TCPConn.Write(b)
}

// socketOf returns the socket of a connection that the web server has given up.
func socketOf(conn net.Conn) *socket {
	c, ok := conn.(*caller)
	if !ok {
		return newSocket(conn, relayWindow)
	}
	_ = c.SetKeepAlive(false) // it would wake a phone's radio
	s := newSocket(c.TCPConn, relayWindow)
	s.numbering = c.numbering.Learn(c.TCPConn)
	return s
}
