package front

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// maxUnsent is what an application's socket holds while the application does not
// read. The kernel would take megabytes for each, outside the client's memory limit.
const maxUnsent = 128 << 10

// acceptLull is how often a stop looks whether the listener's queue is empty.
const acceptLull = 20 * time.Millisecond

// HandshakeTimeout is how long an application may take to say where it wants to go.
const HandshakeTimeout = 30 * time.Second

// Conn is an application's TCP connection.
type Conn struct {
	*tcpsock.Conn
	// HandshakeBy is when HandshakeTimeout runs out.
	HandshakeBy time.Time

	user    atomic.Value
	unread  []byte
	intake  tcpsock.Intake
	window  windowWatch
	crowded bool // see Via
	remote  bool // see Listener
	whole   bool
	behind  sync.WaitGroup       // earlier uploads that may still be cut, which a clean end waits for
	cut     atomic.Bool          // one of them was
	lent    sync.Mutex           // held while a Pair owns its ending
	pair    atomic.Pointer[Pair] // that one

	stopping context.Context
	stopped  context.Context // ends when a stop has given the connection up
	giveUp   context.CancelFunc
	disarm   func() // keeps a stop from doing so
}

// arm has a stop reset c. An application that may have written a message and closed
// first gets stopGrace, for the handler to find that a stream.
func (c *Conn) arm() {
	armed, disarm := context.WithCancel(context.Background())
	unwatch := context.AfterFunc(c.stopping, func() {
		for ctxtime.Sleep(armed, uploadLull) {
			if !c.PeerEnded() && c.Queued() == 0 {
				c.giveUp()
				return
			}
		}
	})
	keep := context.AfterFunc(c.stopped, func() { _ = c.Abort() })
	c.disarm = func() { unwatch(); keep(); disarm() }
}

// Dial opens a stream for c. Unlike n's own, it goes on into a stop for as long as c does.
func (c *Conn) Dial(ctx context.Context, n Network, to dest.Addr) (Stream, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(c.stopped, cancel)()
	if err := c.stopped.Err(); err != nil {
		return nil, err
	}
	return c.Via(n).Dial(ctx, to)
}

// lend leaves it to a Pair to end c if the client stops.
func (c *Conn) lend(to *Pair) (giveBack func()) {
	c.lent.Lock()
	c.disarm()
	c.pair.Store(to)
	return func() { c.pair.Store(nil); c.arm(); c.lent.Unlock() }
}

// reportCut resets c for an earlier upload that was cut, once it has any later answer.
func (c *Conn) reportCut() {
	c.lent.Lock()
	defer c.lent.Unlock()
	_ = c.drainAndAbort()
}

func (c *Conn) drainAndAbort() error {
	if p := c.pair.Load(); p == nil {
		c.Drain(c.stopping)
	} else if !p.Drain() {
		return net.ErrClosed // the Pair cuts it, and states how far it got
	}
	return c.Abort()
}

// Close ends the connection cleanly.
func (c *Conn) Close() error {
	c.behind.Wait()
	if c.cut.Load() {
		return c.drainAndAbort()
	}
	c.whole = true
	return c.Conn.Close()
}

// CloseWrite sends a FIN after the queued bytes.
func (c *Conn) CloseWrite() error {
	c.behind.Wait()
	if c.cut.Load() {
		return c.drainAndAbort()
	}
	return c.Conn.CloseWrite()
}

// SetUser notes the user name that the application gave.
func (c *Conn) SetUser(name string) { c.user.Store(name) }

// IsUser reports whether it gave this one. Any goroutine may ask.
func (c *Conn) IsUser(name string) bool { return c.user.Load() == name }

// Whole reports whether the handler has called Close.
func (c *Conn) Whole() bool { return c.whole }

// Unread puts back bytes that a handshake read too far. It keeps p.
func (c *Conn) Unread(p []byte) { c.unread = append(p, c.unread...) }

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.intake.Read(c.Conn, p)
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

// A Listener says how many connections to serve at once.
type Listener struct {
	Most int
	// Crowded, if set, is called for each that is refused, because of Most or for want of descriptors.
	Crowded func()
	// Remote says that the callers are on other machines, so that this one is not searched for their sockets.
	Remote bool
}

// Serve is that of a Listener with room for MaxConns.
func Serve(ctx context.Context, l *net.TCPListener, handle Handler) {
	Listener{Most: MaxConns}.Serve(ctx, l, handle)
}

// Serve gives each connection on l to handle. When ctx ends it takes those that are
// queued and closes l. It resets the connections that have no upload to finish, and
// returns once the handlers have.
func (room Listener) Serve(ctx context.Context, l *net.TCPListener, handle Handler) {
	stopped, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(stopGrace, giveUp)
		for ctxtime.Sleep(stopped, acceptLull) && tcpsock.Backlog(l) > 0 {
		}
		l.Close()
	})()
	tcpsock.SmallSegments(l)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	var open atomic.Int64
	for {
		tcp, err := l.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // the whole system is out of descriptors, most likely
			time.Sleep(50 * time.Millisecond)
			continue
		}
		raw, _ := tcp.SyscallConn() // it fails only once closed
		sock, err := tcpsock.Wrap(tcp)
		if err != nil {
			continue
		}
		crowded := open.Load() >= int64(room.Most) || !leaves(raw, ownDescriptors+spareConns)
		if crowded && room.Crowded != nil {
			room.Crowded()
		}
		if open.Load() >= int64(room.Most+spareConns) || !leaves(raw, ownDescriptors) {
			_ = sock.Abort()
			continue
		}
		open.Add(1)
		c := &Conn{Conn: sock, HandshakeBy: time.Now().Add(HandshakeTimeout), stopping: ctx, crowded: crowded, remote: room.Remote}
		handlers.Go(func() {
			defer open.Add(-1)
			_ = c.LimitUnsent(maxUnsent)
			_ = tcp.SetKeepAliveConfig(keepAlive)
			c.stopped, c.giveUp = context.WithCancel(stopped)
			defer c.giveUp()
			c.arm()
			handle(client.WithSource(ctx, tcp.RemoteAddr().String()), c)
			c.disarm()
			_ = c.Abort()
		})
	}
}

// Forward returns a Handler that joins every connection to one destination.
func Forward(network Network, to dest.Addr) Handler {
	return func(ctx context.Context, c *Conn) {
		if far, err := c.Dial(ctx, network, to); err == nil {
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
