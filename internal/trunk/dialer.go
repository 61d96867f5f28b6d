package trunk

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/upgrade/sockets"
)

// An Exit is where a trunk leads. The caller vouches that the authority signed it.
type Exit struct {
	ID   uint16
	Addr netip.AddrPort
	Key  [32]byte // its static Noise key
}

// DialConfig describes a relay's end of its trunks.
type DialConfig struct {
	Identity *fleet.Identity
	// Source is the address to send from, on a port that the system picks. For
	// an exit that it cannot reach (one of the other IP family, or a remote one
	// from loopback), the system picks the address too.
	Source netip.Addr
	// Unsure says that this may be a machine which the relay has left. Exits then prefer one that is sure.
	Unsure bool
	// Received gets the exits' packets as Data messages for their carriers. It
	// must not keep the batch or its payloads, but may overwrite them.
	Received func(batch []carrier.Envelope)
	// Label, if set, describes a packet's carrier to the exit. It is asked for every
	// packet, and returns zero if the exit need not be told.
	Label func(*carrier.Envelope) uint32
	// Notice, if set, gets what an exit's Notify sent. It must not keep the notice.
	Notice func(exit uint16, about carrier.ID, notice []byte)
	// Loop, if set, reads the sockets, and so calls Received and Notice.
	Loop *loop.Loop
	// Changed, if set, is told when a trunk comes up or dies.
	Changed func(exit uint16, up bool)
	Sockets *sockets.Set // may be nil
}

// A Dialer is a relay's end of all its trunks. It is safe for concurrent use.
type Dialer struct {
	cfg      DialConfig
	counts   counters
	done     chan struct{}
	wg       sync.WaitGroup
	gathered gatherer

	// links is read for every packet, so it is replaced (under mu) and never
	// modified.
	links atomic.Pointer[map[uint16]*link]

	mu      sync.RWMutex
	closed  bool
	sockets map[netip.Addr]*udpio.Conn // by source; the zero address means any
	indexes map[uint32]*link           // of every channel and offer
}

// NewDialer returns a Dialer with no exits yet.
func NewDialer(cfg DialConfig) (*Dialer, error) {
	cfg.Source = cfg.Source.Unmap()
	if cfg.Source.IsUnspecified() {
		cfg.Source = netip.Addr{}
	}
	if cfg.Label == nil {
		cfg.Label = func(*carrier.Envelope) uint32 { return 0 }
	}
	d := &Dialer{
		cfg:     cfg,
		done:    make(chan struct{}),
		sockets: map[netip.Addr]*udpio.Conn{},
		indexes: map[uint32]*link{},
	}
	d.gathered.task.Run = d.gathered.run
	d.links.Store(&map[uint16]*link{})
	if _, err := d.socketLocked(cfg.Source); err != nil {
		return nil, err
	}
	d.wg.Go(d.maintain)
	return d, nil
}

func (d *Dialer) socketLocked(source netip.Addr) (*udpio.Conn, error) {
	if conn := d.sockets[source]; conn != nil {
		return conn, nil
	}
	addr := ":0"
	if source.IsValid() {
		addr = netip.AddrPortFrom(source, 0).String()
	}
	conns, err := d.cfg.Sockets.ListenUDP(addr, 1)
	if err == nil {
		err = udpio.Join(d.cfg.Loop, conns...)
	}
	if err != nil {
		return nil, fmt.Errorf("open a socket for trunks: %w", err)
	}
	conn := conns[0]
	d.sockets[source] = conn
	r := &dialReader{Dialer: d}
	d.wg.Go(func() { serve(conn, r.read) })
	return conn, nil
}

func (d *Dialer) sourceFor(exit netip.Addr) netip.Addr {
	if s := d.cfg.Source; s.Is4() == exit.Unmap().Is4() && (exit.IsLoopback() || !s.IsLoopback()) {
		return s
	}
	return netip.Addr{}
}

// SetExits makes trunks to these exits and cuts all others. The trunk to an
// exit that has not changed is left alone.
func (d *Dialer) SetExits(exits []Exit) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return nil
	}
	old, links := *d.links.Load(), make(map[uint16]*link, len(exits))
	for _, exit := range exits {
		l := old[exit.ID]
		if l == nil || l.exit != exit {
			conn, err := d.socketLocked(d.sourceFor(exit.Addr.Addr()))
			if err != nil {
				return err
			}
			l = &link{exit: exit, conn: conn}
		}
		links[exit.ID] = l
	}
	for index, l := range d.indexes {
		if links[l.exit.ID] != l {
			delete(d.indexes, index)
		}
	}
	d.links.Store(&links)
	for id, l := range links {
		if old[id] != l {
			d.stepLocked(l)
		}
	}
	return nil
}

