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
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/hello"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/trunk"
)

const (
	// wrapping is what a carrier adds to a message.
	wrapping = 28
	// A quic handshake is one exchange of handshakePackets each way, as large in all as the real one.
	handshakePackets = 3
	handshakeSize    = 1110
	leanSize         = 660
	// joinSize stands for every Hello and Welcome, whose padding no seed controls.
	joinSize = 250
	// askAgain is how long a dial waits for the rest of an answer.
	askAgain = 170 * time.Millisecond
)

// Quirks are what may happen to a client's dials besides the middlebox.
type Quirks struct {
	Stalls   pilot.CarrierID // a dial that is answered, and gets no further
	Proxied  bool            // something nearer than the middlebox completes TCP's handshakes
	Standby  bool            // the client keeps a carrier on its second uplink
	Both     bool            // and uses it for bulk
	SaveData bool            // the client is set to
	Refused  bool            // every relay is full
	// PartLost takes a part from the first answer to each quic dial, which then asks again.
	PartLost bool
	// SlowDisk is how long it takes to save the gate before a dial.
	SlowDisk time.Duration
	// NATLife, if set, is how long a NAT keeps a silent UDP flow's port.
	NATLife time.Duration
	// WidestUDP, if set, is the largest UDP packet that passes.
	WidestUDP int
	// NoTCP drops every TCP packet on its way to the client.
	NoTCP bool
	// SureTCP spares TCP the link's random loss, for a story that times the order of dials. No test of a promise may set it.
	SureTCP bool
}

// A wire is one carrier.
type wire struct {
	client *clientRun
	relay  *relay // nil if there is none at that address
	id     pilot.CarrierID
	key    middlebox.FlowKey
	route  trunk.Route // zero until the relay accepts it

	source          netip.Addr    // where the relay knows that the client receives
	sent            time.Duration // its last message
	port, knownPort uint16        // what a NAT has added to its port, and as the relay knows it
	told            time.Duration // when it last sent a Moved
	moving          bool          // the client has yet to confirm that
	accepted        time.Duration
	watchdog
	repeats

	hello       *hello.Hello // what the censor reads in its first bytes
	unsealer    pilot.Unsealer
	up, closed  bool
	dialled     time.Duration
	connectTime time.Duration // tls only: how long its SYN went unanswered
	stream      [2]*tcp       // tls only, by direction
}

func (c *wire) tcp() bool { return c.key.Proto == middlebox.TCP }

// stranded reports whether c is bound to an uplink that leads nowhere.
func (c *wire) stranded() bool {
	from := c.key.Client.Addr()
	return from != c.client.working && from != c.client.second
}

func (c *wire) dial(out pilot.Output) {
	if c.client.onDial != nil {
		c.client.onDial(out)
	}
	c.hello = helloOf(out)
	if c.tcp() {
		c.dialTLS(out)
	} else {
		c.dialQUIC(out)
	}
	giveUp := func() {
		if !c.up {
			c.end(context.DeadlineExceeded)
		}
	}
	c.dialled = c.client.w.Now
	c.client.after(carrier.DialTimeout, func() {
		if left := carrier.HandshakeTimeout(c.connectTime) - carrier.DialTimeout; left > 0 {
			c.client.after(left, giveUp)
		} else {
			giveUp()
		}
	})
}

func (c *wire) answered() { c.toClient(func() { c.client.pilot.HandleAnswered(c.client.Now(), c.id) }) }

func (c *wire) comeUp() {
	if !c.up {
		c.up = true
		if c.missing() > 0 {
			c.client.pilot.HandleRepeated(c.id)
		}
		c.client.pilot.HandleUp(c.client.Now(), c.id)
		if c.client.quirks.Refused {
			c.misbehave("refusal")
			c.client.pilot.HandleEnded(c.client.Now(), c.id, carrier.ErrRefused)
		}
	}
}

// misbehave records what c's relay has just done as a fault of its own.
func (c *wire) misbehave(kind string) {
	c.client.w.note(history.Fault{Kind: kind, Role: "relay", Target: c.key.Relay.String()})()
}

// dialQUIC repeats the handshake as a real carrier does, at most about a second apart.
func (c *wire) dialQUIC(out pilot.Output) {
	size, client := handshakeSize, c.client
	if out.Lean {
		size = leanSize
	}
	c.whole = min(2*handshakePackets*size, carrier.QUIC.Handshake(out.Lean))
	deadline := client.Now() + carrier.DialTimeout
	var attempted time.Duration
	var attempt func()
	partial, asking := client.quirks.PartLost, false
	answered := func(netip.Addr) {
		c.toClient(func() { client.pilot.HandleBegan(c.id, attempted) })
		if partial && !asking {
			asking = true
			wait := askAgain
			if out.Patient {
				wait = max(wait, attempted+dial.Gap-client.Now())
			}
			client.after(wait, func() {
				partial = false
				attempt()
			})
		}
		if c.id == client.quirks.Stalls || partial {
			c.answered()
		} else {
			c.toClient(c.comeUp)
		}
	}
	packets := handshakePackets
	attempt = func() {
		answers := 0
		for i := 0; i < packets && !c.up && !c.closed && client.Now() < deadline; i++ {
			client.w.offered.handshakes++
			attempted = client.Now()
			c.shake(c.packet(middlebox.Up, size), c.toRelay(func(source netip.Addr) {
				c.source = source
				if c.relay.accept(c) && answers < handshakePackets {
					answers++
					c.shake(c.packet(middlebox.Down, size), answered)
				}
			}))
		}
	}
	switch {
	case !out.Patient || out.Lean:
	case out.Lossy:
		packets += 4 // its hello goes three times, and is answered once; a Lavish dial's further copies are not modelled
	case !out.Lossless:
		packets += 2
	}
	attempt()
	first, longest := 300*time.Millisecond, time.Second
	if out.Patient {
		first, longest = dial.Gap+out.Longer, dial.Gap
	}
	for at := first; at < carrier.DialTimeout; at += min(at, longest) {
		client.after(at, attempt)
	}
}

