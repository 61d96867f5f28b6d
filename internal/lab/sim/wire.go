package sim

import (
	"context"
	"io"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/trunk"
)

const (
	// wrapping is what a carrier adds to a message.
	wrapping = 28
	// A handshake is one exchange of handshakePackets each way, as large in all as the real one.
	handshakePackets = 3
	handshakeSize    = 1110
	leanSize         = 660
	// joinSize stands for every Hello and Welcome, whose padding no seed controls.
	joinSize = 250

	// A tls carrier holds at most tcpQueue packets that the middlebox has refused.
	tcpQueue = 64
	tcpRetry = 250 * time.Millisecond
)

// Quirks are what may happen to a client's dials besides the middlebox.
type Quirks struct {
	Stalls  pilot.CarrierID // a dial that is answered, and gets no further
	Proxied bool            // something nearer than the middlebox completes TCP's handshakes
}

// A wire is one carrier. A tls one keeps its order, and loses nothing at random:
// TCP's own resending is not modelled.
type wire struct {
	client *clientRun
	relay  *relay // nil if there is none at that address
	id     pilot.CarrierID
	key    middlebox.FlowKey
	route  trunk.Route // zero until the relay accepts it

	source netip.Addr    // where the relay knows that the client receives
	told   time.Duration // when it last sent a Moved

	unsealer   pilot.Unsealer
	up, closed bool
	stuck      [2][]segment // tls only, by direction
}

type segment struct {
	middlebox.Packet
	arrive func(source netip.Addr)
}

func (c *wire) tcp() bool { return c.key.Proto == middlebox.TCP }

// stranded reports whether c is bound to an uplink that leads nowhere.
func (c *wire) stranded() bool { return c.key.Client.Addr() != c.client.working }

// dial repeats the handshake as a real carrier does, at most a second apart.
func (c *wire) dial(out pilot.Output) {
	size, client := handshakeSize, c.client
	if out.Lean {
		size = leanSize
	}
	deadline := client.Now() + carrier.DialTimeout
	begun := func() { client.pilot.HandleAnswered(client.Now(), c.id) }
	if client.quirks.Proxied && c.tcp() {
		client.after(time.Millisecond, func() { c.toClient(begun) })
	}
	answered := func(netip.Addr) {
		c.toClient(func() {
			if c.id == client.quirks.Stalls {
				begun()
			} else if !c.up {
				c.up = true
				client.pilot.HandleUp(client.Now(), c.id)
			}
		})
	}
	attempt := func() {
		for i := 0; i < handshakePackets && !c.up && !c.closed && client.Now() < deadline; i++ {
			hello := c.packet(middlebox.Up, size)
			hello.SYN = c.tcp()
			client.w.offered.handshakes++
			c.try(segment{hello, c.toRelay(func(source netip.Addr) {
				if c.source = source; c.relay.accept(c) {
					c.try(segment{c.packet(middlebox.Down, size), answered})
				}
			})})
		}
	}
	attempt()
	first := 300 * time.Millisecond
	if out.Patient {
		first = dial.Gap
		client.after(first+200*time.Millisecond, attempt)
		client.after(first+400*time.Millisecond, attempt)
	}
	for at := first; at < carrier.DialTimeout; at += min(at, time.Second) {
		client.after(at, attempt)
	}
	client.after(carrier.DialTimeout, func() {
		if !c.up {
			c.end(context.DeadlineExceeded)
		}
	})
}

func (c *wire) send(m carrier.Message) {
	c.client.w.offered.add(m)
	c.carry(segment{c.packet(middlebox.Up, sizeOf(m)), c.toRelay(func(source netip.Addr) { c.relay.receive(c, source, m) })})
}

func (c *wire) down(m carrier.Message) {
	c.carry(segment{c.packet(middlebox.Down, sizeOf(m)), func(netip.Addr) {
		c.toClient(func() {
			c.unsealer.Unseal([]carrier.Message{m})
			c.client.pilot.HandleUnsealed(c.client.Now(), c.id, &c.unsealer)
		})
	}})
}

