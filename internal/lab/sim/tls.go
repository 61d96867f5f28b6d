package sim

import (
	"io"
	"net/netip"
	"syscall"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/pilot"
)

// The bytes of each flight of the TLS and WebSocket handshakes, the client's first.
var (
	tlsFlights     = []int{1900, 3500, 800, 400}
	leanTLSFlights = []int{600, 1000, 350, 220}
)

// dialTLS repeats its SYN every second, and then shakes hands over the connection.
func (c *wire) dialTLS(out pilot.Output) {
	client, flights, connected := c.client, tlsFlights, false
	if out.Lean || out.Target.SmallHello {
		flights = leanTLSFlights
	}
	for dir := range c.stream {
		c.stream[dir] = c.newTCP(middlebox.Dir(dir))
	}
	if client.quirks.Proxied {
		client.after(time.Millisecond, c.answered)
	}
	accepted := func(netip.Addr) {
		if !connected {
			connected = true
			if !client.quirks.Proxied {
				c.connectTime = client.w.Now - c.dialled
			}
			c.answered()
			if c.id != client.quirks.Stalls {
				c.shakeHands(middlebox.Up, flights)
			}
		}
	}
	syn := c.packet(middlebox.Up, 0)
	syn.SYN = true
	for at := time.Duration(0); at < carrier.DialTimeout; at += maxRTO + time.Millisecond {
		client.w.After(at, func() {
			if connected || c.closed {
				return
			}
			client.w.offered.handshakes++
			c.try(syn, func(source netip.Addr) {
				c.source = source
				if c.relay != nil && !c.relay.dead && c.relay.accept(c) {
					c.try(c.packet(middlebox.Down, 0), accepted)
				}
			})
		})
	}
}

// shakeHands sends the first of the flights, and the rest in turn as each arrives.
func (c *wire) shakeHands(dir middlebox.Dir, flights []int) {
	if len(flights) == 0 {
		c.toClient(c.comeUp)
		return
	}
	next := func() { c.shakeHands(1-dir, flights[1:]) }
	size := flights[0]
	for ; size > maxSegment; size -= maxSegment {
		c.stream[dir].write(maxSegment, func() {})
	}
	if dir == middlebox.Up {
		c.client.w.offered.handshakes++
		c.stream[dir].write(size, func() { c.relay.do(next) })
	} else {
		c.stream[dir].write(size, func() { c.client.do(next) })
	}
}

// newTCP connects one direction to the middlebox. The kernels run even while their programs are paused.
func (c *wire) newTCP(dir middlebox.Dir) *tcp {
	send := func(dir middlebox.Dir, size int, arrive func()) {
		c.try(c.packet(dir, size), func(netip.Addr) {
			if back := 1 - dir; c.stream[back].stopped {
				c.reset(back)
			} else {
				arrive()
			}
		})
	}
	return &tcp{
		w: c.client.w,
		data: func(size int, arrive func()) {
			sentAt := c.client.w.Now
			send(dir, size, func() {
				c.stream[1-dir].acknowledged(sentAt)
				arrive()
			})
		},
		ack:      func(arrive func()) { send(1-dir, 0, arrive) },
		timedOut: func() { c.broken(dir, syscall.ETIMEDOUT) },
	}
}

// reset is how the end that sends in dir closes the connection, and answers whatever comes later.
func (c *wire) reset(dir middlebox.Dir) {
	c.stream[dir].stopped = true
	rst := c.packet(dir, 0)
	rst.RST = true
	c.try(rst, func(netip.Addr) { c.broken(1-dir, io.EOF) })
}

// broken tells the end that sends in dir that its connection is gone.
func (c *wire) broken(dir middlebox.Dir, err error) {
	c.stream[dir].stopped = true
	if dir == middlebox.Up {
		c.end(err)
	} else if c.relay != nil {
		c.relay.do(func() { c.relay.drop(c) })
	}
}
