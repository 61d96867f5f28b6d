package egress

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/lease"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/tcpsock"
)

const patience = testkit.Patience

// A flow takes any port and hears strangers. On an address of its own it meets no other package's tests.
var ownLease = testkit.Must(lease.New())

// peerHost has the destinations, so that they get nothing which another package's test sends to a port that it has closed.
var peerHost = testkit.Must(lease.New())

func peerIP() string { return peerHost.Own().Addr().String() }

var loopback = Config{
	Sockets: testLoop.Sockets(), Descriptors: 900, Source: ownLease.Own().Addr(),
	Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")},
}

type outcome struct {
	Delivery
	clean  bool
	reason session.Reason
}

// fakeTunnel is a stream whose grants the test controls.
type fakeTunnel struct {
	driver
	t     *testing.T
	tcp   *TCP
	done  chan outcome
	dials Dials

	mu             sync.Mutex
	room, borrowed int
	promised       int
	poor           bool // it is lent nothing
	overdrawn      bool // it may offer no larger window
	short, wide    bool // it must be narrow; it is not
	up, down       bytes.Buffer
	upEnd, downEnd bool
	progress       Delivery
}

func connect(t *testing.T, e *Egress, to dest.Addr, room int) *fakeTunnel {
	return (&fakeTunnel{t: t, room: room}).connect(e, to)
}

func (f *fakeTunnel) connect(e *Egress, to dest.Addr) *fakeTunnel {
	f.done = make(chan outcome, 1)
	f.drive(func() func(session.Time) session.Time {
		f.tcp = e.Connect(to, f)
		return f.tcp.Serve
	})
	f.t.Cleanup(func() { f.cut() })
	return f
}

func (f *fakeTunnel) cut() (d Delivery) {
	f.between(func() { f.serve, d = nil, f.tcp.Cut() })
	return d
}

// awaitConnection waits until the exit has its socket, which can be long after the destination has accepted.
func (f *fakeTunnel) awaitConnection() {
	testkit.Eventually(f.t, "the connection", func() (ok bool) { f.between(func() { ok = f.tcp.sock != nil }); return ok })
}

func (f *fakeTunnel) receiveSize() (n int) {
	f.awaitConnection()
	f.between(func() { n = f.tcp.sock.receiveSize() })
	return n
}

func (f *fakeTunnel) Widen() (ok bool)  { f.with(func() { ok = !f.short; f.wide = ok }); return ok }
func (f *fakeTunnel) Narrow() (ok bool) { f.with(func() { ok = f.short; f.wide = !ok }); return ok }

func (f *fakeTunnel) with(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fakeTunnel) UserNumber() share.User { return 0 }

func (f *fakeTunnel) Dials() *Dials       { return &f.dials }
func (f *fakeTunnel) Room() (n int)       { f.with(func() { n = f.room }); return n }
func (f *fakeTunnel) CloseWrite()         { f.with(func() { f.downEnd = true }) }
func (f *fakeTunnel) Buffered() (n int)   { f.with(func() { n = f.up.Len() }); return n }
func (f *fakeTunnel) Repay(n int)         { f.with(func() { f.borrowed -= n }) }
func (f *fakeTunnel) Progress(d Delivery) { f.with(func() { f.progress = d }) }
func (f *fakeTunnel) Finished(d Delivery) { f.end(outcome{Delivery: d, clean: true}) }

func (f *fakeTunnel) end(o outcome) {
	f.serve = nil
	f.done <- o
}

func (f *fakeTunnel) Borrow(n int) (ok bool) {
	f.with(func() {
		if ok = !f.poor; ok {
			f.borrowed += n
		}
	})
	return ok
}

func (f *fakeTunnel) MayOffer(Offer, int) (may bool) {
	f.with(func() { may = !f.overdrawn })
	return may
}

func (f *fakeTunnel) Promise(n int) { f.with(func() { f.promised = n }) }

func (f *fakeTunnel) Reset(reason session.Reason, d Delivery) {
	f.end(outcome{Delivery: d, reason: reason})
}

func (f *fakeTunnel) Write(p []byte) error {
	f.with(func() {
		if f.room -= len(p); f.room < 0 {
			f.t.Error("wrote beyond the grant")
		}
		f.down.Write(p)
	})
	return nil
}

