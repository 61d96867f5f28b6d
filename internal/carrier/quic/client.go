package quic

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/sys/uptime"
)

// A conn is the client's end of a carrier.
type conn struct {
	socket *udpio.Conn
	meter  carrier.Meter

	// alive ends with the carrier, and its cause is the reason.
	alive context.Context
	kill  context.CancelCauseFunc

	// handshake is nil from the moment that the relay's first own packet arrives.
	handshake atomic.Pointer[handshake]
	// dialEnds is the uptime after which the handshake sends nothing. Its timers
	// fire late after a sleep, when a NAT may have forgotten the flow.
	dialEnds time.Duration

	// handler is set or left nil by Dial, before it closes dialled.
	handler carrier.Handler
	dialled chan struct{}

	reply reply

	// The reader's own.
	in       unpacker
	received []carrier.Message

	mu      sync.Mutex
	out     packer
	id      connID
	opening opening
	poller  *poller // nil if the carrier does not pose as a page's
}

// Dial opens a carrier to t, from one new socket.
func Dial(ctx context.Context, t carrier.Target, o carrier.Options, h carrier.Handler) (carrier.Conn, error) {
	udp, err := o.Dialer("udp").DialContext(ctx, "udp", t.Addr.String())
	if err != nil {
		return nil, err
	}
	socket, err := udpio.Wrap(udp.(*net.UDPConn))
	if err != nil {
		return nil, err
	}
	socket.ForbidFragments() // as QUIC requires
	header, key := login.Header(t)
	if !o.Lean && !o.Lossy { // a lossy dial sends its request many times
		login.AsFetch(header, t)
	}
	c := &conn{
		socket:   socket,
		dialEnds: uptime.Now() + carrier.LongestHandshake,
		dialled:  make(chan struct{}),
		in:       newUnpacker(key, towardsClient),
		out:      newPacker(key, towardsRelay, t.Padding),
	}
	if imitatesChrome(t, o) && t.Padding > 0 {
		c.opening, c.poller = drawRequests(), new(poller)
	}
	defer close(c.dialled)
	c.alive, c.kill = context.WithCancelCause(context.Background())
	hs := newHandshake(c, t, o)
	defer hs.answered.Do(func() {}) // none may come after the return
	c.handshake.Store(hs)
	go c.read()
	go func() {
		if err := hs.run(header); err != nil {
			c.end(err)
		}
	}()

	ctx, cancel := context.WithDeadline(ctx, o.AnswerDeadline(time.Now()))
	defer cancel()
	ready := hs.confirmed
	if o.Early {
		ready = hs.requested
	}
	select {
	case <-ready:
		c.handler = h
		return c, nil
	case <-ctx.Done():
		c.end(context.Cause(ctx))
	case <-c.alive.Done():
		c.socket.Close() // whoever ended it may not have got that far
	}
	return nil, context.Cause(c.alive)
}

func (c *conn) read() {
	if err := c.socket.Serve(c.receive); err != nil {
		c.end(err)
	}
	<-c.dialled
	if c.handler != nil {
		c.handler.Ended(context.Cause(c.alive))
	}
}

func (c *conn) receive(packets []udpio.Packet) {
	msgs, goodbye := c.received[:0], false
	for _, p := range packets {
		c.meter.Received(len(p.Data))
		m, ok := c.open(p.Data)
		switch {
		case !ok:
		case m.Type != carrier.Control:
			msgs = append(msgs, m)
		case m.Exit == signalGoodbye:
			goodbye = true
		}
	}
	if len(msgs) > 0 {
		c.poller.received(msgs)
		<-c.dialled
		if c.handler != nil {
			c.handler.Received(msgs)
		}
		clear(msgs) // or they would keep the socket's pooled buffer alive
		c.received = msgs
	}
	if goodbye {
		c.end(carrier.ErrClosedByRelay)
	}
}

// open returns a packet's message. Until the first success, the packets that
// do not open are the QUIC stack's.
func (c *conn) open(packet []byte) (carrier.Message, bool) {
	hs := c.handshake.Load()
	if hs == nil {
		m, _, ok := c.in.unpack(packet, 0)
		return m, ok
	}
	m, _, ok := c.in.unpack(bytes.Clone(packet), 0)
	if ok {
		c.handshake.Store(nil)
		close(hs.welcomed)
	} else {
		hs.receive(packet)
	}
	return m, ok
}

func (c *conn) Send(msgs []carrier.Message) {
	c.reply.release(c.write)
	batch := c.socket.Batch()
	c.mu.Lock()
	c.opening.arrange(sendable(msgs), func(m carrier.Message, size int) { c.add(batch, m, size) })
	c.mu.Unlock()
	_ = batch.Send() // a carrier may lose any packet
}

func sendable(msgs []carrier.Message) []carrier.Message {
	refused := func(m carrier.Message) bool { return !m.Sendable() }
	if slices.ContainsFunc(msgs, refused) {
		return slices.DeleteFunc(slices.Clone(msgs), refused)
	}
	return msgs
}

func (c *conn) expectLoss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opening.expectLoss()
}

// requestSize returns the size to which the handshake should pad its request.
func (c *conn) requestSize() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.opening.takeRequest()
}

func (c *conn) knock(filler int) {
	if uptime.Now() > c.dialEnds {
		return
	}
	c.mu.Lock()
	packet := c.out.pack(make([]byte, carrier.MaxDatagram), c.id[:], signal(signalKnock, filler))
	c.mu.Unlock()
	c.write(packet)
}

// add needs c.mu.
func (c *conn) add(batch *udpio.Batch, m carrier.Message, size int) {
	if pad := c.poller.padding(m); pad > 0 && size == 0 {
		size = c.opening.overhead + len(m.Payload) + pad
	}
	packet := c.out.packTo(batch.Buffer(), c.id[:], m, size)
	c.meter.Sent(len(packet))
	batch.Add(packet, netip.AddrPort{})
}

// write sends one of the handshake's datagrams.
func (c *conn) write(datagram []byte) {
	if uptime.Now() > c.dialEnds || c.reply.keeps(datagram) {
		return
	}
	c.meter.Sent(len(datagram))
	_ = c.socket.WriteTo(datagram, netip.AddrPort{})
}

func (c *conn) Traffic() carrier.Traffic  { return c.meter.Traffic() }
func (c *conn) LocalAddr() netip.AddrPort { return c.socket.LocalAddr() }

// Close sends nothing: a packet on a flow that a NAT has forgotten would count
// as a new connection.
func (c *conn) Close() error {
	c.end(net.ErrClosed)
	return nil
}

func (c *conn) end(cause error) {
	c.kill(cause)
	c.socket.Close()
}
