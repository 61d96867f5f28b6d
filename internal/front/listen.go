package front

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// MaxConns bounds the connections that one listener serves at once. Further
// ones wait in the kernel's backlog.
const MaxConns = 2048

// HandshakeTimeout is how long an application may take to say where it wants to go.
const HandshakeTimeout = 30 * time.Second

// Conn is an application's TCP connection.
type Conn struct {
	*tcpsock.Conn
	unread []byte
}

// Unread puts back bytes that a handshake read too far. It keeps p.
func (c *Conn) Unread(p []byte) { c.unread = append(p, c.unread...) }

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// WaitReadable implements Stream.
func (c *Conn) WaitReadable() error {
	if len(c.unread) > 0 {
		return nil
	}
	return c.Conn.WaitReadable()
}

// A Handler serves one connection. Unless it calls Close, the connection is
// reset when it returns.
type Handler func(ctx context.Context, c *Conn)

// Serve gives each connection on l to handle. When ctx ends it closes l, resets
// the connections, and returns once their handlers have.
func Serve(ctx context.Context, l *net.TCPListener, handle Handler) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	slots := make(chan struct{}, MaxConns)
	for {
		slots <- struct{}{}
		tcp, err := l.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely, until some connection ends
			<-slots
			time.Sleep(50 * time.Millisecond)
			continue
		}
		handlers.Go(func() {
			defer func() { <-slots }()
			sock, err := tcpsock.Wrap(tcp)
			if err != nil {
				return
			}
			abort := func() { _ = sock.Abort() }
			defer abort()
			defer context.AfterFunc(ctx, abort)()
			handle(client.WithSource(ctx, tcp.RemoteAddr().String()), &Conn{Conn: sock})
		})
	}
}

// Forward returns a Handler that joins every connection to one destination.
func Forward(network Network, to dest.Addr) Handler {
	return func(ctx context.Context, c *Conn) {
		if far, err := network.Dial(ctx, to); err == nil {
			Splice(ctx, c, far)
		}
	}
}

// Dismiss closes c cleanly after a last answer. It first reads for a moment what
// the application is still sending, since closing on unread bytes sends a RST,
// which could destroy the answer.
func (c *Conn) Dismiss() {
	_ = c.CloseWrite()
	_ = c.SetReadDeadline(time.Now().Add(2 * time.Second))
	_ = Copy(io.Discard, c, c.WaitReadable)
	c.Close()
}
