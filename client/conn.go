package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// openDelay is how long a new stream waits for its first bytes, so that both
// travel in one packet. It delays only protocols in which the server speaks first.
const openDelay = 2 * time.Millisecond

// A Conn is one stream. Its methods may be called concurrently.
//
// Read returns io.EOF only if the destination ended the stream cleanly. If the
// stream was cut, Read returns all that arrived and then a *ResetError, as does
// Write.
type Conn struct {
	deadlines
	to      dest.Addr
	source  string
	user    session.User
	writing sync.Mutex // keeps the bytes of one Write together

	// Client.mu guards the rest.
	stream        *session.Stream // nil until opened
	opener        *time.Timer
	closed        bool
	period        int64 // the crowd's last in which it was busy
	read, written uint64
	ending
}

var _ net.Conn = (*Conn)(nil)

// DialContext opens a stream to address, "host:port", over network "tcp",
// "tcp4" or "tcp6", which are all alike. It returns a *Conn at once, without a
// round trip, so a destination that cannot be reached shows as a *ResetError
// from Read.
func (c *Client) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	fail := func(err error) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Net: network, Err: err} }
	if network != "tcp" && network != "tcp4" && network != "tcp6" {
		return fail(net.UnknownNetworkError(network))
	}
	to, err := dest.Parse(address)
	if err != nil {
		return fail(err)
	}
	if to.IsLookUp() {
		return fail(errPortZero)
	}
	conn, err := c.dial(ctx, to)
	if err != nil {
		return fail(err)
	}
	return conn, nil
}

func (c *Client) dial(ctx context.Context, to dest.Addr) (*Conn, error) {
	conn := &Conn{deadlines: deadlines{client: c}, to: to, user: userOf(ctx)}
	conn.source, _ = ctx.Value(sourceKey{}).(string)

	now := c.lock()
	defer c.unlock(now)
	if err := cmp.Or(ctx.Err(), c.pilot.Admit(now)); err != nil {
		return nil, err
	}
	if !c.connPlaces.admits(conn.user) {
		c.releaseLingeringLocked(now, conn.user)
	}
	if !c.connPlaces.take(now, conn.user) {
		return nil, ErrTooManyStreams
	}
	c.conns[conn] = struct{}{}
	conn.opener = time.AfterFunc(openDelay, func() {
		now := c.lock()
		defer c.unlock(now)
		conn.openLocked(now)
	})
	return conn, nil
}

// openLocked opens the stream if that is still to be done, and reports whether there is one.
func (c *Conn) openLocked(now pilot.Time) bool {
	if c.stream != nil || c.ended {
		return c.stream != nil
	}
	c.opener.Stop()
	stream, err := c.client.pilot.Open(now, c.opening())
	if err != nil {
		c.abortLocked(now, session.ReasonRevoked) // Close leaves no Conn unopened
		return false
	}
	c.stream, stream.User = stream, c
	stream.SetUser(c.user)
	stream.SetFloors(session.StreamFloor, receiveFloor(c.client.config.MemoryLimit, len(c.client.conns)))
	c.readers.wake() // so that they ask the stream, which only then tells of arrivals
	return true
}

func (c *Conn) handleLocked(kind session.EventKind) {
	switch kind {
	case session.StreamReadable:
		c.readers.wake()
	case session.StreamWritable:
		c.writers.wake()
	case session.StreamReset:
		c.resetLocked(c.stream.Err())
	case session.StreamDoomed:
		c.doom = c.publicError(c.stream.Doom())
		c.done.release()
		c.settled.release()
	case session.StreamDelivered:
		c.deliveredLocked()
	case session.StreamWhole, session.StreamDone:
		c.endLocked()
	}
}

// translate turns the core's errors into this package's.
func (c *Conn) translate(err error) error {
	if reset, ok := errors.AsType[*session.ResetError](err); ok {
		return c.publicError(reset)
	}
	return err
}

// usable returns why a read or write cannot go on, apart from the stream's own state.
func (c *Conn) usable(w *waiter) error {
	switch {
	case c.closed:
		return net.ErrClosed
	case w.expired:
		return os.ErrDeadlineExceeded
	case c.stream == nil && c.reset != nil:
		return c.reset
	}
	return nil
}

// Read reads what the destination has sent.
func (c *Conn) Read(p []byte) (int, error) {
	now := c.client.lock()
	defer func() { c.client.unlock(now) }()
	for {
		if err := c.usable(&c.readers); err != nil || len(p) == 0 {
			return 0, err
		}
		if c.stream != nil {
			if n, err := c.stream.Read(now, p); n > 0 || err != nil {
				c.read += uint64(n)
				c.countLocked(now)
				return n, c.translate(err)
			}
		}
		now = c.readers.wait(c.client)
	}
}

// WaitReadable waits until Read would not, so that a caller with many quiet
// streams need hold no buffer for each. It returns any error that Read would,
// except the stream's end.
func (c *Conn) WaitReadable() error {
	now := c.client.lock()
	defer func() { c.client.unlock(now) }()
	for {
		if err := c.usable(&c.readers); err != nil {
			return err
		}
		if c.stream != nil {
			if c.stream.Readable() > 0 {
				return nil
			}
			if _, err := c.stream.Read(now, nil); err != nil {
				return nil
			}
		}
		now = c.readers.wait(c.client)
	}
}

// Write waits until all of p is buffered for sending. After a deadline it
// returns how much was, and the stream remains usable.
func (c *Conn) Write(p []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	now := c.client.lock()
	defer func() { c.client.unlock(now) }()
	for {
		if !c.closed {
			c.openLocked(now)
		}
		if err := c.usable(&c.writers); err != nil {
			return written, err
		}
		c.countLocked(now)
		n, err := c.stream.Write(now, p[written:])
		c.written += uint64(n)
		if written += n; err != nil || written == len(p) {
			return written, c.translate(err)
		}
		if n > 0 {
			c.client.driver.Drive(now) // which may itself make room, so ask again
			continue
		}
		now = c.writers.wait(c.client)
	}
}

// WaitWritable waits until Write would take n bytes without waiting, for some
// n above zero. A proxy that reads no more than that from its source holds no
// data outside the Client's memory limit.
func (c *Conn) WaitWritable() (n int, err error) {
	now := c.client.lock()
	defer func() { c.client.unlock(now) }()
	for {
		if err := c.usable(&c.writers); err != nil {
			return 0, err
		}
		if c.stream == nil {
			return session.StreamFloor, nil
		}
		if _, err := c.stream.Write(now, nil); err != nil {
			return 0, c.translate(err)
		}
		if n := c.stream.Room(); n > 0 {
			return n, nil
		}
		now = c.writers.wait(c.client)
	}
}

// CloseWrite ends the upload cleanly. Reading goes on.
func (c *Conn) CloseWrite() error {
	now := c.client.lock()
	defer c.client.unlock(now)
	if c.closed {
		return net.ErrClosed
	}
	c.openLocked(now)
	if c.reset != nil {
		return c.reset
	}
	c.stream.CloseWrite(now)
	c.writers.wake()
	return nil
}

// LocalAddr returns the unspecified address, since the real one is at the exit.
func (c *Conn) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

// RemoteAddr returns the address that was dialled.
func (c *Conn) RemoteAddr() net.Addr { return c.to }
