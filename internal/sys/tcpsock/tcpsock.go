// Package tcpsock makes a cut stream look like a failure on a real TCP socket,
// and a whole one look whole. Left alone, the kernel blurs the two in four ways:
//
//   - It closes a killed process's sockets with FIN. A Conn lingers zero from
//     the start, so that everything but Close ends in RST.
//   - A RST discards what is still queued. Drain waits for the queue first.
//   - It reports a reset only once. If a writer takes the error, the reader sees
//     EOF, so Read believes an EOF only if a FIN really arrived.
//   - It drops a byte that was sent as urgent data. A Conn keeps it in line.
//
// The kernel's counters are read on Linux only; see Exact and Proven.
package tcpsock

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"larchway.example/larchway/internal/sys/sockdiag"
	"larchway.example/larchway/internal/sys/sockerr"
)

const (
	maxPoll = 250 * time.Millisecond
	// cutGrace outlasts a delayed acknowledgement.
	cutGrace = 300 * time.Millisecond
)

// fadeGrace outlasts a fade of a few seconds in the peer's link, and the back-off after it.
var fadeGrace = 5 * time.Second

// ErrReset is returned in place of an EOF that no FIN caused.
var ErrReset = errors.New("connection reset by peer")

// A Socket is as a [net.TCPConn], though its calls need not block.
type Socket interface {
	io.ReadWriteCloser
	CloseWrite() error
	SetLinger(sec int) error
	SetReadBuffer(n int) error
	SetWriteBuffer(n int) error
}

// A Controller lends a socket's descriptor, as a [syscall.RawConn] does.
type Controller interface {
	Control(f func(fd uintptr)) error
}

// A Stream is a TCP connection that ends in RST unless Close is called. It is
// as safe for concurrent use as its Socket.
type Stream struct {
	tcp     Socket
	control Controller

	ackedAtStart uint64 // the kernel counts the SYN of a dialled socket
	read         atomic.Uint64
	written      atomic.Uint64
	writeClosed  atomic.Bool // once set, written is final
	finQueued    atomic.Bool // and the kernel took the FIN
	writeFailed  atomic.Bool
	sawEOF       atomic.Bool
	timedOut     atomic.Bool
	hadError     atomic.Bool // takeError has found one
	proven       Progress    // what Proven has found so far
}

// NewStream takes over tcp, which must not have been read or written yet.
// On error tcp is closed.
func NewStream(tcp Socket, control Controller) (*Stream, error) {
	c := &Stream{tcp: tcp, control: control}
	k, err := c.kernelState()
	if err = errors.Join(err, tcp.SetLinger(0), c.keepUrgentInline()); err != nil {
		tcp.Close()
		return nil, err
	}
	c.ackedAtStart = k.acked
	return c, nil
}

// Prepare is for a net.Dialer's Control function. A dial that is cancelled just
// after the peer accepted it closes its socket, and this makes that a reset too.
func Prepare(raw syscall.RawConn) (err error) {
	cerr := raw.Control(func(fd uintptr) { err = lingerZero(fd) })
	return errors.Join(cerr, err)
}

// Conn is a Stream whose calls block. One goroutine may read, one may write, and
// any may call the other methods.
type Conn struct {
	*Stream
	addressed
	raw syscall.RawConn
	// readable is the end of the last write before which a peer that had half-closed still held its socket.
	readable atomic.Uint64
	// least and most are what Bounds returns.
	least, most atomic.Uint64
}

// addressed is the rest of a [net.Conn]. It lacks ReadFrom and WriteTo, through
// which io.Copy would bypass the counters.
type addressed interface {
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Wrap is NewStream for a connection of the standard library's.
func Wrap(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		tcp.Close()
		return nil, err
	}
	stream, err := NewStream(socketOf(tcp, raw), raw)
	if err != nil {
		return nil, err
	}
	return &Conn{Stream: stream, addressed: tcp, raw: raw}, nil
}

// state is the kernel's view of a connection. Both counts include a FIN.
type state struct {
	acked, received uint64
	closed          bool // by a reset, a time-out or FINs both ways
	peerEnded       bool // its FIN has arrived; not known once closed
	inFlight        bool // something was sent and is not yet acknowledged
	unsent          bool // bytes wait for the peer's window
	probed          bool // a keep-alive has had no acknowledgement
	silent          bool // nothing has been heard since bytes were last sent

	sent      uint64 // bytes, each counted once
	resending bool   // some of them were lost
}

