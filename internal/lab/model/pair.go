package model

import (
	"bytes"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

const (
	// wrapping is what a join and a quic carrier add to a session packet.
	wrapping = 49
	// Real timers fire up to this much late.
	timerSlop = time.Millisecond
	// redial is how long a carrier takes to replace.
	redial = 2 * time.Second
)

// Pair is the two ends of one session.
type Pair struct {
	Client, Exit *End
	// Replace makes the client swap an abandoned path for a new one.
	Replace bool

	w       *World
	address netip.Addr
	link    middlebox.Link // as it was at the start
	flows   map[session.PathID]middlebox.FlowKey
	dialled session.PathID
	conns   []*Conn
	kind    session.Traits // of the paths that Dial adds
	kinds   map[session.PathID]session.Traits
	phone   map[session.PathID]phoneCarrier // nil unless it is a phone
}

// End is one session core and its driver.
type End struct {
	*session.Session
	Pool *budget.Pool
	// OnEvent, if set, sees every event.
	OnEvent func(session.Event)
	// CallPhase delays its side of a call.
	CallPhase time.Duration

	pair    *Pair
	dir     middlebox.Dir
	clock   middlebox.Clock
	peer    *End
	joined  map[session.PathID]bool
	tcp     map[session.PathID]*tcp
	timerAt time.Duration
	busy    bool
	paused  bool
	backlog []func() // arrivals during the pause

	// A run is full packets that leave at one instant on one path, and the one after them.
	packets, runs int
	last          session.Packet
	lastAt        time.Duration
}

// Connect starts a session on that many paths. They are a phone's tls carriers if the network blocks UDP.
func (w *World) Connect(paths int) *Pair {
	if !w.policy.BlockUDP {
		return w.ConnectBy(session.Unordered, paths)
	}
	p := w.ConnectBy(session.Ordered, 0)
	p.phone = map[session.PathID]phoneCarrier{}
	for range paths {
		p.Dial()
	}
	return p
}

// ConnectBy starts a session on that many paths of one kind.
func (w *World) ConnectBy(kind session.Traits, paths int) *Pair {
	p := &Pair{w: w, kind: kind, address: w.Subscriber(), flows: map[session.PathID]middlebox.FlowKey{}, kinds: map[session.PathID]session.Traits{}}
	p.link = w.Link(p.address)
	p.Client = p.newEnd(session.Client, middlebox.Up, 20<<20, 0)
	p.startExit()
	for range paths {
		p.Dial()
	}
	return p
}

// Failover moves the client to a fresh exit, on one new path.
func (p *Pair) Failover(finals ...session.Final) {
	p.Exit.Close()
	p.Client.Restart(p.Client.Now(), session.ReasonFailover, finals)
	p.startExit()
	p.Dial()
}

func (p *Pair) startExit() {
	p.Exit = p.newEnd(session.Exit, middlebox.Down, 1<<30, p.Client.NextStream())
	p.Client.peer, p.Exit.peer = p.Exit, p.Client
}

func (p *Pair) newEnd(role session.Role, dir middlebox.Dir, memory int64, first session.StreamID) *End {
	e := &End{pair: p, dir: dir, Pool: budget.NewPool(memory), joined: map[session.PathID]bool{}, tcp: map[session.PathID]*tcp{}, timerAt: session.Never}
	config := session.Config{Role: role, Pool: e.Pool, Seed: p.w.Random.Uint64(), FirstStream: first}
	if role == session.Exit {
		config.RateLimit, config.ReadLimit = p.w.AccountRate, p.w.AccountRate
	} else {
		e.clock = middlebox.Clock(p.link.Drift)
	}
	e.Session = session.New(e.Now(), config)
	return e
}

// Now reads the end's own clock. That is the world's, unless the link has a drift.
func (e *End) Now() session.Time { return e.clock.Reads(e.pair.w.Now) }

// Dial adds a path through the next relay.
func (p *Pair) Dial() session.PathID { return p.DialBy(p.kind) }

// DialBy adds a path of that kind.
func (p *Pair) DialBy(kind session.Traits) session.PathID {
	relay := p.w.relays[int(p.dialled)%relayCount]
	p.dialled++
	p.kinds[p.dialled] = kind
	p.flows[p.dialled] = middlebox.FlowKey{Proto: middlebox.UDP, Client: netip.AddrPortFrom(p.address, uint16(p.dialled)), Relay: relay}
	if p.phone != nil {
		p.phone[p.dialled] = p.dialTCP(p.dialled)
	}
	p.Client.join(p.dialled)
	p.Client.Flush()
	return p.dialled
}

func (e *End) join(id session.PathID) {
	if !e.joined[id] {
		e.joined[id] = true
		e.AddPath(e.Now(), id, e.pair.kinds[id], 0, false)
	}
}

// Pause stops the end for d, as SIGSTOP would. What arrives meanwhile waits in
// its socket, and is handled after its overdue timer.
func (e *End) Pause(d time.Duration) {
	e.paused = true
	e.pair.w.After(d, func() {
		e.paused, e.timerAt = false, session.Never
		e.HandleTimeout(e.Now())
		e.Flush()
		for _, arrive := range e.backlog {
			arrive()
		}
		e.backlog = nil
	})
}

// Flush sends what the session has to send, handles its events and sets its timer.
func (e *End) Flush() {
	if e.busy || e.paused {
		return
	}
	e.busy = true
	for again := true; again; {
		again = false
		for event, ok := e.PollEvent(); ok; event, ok = e.PollEvent() {
			e.handle(event)
		}
		var buf [session.MaxPacket]byte
		for p, ok := e.PollPacket(e.Now(), buf[:]); ok; p, ok = e.PollPacket(e.Now(), buf[:]) {
			e.transmit(p, bytes.Clone(buf[:p.Len]))
			again = true
		}
	}
	e.busy = false
	e.setTimer()
}

// carrier returns how a packet is sent on a path.
func (e *End) carrier(id session.PathID) func(size int, arrive func()) {
	w, flow := e.pair.w, e.pair.flows[id]
	if !e.pair.kinds[id].Resends {
		return func(size int, arrive func()) { w.send(flow, e.dir, size, arrive) }
	}
	if e.tcp[id] == nil {
		e.tcp[id] = &tcp{w: w, flow: flow, dir: e.dir, oneWay: e.pair.link.RTT / 2}
	}
	return e.tcp[id].send
}

func (e *End) transmit(p session.Packet, packet []byte) {
	w, peer := e.pair.w, e.peer
	e.packets++
	if p.Path != e.last.Path || e.last.Len < session.MaxPacket || w.Now != e.lastAt {
		e.runs++
	}
	e.last, e.lastAt = p, w.Now
	arrive := func() {
		peer.join(p.Path)
		if err := peer.HandlePacket(peer.Now(), p.Path, p.Number, packet); err != nil {
			w.Broke("an honest packet was rejected: %w", err)
		}
		peer.Flush()
	}
	if c := e.pair.phone[p.Path]; c != nil {
		c.send(e.dir, p, func() { peer.take(arrive) })
	} else {
		e.carrier(p.Path)(len(packet)+wrapping, func() { peer.take(arrive) })
	}
}

// take handles an arrival, after any pause.
func (e *End) take(arrive func()) {
	if e.paused {
		e.backlog = append(e.backlog, arrive)
	} else {
		arrive()
	}
}

func (e *End) setTimer() {
	w, at := e.pair.w, e.NextTimeout()
	if at >= e.timerAt {
		return
	}
	e.timerAt = at
	w.After(e.clock.Takes(at-e.Now())+time.Duration(w.Random.Int64N(int64(timerSlop))), func() {
		if e.timerAt != at || e.paused {
			return
		}
		e.timerAt = session.Never
		e.HandleTimeout(e.Now())
		e.Flush()
		if e.timerAt <= e.Now() {
			w.Broke("the session's timer spins")
		}
	})
}

func (e *End) handle(event session.Event) {
	if e.OnEvent != nil {
		e.OnEvent(event)
	}
	p := e.pair
	switch event.Kind {
	case session.StreamOpened:
		p.accept(event.Stream)
	case session.StreamReadable, session.StreamWritable:
		event.Stream.User.(*Socket).Pump()
	case session.StreamAborted:
		event.Stream.User.(*Socket).Abort()
	case session.PathChanged:
		if p.Replace && e == p.Client && event.State == session.Abandoned {
			e.RemovePath(e.Now(), event.Path)
			p.w.After(redial, func() { p.Dial() })
		}
	}
}