func (c *wire) send(m carrier.Message) {
	c.client.w.offered.add(m)
	if life := c.client.quirks.NATLife; life > 0 && !c.tcp() && c.sent > 0 && c.client.w.Now > c.sent+life {
		c.port += 100
	}
	c.sent = c.client.w.Now
	c.carry(middlebox.Up, m, c.toRelay(func(source netip.Addr) { c.relay.receive(c, source, m) }))
}

func (c *wire) down(m carrier.Message) {
	if c.lastFrom.IsValid() && !c.client.w.Mapped(c.lastFrom.Addr()) {
		return // the relay has yet to hear from the new address
	}
	if c.moving && m.Type != carrier.Moved && c.client.w.Now < c.accepted+carrier.Youth {
		c.tellOfMove()
		if m.Type == carrier.Pong {
			return
		}
	}
	c.carry(middlebox.Down, m, func(netip.Addr) {
		c.toClient(func() {
			c.unsealer.Unseal([]carrier.Message{m})
			c.client.pilot.HandleUnsealed(c.client.Now(), c.id, &c.unsealer)
		})
	})
}

func (c *wire) tellOfMove() {
	c.down(carrier.Message{Type: carrier.Moved, Payload: carrier.AppendPong(nil, nil, c.lastFrom)})
}

// close is the client's. A quic carrier leaves unannounced, and so does a dial that had no answer.
func (c *wire) close() {
	c.closed = true
	if c.stream[middlebox.Up] == nil {
		return
	}
	c.stream[middlebox.Up].stopped = true
	if c.up {
		c.reset(middlebox.Up)
	}
}

// hangUpDown is what a dying relay's kernel does.
func (c *wire) hangUpDown() {
	if c.tcp() {
		c.reset(middlebox.Down)
	}
}

func (c *wire) end(err error) {
	c.client.do(func() { c.toClient(func() { c.client.pilot.HandleEnded(c.client.Now(), c.id, err) }) })
}

// toClient loses a datagram that comes while the client sleeps.
func (c *wire) toClient(input func()) {
	if c.tcp() || c.client.hears() {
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
	p := middlebox.Packet{Flow: c.key, Dir: dir, Size: size + middlebox.UDPOverhead, Payload: size}
	if size > 0 {
		p.Hello = c.hello
	}
	if c.tcp() {
		p.Size = min(size, maxSegment) + middlebox.TCPOverhead // one segment stands for a message's two
		p.Reliable = c.client.quirks.SureTCP
	}
	return p
}

func (c *wire) carry(dir middlebox.Dir, m carrier.Message, arrive func(source netip.Addr)) {
	if c.tcp() {
		c.stream[dir].write(sizeOf(m), func() { arrive(c.source) })
	} else {
		c.tryAfterRepeats(c.packet(dir, sizeOf(m)), arrive)
	}
}

// frozen keeps held packets from getting through a freeze that began after
// their hold did. The history would say that nothing passed, and be wrong.
func (c *wire) frozen() bool {
	return slices.ContainsFunc(c.client.w.Flows(), func(f middlebox.FlowStats) bool { return f.Client == c.key.Client && f.Frozen != "" })
}

// try offers a packet to the middlebox, and calls arrive if and when it gets through.
func (c *wire) try(p middlebox.Packet, arrive func(source netip.Addr)) (passed bool) {
	w := c.client.w
	if c.key.Client.Addr() == c.client.second {
		c.client.metered += p.Size
	}
	if widest := c.client.quirks.WidestUDP; c.stranded() || c.tcp() && p.Dir == middlebox.Down && c.client.quirks.NoTCP || widest > 0 && !c.tcp() && p.Size > widest {
		return false
	}
	v := w.offer(p)
	switch v.Action {
	case middlebox.Deliver:
		delay := v.At.Sub(w.Wall())
		held := slices.ContainsFunc(c.client.holdsEnd, func(end time.Duration) bool { return w.Now < end && end <= w.Now+delay })
		w.After(delay, func() {
			if !held || !c.frozen() {
				arrive(v.Source)
			}
		})
	case middlebox.Reset:
		w.After(0, func() {
			c.broken(middlebox.Up, io.ErrUnexpectedEOF)
			c.broken(middlebox.Down, io.ErrUnexpectedEOF)
		})
	}
	return v.Action == middlebox.Deliver
}