// assumedState stands in for a kernel that counts no bytes. One is acknowledged once the kernel has taken it.
func (c *Stream) assumedState() state {
	k := state{acked: c.Written(), closed: c.writeFailed.Load()}
	if c.writeClosed.Load() && !k.closed {
		k.acked++
	}
	return k
}

// Read returns io.EOF only if the peer sent a FIN.
func (c *Stream) Read(p []byte) (int, error) {
	n, err := c.tcp.Read(p)
	read := c.read.Add(uint64(n))
	c.noteFailure(err)
	if errors.Is(err, io.EOF) {
		if k, kerr := c.kernelState(); kerr != nil || k.closed && k.received != read+1 {
			err = ErrReset
		} else {
			c.sawEOF.Store(true)
		}
	}
	return n, err
}

// PeerEnded reports whether the peer's FIN has arrived, even if bytes before it
// are unread, or a reset has followed. After a reset it can miss the FIN while a
// Read is in progress.
func (c *Stream) PeerEnded() bool {
	k, err := c.kernelState()
	return c.sawEOF.Load() || err == nil && (k.peerEnded || k.closed && k.received == c.Received()+1)
}

// Received returns how many bytes have arrived, read or not. No Read may be in progress.
func (c *Stream) Received() uint64 { return c.read.Load() + c.Queued() }

// Backlogged reports whether written bytes wait for the peer to read.
func (c *Stream) Backlogged() bool {
	k, err := c.kernelState()
	return err == nil && k.unsent
}

func (c *Stream) keepUrgentInline() (err error) {
	cerr := c.control.Control(func(fd uintptr) { err = setUrgentInline(fd) })
	return errors.Join(cerr, err)
}

// Write implements io.Writer.
func (c *Stream) Write(p []byte) (int, error) {
	n, err := c.tcp.Write(p)
	c.written.Add(uint64(n))
	c.noteFailure(err)
	if errors.Is(err, sockerr.ConnReset) {
		c.writeFailed.Store(true)
	}
	return n, err
}

// Write notes for Cut whether the peer can still read, which its FIN does not say.
func (c *Conn) Write(p []byte) (int, error) {
	if c.PeerEnded() {
		if peer, ok := sockdiag.Peer(c); ok && !peer.Orphan {
			c.readable.Store(c.Written() + uint64(len(p)))
		}
	}
	return c.Stream.Write(p)
}

func (c *Stream) noteFailure(err error) {
	if err != nil && (errors.Is(err, sockerr.TimedOut) || errors.Is(err, sockerr.HostUnreachable) || errors.Is(err, sockerr.NetUnreachable)) {
		c.timedOut.Store(true)
	}
}

// TimedOut reports whether the connection ended because the peer fell silent, whichever
// call the kernel told. It takes a pending error, so Read must have failed or ended.
func (c *Stream) TimedOut() bool {
	c.takeError()
	return c.timedOut.Load()
}

// takeError notes the socket's pending error, which the kernel reports only once.
func (c *Stream) takeError() {
	var pending error
	_ = c.control.Control(func(fd uintptr) { pending = pendingError(fd) })
	if pending != nil {
		c.hadError.Store(true)
		c.noteFailure(pending)
	}
}

// Forgotten reports whether a peer that had sent its FIN, and had every byte, has reset a
// keep-alive. Its kernel does so a minute after it has closed, though nothing is amiss.
func (c *Stream) Forgotten() bool {
	k, err := c.kernelState()
	return err == nil && k.closed && k.probed && c.sawEOF.Load() && c.Confirmed() == c.Written() && !c.TimedOut()
}

// Written returns how many bytes finished calls to Write gave to the kernel.
func (c *Stream) Written() uint64 { return c.written.Load() }

// CloseWrite sends a FIN after the queued bytes. No Write may be in progress.
func (c *Stream) CloseWrite() error {
	c.writeClosed.Store(true)
	err := c.tcp.CloseWrite()
	if err == nil {
		c.finQueued.Store(true)
	}
	return err
}

// Progress says how far the peer's TCP has acknowledged what was written.
type Progress struct {
	Acked  uint64 // bytes; it never decreases
	End    bool   // our FIN was acknowledged too
	Closed bool   // the connection is over, so Acked and End are final
}