// Up reports whether the trunk to an exit is alive.
func (d *Dialer) Up(exit uint16) bool {
	l := (*d.links.Load())[exit]
	return l != nil && l.up.Load()
}

// Forward sends each Data message to the exit that it names, without waiting.
// It calls down for those whose trunk is not up. They are still sent while
// there are keys, so that a false alarm loses nothing.
func (d *Dialer) Forward(batch []carrier.Envelope, down func(*carrier.Envelope)) {
	if len(batch) > 0 {
		d.withOutbox(batch[0].Carrier.Kind(), func(out *outbox) { d.forward(out, batch, down) })
	}
}

func (d *Dialer) forward(out *outbox, batch []carrier.Envelope, down func(*carrier.Envelope)) {
	links := *d.links.Load()
	var l *link // the latest used, which is usually the next too
	for i := range batch {
		e := &batch[i]
		if e.Type != carrier.Data || len(e.Payload) > MaxPacket {
			continue
		}
		if l == nil || l.exit.ID != e.Exit {
			l = links[e.Exit]
		}
		if c := l.channel(); c != nil {
			raise(&c.sent)
			if label := d.cfg.Label(e); label != 0 {
				out.add(c, record{kindLabel, uint32(e.Carrier), binary.BigEndian.AppendUint32(nil, label)})
			}
			out.add(c, record{kindData, uint32(e.Carrier), e.Payload})
		}
		if l == nil || !l.up.Load() {
			down(e)
		}
	}
}

// Closed tells an exit, once, that a carrier has ended.
func (d *Dialer) Closed(exit uint16, id carrier.ID) {
	d.gathered.send() // its last packets go first
	if c := (*d.links.Load())[exit].channel(); c != nil {
		c.signal(kindClosed, uint32(id))
	}
}

// Stats returns the counts so far.
func (d *Dialer) Stats() Stats {
	d.mu.RLock()
	defer d.mu.RUnlock()
	up := 0
	for _, l := range *d.links.Load() {
		if l.up.Load() {
			up++
		}
	}
	return d.counts.stats(up, slices.Collect(maps.Values(d.sockets)))
}

// Close cuts every trunk, and returns after the last callback.
func (d *Dialer) Close() error {
	d.gathered.send()
	d.mu.Lock()
	if !d.closed {
		d.closed = true
		close(d.done)
		for _, conn := range d.sockets {
			conn.Close()
		}
	}
	d.mu.Unlock()
	d.wg.Wait()
	return nil
}

// A dialReader serves one of the dialer's sockets. It takes datagrams from any
// address, since an exit with several may answer from another.
type dialReader struct {
	*Dialer
	batch []carrier.Envelope
}

func (r *dialReader) read(batch []udpio.Packet) {
	var c *channel // the latest used, which is usually the next too
	for _, p := range batch {
		switch typ, index := parsePrefix(p.Data); typ {
		case typeWelcome:
			r.welcomed(index, p.Data)
		case typeSealed:
			if c == nil || c.index != index {
				c = r.find(index)
			}
			if c == nil || !r.readSealed(c, p.Data) {
				r.counts.junk.Add(1)
			}
		default:
			r.counts.junk.Add(1)
		}
	}
	if len(r.batch) > 0 {
		r.cfg.Received(r.batch)
		r.batch = r.batch[:0]
	}
}

func (r *dialReader) readSealed(c *channel, datagram []byte) bool {
	records, ok := c.open(datagram)
	if !ok {
		return false
	}
	for rec, rest, ok := cutRecord(records); ok; rec, rest, ok = cutRecord(rest) {
		if care, isPacket := careOf(rec.kind); isPacket {
			r.batch = append(r.batch, carrier.Envelope{
				Carrier: carrier.ID(rec.carrier),
				Message: carrier.Message{Type: carrier.Data, Care: care, Exit: c.peer, Payload: rec.body},
			})
		}
		switch rec.kind {
		case kindNotice:
			if r.cfg.Notice != nil {
				r.cfg.Notice(c.peer, carrier.ID(rec.carrier), rec.body)
			}
		case kindUnheard, kindPong:
			c.unheard.Store(rec.kind == kindUnheard)
			if len(rec.body) == len(probeBody) {
				c.echo()
			}
		case kindBye:
			r.dismissed(c)
		}
	}
	return true
}
