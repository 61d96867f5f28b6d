package egress

import (
	"context"
	"sync"
	"time"

	"larchway.example/larchway/internal/dest"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/tcpsock"
)

// abortGrace is how long an aborted stream's queued bytes may take to reach
// the destination. If they make it, the reset can state an exact offset.
const abortGrace = 500 * time.Millisecond

// Delivery says how much of an upload the destination has.
type Delivery struct {
	Bytes uint64 // acknowledged by its TCP
	Exact bool   // it can have received no more
	End   bool   // the FIN was acknowledged too
}

// Tunnel is a stream as its TCP sees it. No method may block for long. They are
// called from the TCP's own goroutines, never from its methods, and may still
// be called after Cut.
type Tunnel interface {
	// Dials returns what all the streams of a session share.
	Dials() *Dials

	// Room is how much the next Write may carry. After a zero, the TCP waits
	// for Writable.
	Room() int
	Write(p []byte) error
	CloseWrite()

	// Buffered is how much Read would return.
	Buffered() int
	// Read returns io.EOF at a clean end. After (0, nil), the TCP waits for
	// Readable.
	Read(p []byte) (int, error)

	// Borrow and Repay account for kernel buffers beyond TCPCost. Whatever is
	// outstanding when the socket closes is void.
	Borrow(n int) bool
	Repay(n int)

	// Progress reports what may be confirmed.
	Progress(Delivery)
	// Finished and Reset report that the socket is closed, after a clean end
	// both ways or otherwise. At most one of them is called.
	Finished(Delivery)
	Reset(session.Reason, Delivery)
}

// TCP is one stream's connection to its destination. Its methods do not wait
// for the network or call the Tunnel, so they may be called under its lock.
type TCP struct {
	egress *Egress
	tunnel Tunnel

	// ctx ends once the connection's fate is decided; whoever ends it reports.
	ctx    context.Context
	cancel context.CancelFunc

	writable, readable chan struct{}
	broken             chan struct{} // closed when the upload fails

	mu        sync.Mutex
	conn      *socket // nil until connected, and again once closed
	uploading bool    // the upload goroutine is running, or has ended for good
	writing   bool    // a Write is in progress, so Written is not final
	sawEOF    bool
	last      Delivery // final once conn is closed
}

// Connect starts to dial to, and then to move bytes both ways.
func (e *Egress) Connect(to dest.Addr, tunnel Tunnel) *TCP {
	t := &TCP{
		egress: e, tunnel: tunnel, last: Delivery{Exact: true},
		writable: make(chan struct{}, 1), readable: make(chan struct{}, 1), broken: make(chan struct{}),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	go t.connect(to)
	return t
}

func (t *TCP) connect(to dest.Addr) {
	if t.tunnel.Dials().await(t.ctx, t.egress.dials) != nil {
		return // whoever ended it reports
	}
	conn, err := t.egress.dial(t.ctx, to)
	if err != nil {
		t.fail(reasonFor(err))
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		_ = conn.Abort()
		return
	}
	t.conn, t.uploading = conn, true
	// A fresh goroutine does not inherit the stack that the dial grew.
	go t.download(conn)
	go t.upload(conn)
}

// Writable says that the tunnel may have room again.
func (t *TCP) Writable() { signal(t.writable) }

// Readable says that the tunnel has bytes, or an end, for the destination.
func (t *TCP) Readable() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.conn != nil && !t.uploading {
		t.uploading = true
		go t.upload(t.conn)
	} else {
		signal(t.readable)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Abort resets the destination once it has what was already written, or after
// a short grace, and then calls the Tunnel's Reset. It reports false, and does
// nothing, if the connection was already ending.
func (t *TCP) Abort(reason session.Reason) bool {
	conn, ok := t.decide()
	if !ok {
		return false
	}
	go func() {
		if conn != nil {
			ctx, cancel := context.WithTimeout(context.Background(), abortGrace)
			defer cancel()
			conn.Drain(ctx)
		}
		t.tunnel.Reset(reason, t.Cut())
	}()
	return true
}

// Cut closes the connection now, with a RST unless it had already ended cleanly
// both ways, and returns the last word on the upload.
func (t *TCP) Cut() Delivery {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cancel()
	if t.conn == nil {
		return t.last
	}
	p, err := t.conn.Progress()
	exact := err == nil && tcpsock.Exact && !t.writing && p.Acked == t.conn.Written()
	t.last = Delivery{Bytes: p.Acked, Exact: exact, End: p.End}
	if p.End && t.sawEOF {
		_ = t.conn.Close()
	} else {
		_ = t.conn.Abort()
	}
	t.conn = nil
	return t.last
}

// decide reports whether the caller is the first to end the connection.
func (t *TCP) decide() (*socket, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := t.ctx.Err() == nil
	t.cancel()
	return t.conn, first
}

func (t *TCP) fail(reason session.Reason) {
	if _, ok := t.decide(); ok {
		t.tunnel.Reset(reason, t.Cut())
	}
}
