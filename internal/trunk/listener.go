package trunk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/upgrade/sockets"
)

// A Route names one carrier at one relay. It stays the same when the trunk is
// given new keys or made again.
type Route struct {
	Relay   uint16
	Carrier uint32
}

// A Packet is what arrived on a Route.
type Packet struct {
	Route Route
	Data  []byte
	Label uint32 // what DialConfig.Label gave it, unless that was lost
}

// A Handler receives what arrives at an exit. Calls come from several
// goroutines, with no lock held, and a slow one delays other relays too.
type Handler interface {
	// Received must not keep the batch or its data, but may overwrite them.
	Received(batch []Packet)
	// Closed says that a carrier has ended. The notice can be lost.
	Closed(Route)
}

// ListenConfig describes an exit's end of its trunks.
type ListenConfig struct {
	Addr     string // host and UDP port
	Identity *fleet.Identity
	// Retired, if set, is asked at each handshake and once a second for each
	// trunk. A retired relay is refused, and its trunk is cut.
	Retired func(relay uint16) bool
	// Home, if set, returns the address in a relay's latest record. Of two machines that
	// are both heard as one relay, that which sends from there keeps the trunk.
	Home func(relay uint16) netip.Addr
	// Doubted, if set, is asked once a second whether the idle trunks are to be tried.
	Doubted func() bool
	// Notice and Relabelled, if set, get what a relay's Notify and Relabel sent, as
	// a Handler would. Notice must not keep the notice.
	Notice     func(relay uint16, notice []byte)
	Relabelled func(route Route, label uint32)
	// Loop, if set, reads the sockets, and so makes the calls above and the Handler's.
	Loop *loop.Loop
	// Readers is the most goroutines that read at once. Zero suits the machine.
	Readers int
	Sockets *sockets.Set // may be nil
}

// A Listener is an exit's end of all its trunks. It is safe for concurrent use.
type Listener struct {
	cfg      ListenConfig
	handler  Handler
	conns    []*udpio.Conn
	hellos   hellos
	counts   counters
	isolated atomic.Bool
	unheard  atomic.Int32 // seconds for which it has been that, or has heard no trunk
	ways     atomic.Pointer[[]uint16]
	jobs     chan func() // for the goroutine that admits
	// callsRoll says that the last sweep made the idle trunks ping. It is that goroutine's too.
	callsRoll bool
	lateFor   int // the sweeps for which a late one still counts
	// How many trunks were unfit at the last sweep, and at the one before; see probe.go.
	unfit, wasUnfit int

	done      chan struct{}
	closeOnce sync.Once
	wg        sync.WaitGroup

	// current holds, by relay, the channel to send on. It is read for every
	// packet, so it is replaced (under mu) and never modified.
	current atomic.Pointer[map[uint16]*accepted]

	mu       sync.RWMutex
	channels map[uint32]*accepted // by index; includes those in current
	serial   uint64               // of the newest channel
}

// Listen binds cfg.Addr and accepts trunks until Close.
func Listen(cfg ListenConfig, handler Handler) (*Listener, error) {
	if cfg.Readers <= 0 {
		cfg.Readers = min(runtime.GOMAXPROCS(0), 8)
	}
	if cfg.Retired == nil {
		cfg.Retired = func(uint16) bool { return false }
	}
	conns, err := cfg.Sockets.ListenUDP(cfg.Addr, cfg.Readers)
	udpio.AnswerAsDialled(conns)
	if err == nil {
		err = udpio.Join(cfg.Loop, conns...)
	}
	if err != nil {
		return nil, fmt.Errorf("listen for trunks: %w", err)
	}
	l := &Listener{
		cfg:      cfg,
		handler:  handler,
		conns:    conns,
		jobs:     make(chan func()),
		done:     make(chan struct{}),
		channels: map[uint32]*accepted{},
	}
	l.hellos.init()
	l.ways.Store(new([]uint16))
	l.current.Store(&map[uint16]*accepted{})
	for _, conn := range conns {
		r := &listenReader{Listener: l, conn: conn}
		l.wg.Go(func() { serve(conn, r.read) })
	}
	l.wg.Go(l.admit)
	return l, nil
}

// Addr returns the address that the listener is bound to.
func (l *Listener) Addr() netip.AddrPort { return l.conns[0].LocalAddr() }

// Stats returns the counts so far.
func (l *Listener) Stats() Stats {
	fit := 0
	for _, c := range *l.current.Load() {
		if !c.unfit.Load() {
			fit++
		}
	}
	return l.counts.stats(fit, l.conns)
}

// Close tells the relays, and returns after the last call to the handler.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() {
		close(l.done)
		for _, c := range *l.current.Load() {
			c.signal(kindBye, 0)
		}
		for _, conn := range l.conns {
			conn.Close()
		}
	})
	l.wg.Wait()
	return nil
}

// A Batch collects packets for any routes. It is for one goroutine.
type Batch struct {
	current map[uint16]*accepted
	out     *outbox
}

