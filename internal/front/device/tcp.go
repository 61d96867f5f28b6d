package device

import (
	"context"
	"errors"
	"io"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// serveTCP answers a SYN. It dials first, so that a blocked destination is
// refused and not accepted and then reset.
func (s *Server) serveTCP(ctx context.Context, r *tcp.ForwarderRequest) {
	if !s.enter() {
		r.Complete(true)
		return
	}
	defer s.handlers.Done()
	select {
	case s.conns <- struct{}{}:
		defer func() { <-s.conns }()
	default:
		r.Complete(false) // like a full backlog: the application sends its SYN again
		return
	}

	src, dst := endpoints(r.ID())
	if s.answersFor(dst) {
		if app, ok := s.accept(r); ok {
			defer app.repay()
			s.serveDNS(app)
		}
		return
	}
	to, ok := s.destination(dst)
	if !ok {
		r.Complete(true)
		return
	}
	far, err := s.Network.Dial(client.WithSource(ctx, src.String()), to)
	if err != nil {
		r.Complete(true)
		return
	}
	if app, ok := s.accept(r); ok {
		defer app.repay()
		front.Splice(ctx, app, far)
	} else {
		_ = far.Abort()
	}
}

// conn is a connection inside the stack. It is a front.App, and avoids the
// traps that package tcpsock describes, since the stack copies Linux faithfully.
type conn struct {
	*gonet.TCPConn
	ep                 tcpip.Endpoint
	queue              *waiter.Queue
	receiving, sending bufferLoan
}

func (s *Server) accept(r *tcp.ForwarderRequest) (*conn, bool) {
	queue := new(waiter.Queue)
	ep, err := r.CreateEndpoint(queue)
	r.Complete(err != nil)
	if err != nil {
		return nil, false
	}
	c := &conn{TCPConn: gonet.NewTCPConn(queue, ep), ep: ep, queue: queue}
	c.receiving.init(s.large, ep.SocketOptions().SetReceiveBufferSize)
	c.sending.init(s.large, ep.SocketOptions().SetSendBufferSize)
	return c, true
}

func (c *conn) repay() {
	c.receiving.close()
	c.sending.close()
}

func (c *conn) state() tcp.EndpointState { return tcp.EndpointState(c.ep.State()) }

func (c *conn) over() bool {
	state := c.state()
	return state == tcp.StateClose || state == tcp.StateError || state == tcp.StateTimeWait
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	c.receiving.moved(n)
	if errors.Is(err, io.EOF) && c.state() == tcp.StateError {
		err = tcpsock.ErrReset
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	n, err := c.TCPConn.Write(p)
	c.sending.moved(n)
	return n, err
}

func (c *conn) Abort() error {
	c.ep.Abort()
	return c.Close()
}

func (c *conn) WaitReadable() error {
	c.wait(waiter.ReadableEvents, func() bool { return c.ep.Readiness(waiter.ReadableEvents)&waiter.ReadableEvents != 0 })
	return nil
}

func (c *conn) WaitClosed() error {
	c.wait(waiter.ReadableEvents|waiter.WritableEvents, c.over)
	return nil
}

func (c *conn) wait(events waiter.EventMask, ready func() bool) {
	if ready() {
		return
	}
	entry, notified := waiter.NewChannelEntry(events | waiter.EventHUp | waiter.EventErr)
	c.queue.EventRegister(&entry)
	defer c.queue.EventUnregister(&entry)
	for !ready() {
		<-notified
	}
}

// Progress has no count of bytes, which the stack does not reveal.
func (c *conn) Progress() (tcpsock.Progress, error) {
	return tcpsock.Progress{Closed: c.over(), End: c.over() && c.state() != tcp.StateError}, nil
}

// Drain learns that the send queue is empty by shrinking it to one byte, after
// which only an empty queue is writable. Once a FIN is queued, the state tells.
func (c *conn) Drain(ctx context.Context) tcpsock.Progress {
	c.sending.close() // so that it resizes nothing
	c.ep.SocketOptions().SetSendBufferSize(1, true)
	for ctx.Err() == nil {
		state := c.state()
		finQueued := state == tcp.StateFinWait1 || state == tcp.StateClosing || state == tcp.StateLastAck
		if !finQueued && c.ep.Readiness(waiter.WritableEvents)&waiter.WritableEvents != 0 {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	p, _ := c.Progress()
	return p
}
