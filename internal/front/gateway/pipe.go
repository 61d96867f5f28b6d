package gateway

import (
	"os"
	"sync"

	"golang.zx2c4.com/wireguard/tun"
)

// A packet is an IP packet on its way between WireGuard and a device's network stack.
type packet struct{ bytes []byte }

var sparePackets = sync.Pool{New: func() any { return new(packet) }}

func copyPacket(p []byte) *packet {
	copied := sparePackets.Get().(*packet)
	copied.bytes = append(copied.bytes[:0], p...)
	return copied
}

// A pipeEnd is a tun.Device in memory. WireGuard has one, and each device's stack another.
type pipeEnd struct {
	arrivals chan *packet
	send     func([]byte) // it does not keep the packet
	batch    int

	events  chan tun.Event
	closed  chan struct{}
	closing sync.Once
}

func newPipeEnd(queue, batch int, send func([]byte)) *pipeEnd {
	return &pipeEnd{arrivals: make(chan *packet, queue), send: send, batch: batch, events: make(chan tun.Event), closed: make(chan struct{})}
}

// offer queues a packet for Read, or drops it if the reader is behind.
func (e *pipeEnd) offer(p []byte) {
	select {
	case e.arrivals <- copyPacket(p):
	default:
	}
}

// hand queues a packet for Read, and waits for room.
func (e *pipeEnd) hand(p []byte) {
	select {
	case e.arrivals <- copyPacket(p):
	case <-e.closed:
	}
}

// Read waits for one packet, and returns as many as are there.
func (e *pipeEnd) Read(bufs [][]byte, sizes []int, offset int) (n int, err error) {
	for n == 0 || n < len(bufs) && len(e.arrivals) > 0 {
		select {
		case p := <-e.arrivals:
			sizes[n] = copy(bufs[n][offset:], p.bytes)
			sparePackets.Put(p)
			n++
		case <-e.closed:
			return 0, os.ErrClosed
		}
	}
	return n, nil
}

func (e *pipeEnd) Write(bufs [][]byte, offset int) (int, error) {
	for _, buf := range bufs {
		e.send(buf[offset:])
	}
	return len(bufs), nil
}

func (e *pipeEnd) Close() error {
	e.closing.Do(func() {
		close(e.closed)
		close(e.events)
	})
	return nil
}

func (e *pipeEnd) BatchSize() int           { return e.batch }
func (e *pipeEnd) Events() <-chan tun.Event { return e.events }
func (*pipeEnd) File() *os.File             { return nil }
func (*pipeEnd) MTU() (int, error)          { return mtu, nil }
func (*pipeEnd) Name() (string, error)      { return "gateway", nil }