// Batch starts a batch, which must end soon with Send.
func (l *Listener) Batch() Batch { return Batch{*l.current.Load(), newOutbox(l.cfg.Loop)} }

// Add copies a packet into the batch. It drops the packet and returns false if
// the relay has no fit trunk, or the packet is longer than MaxPacket.
func (b Batch) Add(to Route, packet []byte) bool { return b.AddWith(steer.Governed, to, packet) }

// AddWith is Add for a packet that needs some care of its relay.
func (b Batch) AddWith(care steer.Care, to Route, packet []byte) bool {
	c := b.current[to.Relay]
	if c == nil || c.unfit.Load() || len(packet) > MaxPacket {
		return false
	}
	b.out.add(c.channel, record{kindOf(care), to.Carrier, packet})
	return true
}

// A Sealer makes packets, as a join's keys do. It must be safe for concurrent use.
type Sealer interface {
	// Seal appends to dst a packet of at most MaxPacket bytes, and no shorter
	// than the plaintext.
	Seal(dst []byte, number uint64, plaintext []byte) []byte
}

// Buffer returns room for a plaintext, which the next AddPlain need not copy.
// It is the caller's only until the batch is next used.
func (b Batch) Buffer() []byte { return b.out.nextSlot().buf[:MaxPacket] }

// AddPlain is Add for the packet that s makes of a plaintext, which it does not keep.
// Sealing may be left to another core, and may outlast Send.
func (b Batch) AddPlain(to Route, s Sealer, number uint64, plaintext []byte) bool {
	c := b.current[to.Relay]
	if c == nil || c.unfit.Load() || len(plaintext) > MaxPacket {
		return false
	}
	b.out.addPlain(c.channel, lateSeal{s, number, to.Carrier}, plaintext)
	return true
}

// Send sends the batch without waiting. The batch must not be used again.
func (b Batch) Send() { b.out.send() }

// A listenReader serves one of the listener's sockets.
type listenReader struct {
	*Listener
	conn     *udpio.Conn
	packets  []Packet // not yet delivered
	labelled Packet   // holds the label for the next packet, if that has its route
}

func (r *listenReader) read(batch []udpio.Packet) {
	var c *accepted // the latest used, which is usually the next too
	for _, p := range batch {
		switch typ, index := parsePrefix(p.Data); typ {
		case typeHello:
			if r.hellos.add(&hello{r.conn, p.From, bytes.Clone(p.Data)}) {
				r.counts.refused.Add(1)
			}
		case typeSealed:
			if c == nil || c.index != index {
				r.mu.RLock()
				c = r.channels[index]
				r.mu.RUnlock()
			}
			// A channel never moves, so a stolen copy of a datagram can
			// neither redirect it nor use up the original's number.
			if c == nil || c.addr != p.From || !r.readSealed(c, p.Data) {
				r.counts.junk.Add(1)
			}
		default:
			r.counts.junk.Add(1)
		}
	}
	r.deliver()
}

func (r *listenReader) readSealed(c *accepted, datagram []byte) bool {
	records, ok := c.open(datagram)
	if !ok {
		return false
	}
	if !c.confirmed.Load() {
		r.confirm(c)
	}
	for rec, rest, ok := cutRecord(records); ok; rec, rest, ok = cutRecord(rest) {
		switch route := (Route{c.peer, rec.carrier}); rec.kind {
		case kindData:
			raise(&c.forwarded)
			p := Packet{Route: route, Data: rec.body}
			if r.labelled.Route == route {
				p.Label, r.labelled = r.labelled.Label, Packet{}
			}
			r.packets = append(r.packets, p)
		case kindReport:
			r.packets = append(r.packets, Packet{Route: route, Data: rec.body, Label: ReportLabel})
		case kindLabel:
			if len(rec.body) == 4 {
				r.labelled = Packet{Route: route, Label: binary.BigEndian.Uint32(rec.body)}
			}
		case kindRelabel:
			if len(rec.body) == 4 && r.cfg.Relabelled != nil {
				r.cfg.Relabelled(route, binary.BigEndian.Uint32(rec.body))
			}
		case kindNotice:
			if r.cfg.Notice != nil {
				r.cfg.Notice(c.peer, rec.body)
			}
		case kindClosed:
			r.deliver()
			r.handler.Closed(route)
		case kindPing:
			c.hearPing(rec.body)
		}
	}
	return true
}

func (c *accepted) hearPing(body []byte) {
	switch {
	case len(body) == 0:
	case body[0]&flagIsEcho != 0:
		c.hearEcho()
		return
	default:
		c.flags.Store(uint32(body[0]))
		if body[0]&flagEchoes == 0 {
			c.unfit.Store(false)
		}
	}
	c.pong()
}

func (r *listenReader) deliver() {
	if len(r.packets) > 0 {
		r.handler.Received(r.packets)
		r.packets = r.packets[:0]
	}
}