func (f *fakeTunnel) WriteLast(p []byte) error {
	f.with(func() { f.down.Write(p) })
	return nil
}

func (f *fakeTunnel) Read(p []byte) (n int, err error) {
	f.with(func() {
		if n, err = f.up.Read(p); !f.upEnd {
			err = nil
		}
	})
	return n, err
}

func (f *fakeTunnel) send(p []byte, end bool) {
	f.with(func() { f.up.Write(p); f.upEnd = end })
	f.between(f.tcp.Readable)
}

func (f *fakeTunnel) await(what string, done func() bool) {
	f.t.Helper()
	testkit.Eventually(f.t, what, func() (ok bool) { f.with(func() { ok = done() }); return ok })
}

func (f *fakeTunnel) outcome() outcome {
	f.t.Helper()
	select {
	case o := <-f.done:
		return o
	case <-time.After(patience):
		f.t.Fatal("the connection did not end")
		return outcome{}
	}
}

func listenTCP(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", peerIP()+":0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func tcpAddr(l net.Listener) dest.Addr { return dest.FromAddrPort(l.Addr().(*net.TCPAddr).AddrPort()) }

func accept(t *testing.T, l net.Listener) *net.TCPConn {
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	_ = c.SetDeadline(time.Now().Add(patience))
	return c.(*net.TCPConn)
}

func pair(t *testing.T, room int) (*fakeTunnel, *net.TCPConn) {
	if !tcpsock.Exact() {
		t.Skip("this system does not report acknowledgements")
	}
	t.Parallel()
	l := listenTCP(t)
	return connect(t, New(loopback), tcpAddr(l), room), accept(t, l)
}

func noise(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p)
	return p
}

func TestReplyAfterHalfClose(t *testing.T) {
	f, c := pair(t, 1<<30)
	data := noise(8 << 20)
	f.send(data, true)
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the destination read %d bytes, %v", len(got), err)
	}
	whole := Delivery{uint64(len(data)), true, true}
	f.await("the FIN's acknowledgement", func() bool { return f.progress == whole })
	if _, err := c.Write(data); err != nil {
		t.Fatal(err)
	}
	c.Close()
	if got := f.outcome(); got != (outcome{Delivery: whole, clean: true}) || !f.downEnd || !bytes.Equal(f.down.Bytes(), data) {
		t.Errorf("outcome %+v with %d bytes down", got, f.down.Len())
	}
}

func TestUploadAfterDestinationsFIN(t *testing.T) {
	f, c := pair(t, 1)
	_ = c.CloseWrite()
	f.await("the FIN", func() bool { return f.downEnd })
	f.send([]byte("late"), true)
	if got, err := io.ReadAll(c); string(got) != "late" || err != nil || !f.outcome().clean {
		t.Errorf("the destination read %q, %v", got, err)
	}
}

func TestNoGrantNoRead(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 1000)
	data := noise(1 << 20)
	go func() { _, _ = c.Write(data) }()
	f.await("the grant to be used", func() bool { return f.room == 0 })
	f.with(func() { f.room = len(data) })
	f.between(f.tcp.Writable)
	f.await("the rest", func() bool { return bytes.Equal(f.down.Bytes(), data) })
	f.await("an idle stream to repay", func() bool { return f.borrowed == 0 })
}

func TestReceiveBufferStaysWithinItsCharge(t *testing.T) {
	f, c := pair(t, 0)
	go func() { // from one piece, since fresh memory is slow under the race detector
		for piece, n := make([]byte, 1<<20), 0; n < 128; n++ {
			_, _ = c.Write(piece)
		}
	}()
	f.with(func() { f.poor, f.room = true, 32<<20 })
	f.between(f.tcp.Writable)
	f.await("a fast phase", func() bool { f.down.Reset(); return f.room == 0 })
	time.Sleep(2 * stalledAfter)
	// The kernel may stretch an eased buffer by a packet or two.
	if size := f.receiveSize(); size > 2*usualReceive {
		t.Errorf("the buffer is %d bytes", size)
	}
}

