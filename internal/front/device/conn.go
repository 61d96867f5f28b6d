package device

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// cutWait is longer than an application's TCP delays an acknowledgement.
const cutWait = 300 * time.Millisecond

// conn is a connection inside the stack. It is a front.App, and avoids the
// traps that package tcpsock describes, since the stack copies Linux faithfully.
type conn struct {
	*gonet.TCPConn
	ep                 tcpip.Endpoint
	queue              *waiter.Queue
	meter              *meter
	receiving, sending bufferLoan
	written            atomic.Uint64
	closed             atomic.Bool
	least, most        atomic.Uint64 // for Bounds

	reading   sync.Mutex
	packed    []byte // comes before what the stack holds
	hasPacked atomic.Bool
}

func newConn(ep tcpip.Endpoint, queue *waiter.Queue, meter *meter, large *lender) *conn {
	c := &conn{TCPConn: gonet.NewTCPConn(queue, ep), ep: ep, queue: queue, meter: meter}
	c.receiving.init(large, meter.resize)
	c.sending.init(large, ep.SocketOptions().SetSendBufferSize)
	meter.onShortRun(c.pack)
	return c
}

func (c *conn) repay() {
	c.receiving.close()
	c.sending.close()
}

func (c *conn) over() bool {
	state := tcp.EndpointState(c.ep.State())
	return state == tcp.StateClose || state == tcp.StateError || state == tcp.StateTimeWait
}

// Read returns io.EOF if and only if all that came before a FIN has been read.
func (c *conn) Read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if n = copy(p, c.packed); n > 0 {
		c.setPackedLocked(c.packed[n:])
	} else {
		n, err = c.TCPConn.Read(p)
	}
	c.receiving.moved(n)
	c.meter.took(n)
	if _, whole := c.meter.ended(); err != nil && whole {
		err = io.EOF
	} else if errors.Is(err, io.EOF) {
		err = tcpsock.ErrReset
	}
	return n, err
}

// pack takes the segments that the stack holds, unless a Read is doing so.
func (c *conn) pack() {
	if !c.reading.TryLock() {
		return
	}
	defer c.reading.Unlock()
	if len(c.packed) < stackRoom { // or the sender ignores the window
		all := bytes.NewBuffer(c.packed)
		_, _ = c.ep.Read(all, tcpip.ReadOptions{}) // a later Read fails as well
		c.setPackedLocked(all.Bytes())
		c.queue.Notify(waiter.ReadableEvents)
	}
}

// unread puts back the bytes that were last read.
func (c *conn) unread(p []byte) {
	c.reading.Lock()
	defer c.reading.Unlock()
	c.setPackedLocked(append(p, c.packed...))
	c.meter.took(-len(p))
}

func (c *conn) setPackedLocked(p []byte) {
	c.packed = p
	if len(p) == 0 {
		c.packed = nil
	}
	c.hasPacked.Store(len(p) > 0)
}

func (c *conn) Write(p []byte) (int, error) {
	n, err := c.TCPConn.Write(p)
	c.written.Add(uint64(n))
	c.sending.moved(n)
	return n, err
}

func (c *conn) Written() uint64 { return c.written.Load() }

// Queued returns how many bytes wait to be read.
func (c *conn) Queued() uint64 { return c.meter.queued() }

func (c *conn) PeerEnded() bool {
	arrived, _ := c.meter.ended()
	return arrived
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return c.TCPConn.Close()
}

func (c *conn) Abort() error {
	c.ep.Abort()
	return c.Close()
}

// Cut resets the connection, and returns how many bytes the application can read before that.
func (c *conn) Cut() uint64 {
	c.meter.hold()
	ctx, cancel := context.WithTimeout(context.Background(), cutWait)
	defer cancel()
	c.poll(ctx, func() bool { _, _, quiet := c.meter.progress(); return quiet })
	for c.meter.awaitsReset() && ctxtime.Sleep(ctx, cutWait/30) {
	}
	p, _ := c.Progress()
	c.least.Store(p.Acked)
	c.most.Store(c.meter.mostReceived())
	_ = c.Abort()
	c.meter.link.enqueue(outgoing{reset: c.meter})
	return p.Acked
}

// Bounds follows Cut. An application whose reset was lost, or that has fallen silent, may have more than it acknowledged.
func (c *conn) Bounds() (least, most uint64) { return c.least.Load(), c.most.Load() }

func (c *conn) WaitReadable() error {
	return c.wait(waiter.ReadableEvents, func() bool {
		return c.ep.Readiness(waiter.ReadableEvents)&waiter.ReadableEvents != 0 || c.hasPacked.Load()
	})
}

func (c *conn) WaitClosed() error { return c.wait(waiter.ReadableEvents|waiter.WritableEvents, c.over) }

func (c *conn) wait(events waiter.EventMask, ready func() bool) error {
	if ready() {
		return nil
	}
	entry, notified := waiter.NewChannelEntry(events | waiter.EventHUp | waiter.EventErr)
	c.queue.EventRegister(&entry)
	defer c.queue.EventUnregister(&entry)
	for !ready() {
		if c.closed.Load() {
			return net.ErrClosed
		}
		<-notified
	}
	return nil
}

func (c *conn) Progress() (tcpsock.Progress, error) {
	closed := c.over() // first, so that the counts are final if it is true
	acked, end, _ := c.meter.progress()
	return tcpsock.Progress{Acked: acked, End: end, Closed: closed}, nil
}

func (c *conn) Drain(ctx context.Context) tcpsock.Progress {
	return c.poll(ctx, func() bool { acked, _, _ := c.meter.progress(); return acked >= c.Written() })
}

// poll waits until done, the end of the connection or that of ctx.
func (c *conn) poll(ctx context.Context, done func() bool) tcpsock.Progress {
	for wait := time.Millisecond; !done() && !c.over() && ctx.Err() == nil; wait = min(2*wait, 100*time.Millisecond) {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	p, _ := c.Progress()
	return p
}