// Progress asks the kernel. It goes on working after the peer has reset the
// connection, and fails only after Close or Abort.
func (c *Stream) Progress() (Progress, error) {
	k, err := c.kernelState()
	if err != nil {
		return Progress{}, err
	}
	p := Progress{Acked: k.acked - c.ackedAtStart, Closed: k.closed}
	if c.writeClosed.Load() && p.Acked > c.Written() {
		p.Acked, p.End = c.Written(), true
	}
	return p, nil
}

// Confirmed returns how many bytes the peer has acknowledged, or zero once c is closed.
func (c *Stream) Confirmed() uint64 {
	p, _ := c.Progress()
	return p.Acked
}

// Drain waits until the peer has acknowledged every byte written, the
// connection is over or ctx ends, and returns the progress by then.
func (c *Conn) Drain(ctx context.Context) Progress {
	return c.await(ctx, func(p Progress) bool { return p.Acked >= c.Written() })
}

// WaitDelivered waits until the peer has acknowledged every byte and the FIN. It
// fails if the connection is over first, or ctx ends. A peer that closed long ago
// answers the FIN with a reset, which will do if it has every byte.
func (c *Conn) WaitDelivered(ctx context.Context) error {
	p := c.await(ctx, func(p Progress) bool { return p.End })
	if p.End || p.Closed && c.writeClosed.Load() && p.Acked == c.Written() && c.PeerEnded() {
		return nil
	}
	return cmp.Or(ctx.Err(), ErrReset)
}

// Cut is Abort, and returns how many bytes the peer has received. So that the
// count is exact, it first gives those in flight time to be acknowledged.
func (c *Conn) Cut() (received uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), fadeGrace)
	defer cancel()
	defer c.Abort() //nolint:errcheck // it fails only once closed
	_ = c.SetWriteDeadline(time.Unix(1, 0))
	began := time.Now()
	c.await(ctx, func(Progress) bool {
		k, err := c.kernelState()
		return err != nil || !k.inFlight || !k.silent && time.Since(began) > cutGrace
	})
	least, most := c.countReceived()
	c.least.Store(least)
	c.most.Store(most)
	if !Exact() {
		return most
	}
	return least
}

// Bounds returns the fewest and the most bytes that the peer can have received. It follows Cut, whose count is exact if they are equal.
func (c *Conn) Bounds() (least, most uint64) { return c.least.Load(), c.most.Load() }

func (c *Conn) countReceived() (least, most uint64) {
	if !Exact() { // the reset may drop any byte that the kernel has taken
		return 0, c.Written()
	}
	p, _ := c.Progress()
	k, _ := c.kernelState()
	if !k.closed || k.resending || !c.overLoopback() {
		return p.Acked, max(p.Acked, k.sent)
	}
	// A reset acknowledges nothing, but within one machine all that was sent before it had arrived.
	received := k.sent
	if c.PeerEnded() { // the last write may have caused the reset
		received = max(p.Acked, min(k.sent, c.readable.Load()))
	}
	return received, received
}

func (c *Conn) overLoopback() bool {
	peer, _ := c.RemoteAddr().(*net.TCPAddr)
	own, _ := c.LocalAddr().(*net.TCPAddr)
	return peer != nil && own != nil && (peer.IP.IsLoopback() || peer.IP.Equal(own.IP))
}

// await polls, since the kernel signals no acknowledgement.
func (c *Conn) await(ctx context.Context, done func(Progress) bool) Progress {
	var last Progress
	for wait := time.Millisecond; ; wait = min(wait+wait/2, maxPoll) {
		p, err := c.Progress()
		if err != nil {
			return last
		}
		if last = p; p.Closed || done(p) || ctx.Err() != nil {
			return p
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

// Abort closes the connection with a RST at once. Queued bytes are lost.
func (c *Stream) Abort() error { return c.tcp.Close() }

// Close ends the connection cleanly: the kernel sends what is queued, then a FIN.
func (c *Stream) Close() error {
	return errors.Join(c.tcp.SetLinger(-1), c.tcp.Close())
}

// SetReadBuffer fixes the kernel's receive buffer, which stops it growing by
// itself. Linux reserves twice n, and caps n at net.core.rmem_max.
func (c *Stream) SetReadBuffer(n int) error { return c.tcp.SetReadBuffer(n) }

// SetWriteBuffer is SetReadBuffer for sending; the cap is net.core.wmem_max.
func (c *Stream) SetWriteBuffer(n int) error { return c.tcp.SetWriteBuffer(n) }