// close is the client's. A quic carrier leaves unannounced.
func (c *wire) close() {
	c.closed, c.stuck[middlebox.Up] = true, nil
	if c.tcp() && c.up {
		fin := c.packet(middlebox.Up, 0)
		fin.FIN = true
		c.try(segment{fin, c.toRelay(func(netip.Addr) { c.relay.drop(c) })})
	}
}

// hangUpDown is what a dying relay's kernel does.
func (c *wire) hangUpDown() {
	if c.stuck[middlebox.Down] = nil; c.tcp() && c.up {
		rst := c.packet(middlebox.Down, 0)
		rst.RST = true
		c.try(segment{rst, func(netip.Addr) { c.end(io.EOF) }})
	}
}

func (c *wire) end(err error) {
	c.client.do(func() { c.toClient(func() { c.client.pilot.HandleEnded(c.client.Now(), c.id, err) }) })
}

// toClient loses a datagram that comes while the client sleeps.
func (c *wire) toClient(input func()) {
	if c.tcp() || c.client.running() {
		c.client.do(func() {
			if !c.closed {
				input()
				c.client.drive()
			}
		})
	}
}

func (c *wire) toRelay(input func(netip.Addr)) func(netip.Addr) {
	return func(source netip.Addr) {
		if c.relay != nil {
			c.relay.do(func() { input(source) })
		}
	}
}

// offered counts the packets that clients have sent, by purpose.
type offered struct{ handshakes, pings, hellos, others int }

func (o *offered) add(m carrier.Message) {
	switch kind, _, _ := join.Peek(m.Payload); {
	case m.Type == carrier.Ping:
		o.pings++
	case m.Type == carrier.Data && kind == join.TypeHello:
		o.hellos++
	default:
		o.others++
	}
}

func sizeOf(m carrier.Message) int {
	if kind, _, _ := join.Peek(m.Payload); m.Type == carrier.Data && (kind == join.TypeHello || kind == join.TypeWelcome) {
		return joinSize + wrapping
	}
	return len(m.Payload) + wrapping
}

func (c *wire) packet(dir middlebox.Dir, size int) middlebox.Packet {
	return middlebox.Packet{Flow: c.key, Dir: dir, Size: size + middlebox.UDPOverhead, Payload: size, Reliable: c.tcp()}
}

func (c *wire) carry(s segment) {
	stuck := &c.stuck[s.Dir]
	switch {
	case !c.tcp():
		c.try(s)
	case len(*stuck) == 0:
		*stuck = append(*stuck, s)
		c.push(s.Dir, tcpRetry)
	case len(*stuck) < tcpQueue:
		*stuck = append(*stuck, s)
	}
}

// push offers a tls carrier's queue until the middlebox has taken it all.
func (c *wire) push(dir middlebox.Dir, wait time.Duration) {
	stuck := &c.stuck[dir]
	for len(*stuck) > 0 && c.try((*stuck)[0]) {
		*stuck, wait = (*stuck)[1:], tcpRetry
	}
	if len(*stuck) > 0 && !c.closed {
		c.client.w.After(wait, func() { c.push(dir, min(2*wait, time.Second)) })
	}
}

// frozen keeps held packets from getting through a freeze that began after
// their hold did. The history would say that nothing passed, and be wrong.
func (c *wire) frozen() bool {
	return slices.ContainsFunc(c.client.w.Flows(), func(f middlebox.FlowStats) bool { return f.Client == c.key.Client && f.Frozen != "" })
}

// try reports whether the middlebox took the segment.
func (c *wire) try(s segment) bool {
	w := c.client.w
	if c.stranded() {
		return false
	}
	v := w.offer(s.Packet)
	switch v.Action {
	case middlebox.Deliver:
		delay := v.At.Sub(w.Wall())
		held := slices.ContainsFunc(c.client.holdsEnd, func(end time.Duration) bool { return w.Now < end && end <= w.Now+delay })
		w.After(delay, func() {
			if !held || !c.frozen() {
				s.arrive(v.Source)
			}
		})
	case middlebox.Reset:
		w.After(0, func() {
			c.end(io.ErrUnexpectedEOF)
			c.toRelay(func(netip.Addr) { c.relay.drop(c) })(v.Source)
		})
	}
	return v.Action == middlebox.Deliver
}
