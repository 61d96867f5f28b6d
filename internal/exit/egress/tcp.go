package egress

import (
	"context"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/poll"
	"larchway.example/larchway/internal/sys/tcpsock"
	"larchway.example/larchway/internal/sys/udpio"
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

// A Lender pays for kernel buffers beyond a socket's fixed charge. Whatever is
// outstanding when the socket closes is void.
type Lender interface {
	Borrow(n int) bool
	Repay(n int)
}

// An Offer is a reason to let a destination send more.
type Offer uint8

// The offers, by the window that they lead to.
const (
	FirstWindow Offer = iota // the usual window, in the handshake, before any byte has moved
	UsualWindow              // for a stream that has bytes to move
	LargeWindow              // more than that, for a fast or far destination
)

// A Guarantor answers for the windows that a connection offers, which cannot be taken back.
type Guarantor interface {
	// MayOffer is asked before a window grows by n bytes.
	MayOffer(offer Offer, n int) bool
	// Promise states how many bytes the destination may still send beyond what is paid for,
	// in place of the last such figure. It cannot be refused. Closing the socket brings it to zero.
	Promise(n int)
}

// Tunnel is a stream as its TCP sees it. Wake, Dials and UserNumber may be called at any
// time, from any goroutine. The rest are called only from Connect, Serve and Cut.
type Tunnel interface {
	// Wake asks for a call to Serve.
	Wake()
	// Dials returns what all the streams of a session share.
	Dials() *Dials
	// UserNumber returns whose stream it is, in a session that several people share.
	UserNumber() share.User

	// Room is how much the next Write may carry. After a zero, the TCP waits
	// for Writable.
	Room() int
	Write(p []byte) error
	// WriteLast needs no room. It is for what is left in a socket that is about to
	// be closed, whose buffer it replaces.
	WriteLast(p []byte) error
	CloseWrite()

	// Buffered is how much Read would return.
	Buffered() int
	// Read returns io.EOF at a clean end. After (0, nil), the TCP waits for
	// Readable.
	Read(p []byte) (int, error)

	// Widen asks for WideCost on top of TCPCost, which pays for buffers of the usual
	// size. Narrow offers it back. Each reports whether that was done.
	Widen() bool
	Narrow() bool
	Lender
	Guarantor

	// Progress reports what may be confirmed.
	Progress(Delivery)
	// Finished and Reset report that the socket is closed, after a clean end
	// both ways or otherwise. At most one of them is called.
	Finished(Delivery)
	Reset(session.Reason, Delivery)
}

// A socket is a connection to a destination.
type socket struct {
	*tcpsock.Stream
	polled *poll.TCP
	claim  portClaim
}

// TCP is one stream's connection to its destination. It is for one goroutine at
// a time, never waits, and moves bytes only in Serve.
type TCP struct {
	egress  *Egress
	tunnel  Tunnel
	to      dest.Addr
	lookUp  *lookUp  // set if the stream is one, and then it has nothing else
	listing *listing // likewise
	caller  *caller  // nil unless the dial waits for the operator's pass
	dial    *dial    // nil once it is over
	sock    *socket  // nil until connected, and again once closed
	last    Delivery

	down    downloader
	up      uploader
	buffers buffers

	// Once ending is set no more bytes move, and the reset comes by abortAt.
	ending  bool
	reason  session.Reason
	abortAt session.Time
}

// A dial is the part of a connection that waits, on a goroutine of its own.
type dial struct {
	cancel context.CancelFunc

	mu        sync.Mutex
	sock      *socket
	err       error
	abandoned bool
}

// Connect starts to dial to, or to look it up if that is what it asks for.
func (e *Egress) Connect(to dest.Addr, tunnel Tunnel) *TCP {
	if after, ok := to.AsksForDomestic(); ok {
		return &TCP{tunnel: tunnel, listing: e.startListing(after, tunnel), last: Delivery{Exact: true}}
	}
	if to.IsLookUp() {
		return &TCP{tunnel: tunnel, lookUp: e.startLookUp(to.Name, tunnel), last: Delivery{Exact: true}}
	}
	t := &TCP{egress: e, tunnel: tunnel, to: to, last: Delivery{Exact: true}, abortAt: session.Never}
	if port, needs := e.needsPass(to); needs {
		t.caller = &caller{port: port, deadline: session.Never}
		tunnel.Wake()
		return t
	}
	t.startDial(func(ctx context.Context, who member, wide bool) (*net.TCPConn, error) {
		return e.dialTCP(ctx, who, to, wide)
	})
	return t
}

type dialFunc func(ctx context.Context, who member, wide bool) (*net.TCPConn, error)

func (t *TCP) startDial(open dialFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	e, tunnel := t.egress, t.tunnel
	d := &dial{cancel: cancel}
	wide := tunnel.MayOffer(FirstWindow, usualReceive-narrowReceive) && tunnel.Widen()
	t.dial, t.buffers.wide = d, wide
	go func() {
		sock, err := e.connect(ctx, open, tunnel, wide)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.sock, d.err = sock, err
		if !d.abandoned {
			tunnel.Wake()
		} else if err == nil {
			_ = sock.Abort()
			e.tcpPorts.release(sock.claim)
		}
	}()
}

func (e *Egress) connect(ctx context.Context, open dialFunc, tunnel Tunnel, wide bool) (*socket, error) {
	if err := tunnel.Dials().await(ctx, tunnel.UserNumber(), e.dials); err != nil {
		return nil, err
	}
	who := member{Holder: tunnel.Dials().Account, User: tunnel.UserNumber()}
	conn, err := open(ctx, who, wide)
	if err != nil {
		return nil, err
	}
	return e.adopt(conn, who, tunnel.Wake)
}

func (e *Egress) adopt(conn *net.TCPConn, who member, wake func()) (*socket, error) {
	claim := portClaim{who, udpio.Unmap(conn.RemoteAddr().(*net.TCPAddr).AddrPort())}
	polled, err := e.cfg.Sockets.AdoptTCP(conn, wake)
	if err != nil {
		return nil, err
	}
	stream, err := tcpsock.NewStream(polled, polled)
	if err != nil {
		return nil, err
	}
	e.tcpPorts.charge(claim)
	return &socket{stream, polled, claim}, nil
}

// finishDial takes the dial's outcome, if it has one. If not and giveUp is set, it never will.
func (t *TCP) finishDial(giveUp bool) error {
	d := t.dial
	d.mu.Lock()
	defer d.mu.Unlock()
	d.abandoned = giveUp
	if d.sock == nil && d.err == nil && !giveUp {
		return nil
	}
	d.cancel()
	t.dial = nil
	if d.err == nil {
		t.sock = d.sock
	}
	return d.err
}

// Writable says that the tunnel may have room again. Serve must follow.
func (t *TCP) Writable() { t.down.stalled = false }

// Readable says that the tunnel has bytes, or an end, for the destination. Serve must follow.
func (t *TCP) Readable() { t.up.drained = false }

// Serve moves what bytes it can, and returns when it must be called again if
// there has been no Wake by then.
func (t *TCP) Serve(now session.Time) (next session.Time) {
	if t.lookUp != nil && !t.ending {
		t.lookUp.serve(t.tunnel)
		return session.Never
	}
	if t.listing != nil && !t.ending {
		t.listing.serve(t.tunnel)
		return session.Never
	}
	if t.caller != nil && !t.ending {
		return t.readHello(now)
	}
	if t.dial != nil {
		if err := t.finishDial(t.ending); err != nil && !t.ending {
			t.tunnel.Reset(reasonFor(err), t.Cut())
			return session.Never
		}
		if t.sock != nil {
			t.buffers.start(now, t)
		}
	}
	if t.ending {
		return t.drain(now)
	}
	if t.sock == nil {
		return session.Never
	}
	next = t.upload(now)
	// The download is the last to know of a failure, so that a reply which came
	// before a reset is not lost.
	again, err := t.download(now)
	switch {
	case err != nil:
		t.tunnel.Reset(t.reasonForBreak(), t.Cut())
	case t.down.sawEOF && t.over():
		if reason, d := t.reasonForBreak(), t.Cut(); d.End {
			t.tunnel.Finished(d)
		} else {
			t.tunnel.Reset(reason, d)
		}
	default:
		return min(next, again, t.buffers.tidy(now))
	}
	return session.Never
}

// over reports whether a connection that has had its FIN is closed both ways.
func (t *TCP) over() bool {
	if t.up.brokenAt != 0 || t.up.reported.End {
		return true
	}
	if !t.sock.polled.Ended() {
		return false
	}
	p, err := t.sock.Progress()
	return err != nil || p.Closed && !t.sock.Forgotten()
}

func (t *TCP) reasonForBreak() session.Reason {
	if t.sock.TimedOut() {
		return session.ReasonTimeout
	}
	return session.ReasonDestinationReset
}

// Abort resets the destination once it has what was already written, or after
// a short grace, and then calls the Tunnel's Reset. Serve must follow. It reports
// false, and does nothing, if the connection was already ending.
func (t *TCP) Abort(reason session.Reason) bool {
	if t.ending {
		return false
	}
	t.ending, t.reason = true, reason
	return true
}

func (t *TCP) drain(now session.Time) session.Time {
	if t.sock != nil {
		t.abortAt = min(t.abortAt, now+abortGrace)
		if p, err := t.sock.Progress(); err == nil && !p.Closed && p.Acked < t.sock.Written() && now < t.abortAt {
			waited := now - (t.abortAt - abortGrace)
			return min(now+max(waited, minPoll), t.abortAt)
		}
	}
	t.tunnel.Reset(t.reason, t.Cut())
	return session.Never
}

// Cut closes the connection now, with a RST unless it had already ended cleanly
// both ways, and returns the last word on the upload. Serve must not follow.
func (t *TCP) Cut() Delivery {
	if t.lookUp != nil {
		t.lookUp.cancel()
	}
	t.ending = true
	if t.dial != nil {
		_ = t.finishDial(true) // nothing was sent either way
	}
	if t.sock == nil {
		return t.last
	}
	p, err := t.sock.Progress()
	t.last = Delivery{Bytes: p.Acked, Exact: err == nil && tcpsock.Exact() && p.Acked == t.sock.Written(), End: p.End}
	// A destination that closed long ago has forgotten the connection, and answers our
	// FIN with a reset. If it had acknowledged every byte, both ways are whole.
	if t.last.Exact && p.Closed && t.up.finLeft && t.down.sawEOF {
		t.last.End = true
	}
	e, c := t.egress, t.sock.claim
	if p.End && t.down.sawEOF && t.up.endedFirst && (!e.reusesTimeWait(c.to.Addr()) || !t.sock.hasTimestamps()) {
		e.tcpPorts.wait(time.Now(), c)
	}
	if p.End && t.down.sawEOF {
		_ = t.sock.Close()
	} else {
		_ = t.sock.Abort()
	}
	e.tcpPorts.release(c)
	t.buffers.receive.allow(0)
	t.sock = nil
	return t.last
}