func TestIdleConnectionNarrowsAndWidensAgain(t *testing.T) {
	testkit.Slow(t)
	f, c := pair(t, 1<<30)
	f.await("the connection", func() bool { return f.wide })
	f.with(func() { f.short, f.poor = true, true })
	f.await("it to narrow", func() bool { return !f.wide })
	size := f.receiveSize()
	f.with(func() {
		if size != narrowReceive+f.promised || size > usualReceive {
			t.Errorf("a narrow buffer is %d bytes, of which %d are promised", size, f.promised)
		}
	})
	exchange := func(n int) {
		data := noise(n)
		testkit.Check(t, c.SetDeadline(time.Now().Add(patience)))
		f.with(f.down.Reset)
		f.send(data, false)
		if _, err := io.CopyN(c, c, int64(n)); err != nil {
			t.Fatal(err)
		}
		f.await("the echo", func() bool { return bytes.Equal(f.down.Bytes(), data) })
	}
	exchange(40 << 10)
	if size := f.receiveSize(); size > usualReceive/2 {
		t.Errorf("a buffer that nobody pays for is %d bytes", size)
	}
	f.with(func() { f.short = false })
	exchange(4 << 20)
	if size := f.receiveSize(); size < usualReceive {
		t.Errorf("a wide buffer is %d bytes", size)
	}
}

func TestReplyBeforeAResetIsDelivered(t *testing.T) {
	f, c := pair(t, 0)
	f.send([]byte("request"), false)
	f.await("the request", func() bool { return f.progress.Bytes == 7 })
	_, _ = c.Write([]byte("no"))
	_ = c.SetLinger(0)
	c.Close()
	f.send([]byte("more"), false) // the writer may take the error first
	f.with(func() { f.room = 100 })
	f.between(f.tcp.Writable)
	got := f.outcome()
	if got.clean || got.reason != session.ReasonDestinationReset || got.Bytes != 7 || f.downEnd || f.down.String() != "no" {
		t.Errorf("outcome %+v, FIN %v, reply %q", got, f.downEnd, f.down.String())
	}
}

func TestAbortOfASettledStreamIsExact(t *testing.T) {
	f, c := pair(t, 1)
	f.send(noise(5000), false)
	f.await("the acknowledgement", func() bool { return f.progress.Bytes == 5000 })
	f.between(func() { f.tcp.Abort(session.ReasonAborted) })
	if got := f.outcome(); got.Delivery != (Delivery{Bytes: 5000, Exact: true}) {
		t.Errorf("outcome = %+v", got)
	}
	if got, err := io.ReadAll(c); len(got) != 5000 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the destination read %d bytes, %v", len(got), err)
	}
}

func TestCutOfAStalledUploadStatesALowerBound(t *testing.T) {
	f, c := pair(t, 1)
	f.send(noise(64<<20), true)
	f.await("some progress", func() bool { return f.progress.Bytes > 0 })
	d := f.cut()
	got, err := io.Copy(io.Discard, c)
	var confirmed uint64
	f.with(func() { confirmed = f.progress.Bytes })
	if !errors.Is(err, syscall.ECONNRESET) || d.End || confirmed > d.Bytes || d.Bytes > uint64(got) || d.Exact && d.Bytes != uint64(got) {
		t.Errorf("confirmed %d, stated %+v; the destination read %d, %v", confirmed, d, got, err)
	}
}

func TestRefusedConnection(t *testing.T) {
	// A connected socket holds its port, and nothing listens there.
	c, err := net.Dial("tcp", listenTCP(t).Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	to := dest.FromAddrPort(c.LocalAddr().(*net.TCPAddr).AddrPort())
	if got := connect(t, New(loopback), to, 1).outcome(); got.reason != session.ReasonRefused {
		t.Errorf("outcome = %+v", got)
	}
}

func TestIPv6Destination(t *testing.T) {
	l, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("no IPv6:", err)
	}
	defer l.Close()
	cfg := loopback
	cfg.Source = netip.MustParseAddr("127.0.0.1")
	connect(t, New(cfg), tcpAddr(l), 1).send([]byte("six"), true)
	if got, err := io.ReadAll(accept(t, l)); string(got) != "six" {
		t.Errorf("read %q, %v", got, err)
	}
}
