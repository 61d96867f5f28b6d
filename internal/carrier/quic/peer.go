package quic

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/udpio"
)

// A peer is the relay's end of one carrier. It has no goroutine and no timer.
type peer struct {
	id     carrier.ID
	key    seal.Secret
	origin netip.Prefix
	// accepted is zero if an earlier process accepted it.
	accepted time.Time
	// rationed counts the packets that it has had of the ration.
	rationed atomic.Int64
	// addr is the source of the newest authentic packet.
	addr atomic.Pointer[netip.AddrPort]
	// move is nil unless addr is unproven.
	move atomic.Pointer[move]
	// heard is set by every authentic packet and cleared by every sweep.
	heard atomic.Bool

	inMu     sync.Mutex
	in       unpacker
	told     time.Time // of a move
	watchdog carrier.Watchdog

	// dressing is set while the carrier's first packets pose as a page's.
	dressing atomic.Bool
	dressMu  sync.Mutex
	opening  opening
	habits   siteHabits
	// readsStuffed is set once the client has said so. Earlier releases do not.
	readsStuffed atomic.Bool

	outMu   sync.Mutex
	out     packer
	yielded bool // its numbers are now another process's

	// Guarded by Server.mu.
	connID  connID
	bound   bool // the client has shown its connID
	expires time.Time
}

func newPeer(id carrier.ID, key seal.Secret, padding carrier.Padding, addr netip.AddrPort, now time.Time) *peer {
	p := &peer{
		id:      id,
		key:     key,
		origin:  share.Source(addr.Addr()),
		in:      newUnpacker(key, towardsRelay),
		out:     newPacker(key, towardsClient, padding),
		expires: now.Add(lobbyTime), // until it is first heard
	}
	p.addr.Store(&addr)
	return p
}

// open returns the message of an authentic packet, and passes any answer of the carrier's own to reply.
func (p *peer) open(now time.Duration, packet udpio.Packet, reply func(*peer, carrier.Message)) (carrier.Message, bool) {
	p.inMu.Lock()
	defer p.inMu.Unlock()
	m, newest, ok := p.in.unpack(packet.Data, connIDSize)
	if !ok {
		return m, false
	}
	if !p.heard.Load() {
		p.heard.Store(true)
	}
	if p.dressing.Load() && readsStuffed(packet.Data) {
		p.readsStuffed.Store(true)
	}
	// A packet held back on an old path must not pull the carrier back there.
	if newest {
		p.watchdog.Heard(now, m)
		if notice, ok := p.follow(packet.From, m); ok {
			reply(p, notice)
		}
	}
	return m, true
}

func (p *peer) add(batch *udpio.Batch, m carrier.Message, r ration) {
	to := *p.addr.Load() // first, since a move is stored before its address
	if !r.allows(p, m) {
		return
	}
	if mv := p.move.Load(); mv != nil && m.Type != carrier.Moved && time.Since(p.accepted) < carrier.Youth {
		p.add(batch, mv.notice(to), r)
		if m.Type == carrier.Pong {
			return
		}
	}
	if p.dressing.Load() && p.move.Load() == nil { // the ration does not count blanks
		p.dress(batch, m, to)
	} else {
		p.put(batch, m, 0, to)
	}
}

// dress adds a young carrier's message, after any blanks that should precede it.
func (p *peer) dress(batch *udpio.Batch, m carrier.Message, to netip.AddrPort) {
	p.dressMu.Lock()
	defer p.dressMu.Unlock()
	if size := p.habits.before(m, time.Since(p.accepted)); size > 0 {
		p.put(batch, blank(size-p.opening.overhead), size, to)
	}
	p.opening.stuffs = p.readsStuffed.Load()
	p.opening.arrange([]carrier.Message{m}, func(m carrier.Message, size int) { p.put(batch, m, size, to) })
	p.dressing.Store(!p.habits.over())
}

// put adds one packet, whose size is as for packTo.
func (p *peer) put(batch *udpio.Batch, m carrier.Message, size int, to netip.AddrPort) {
	p.outMu.Lock()
	if p.yielded {
		p.outMu.Unlock()
		return
	}
	packet := p.out.packTo(batch.Buffer(), nil, m, size)
	p.outMu.Unlock()
	batch.Add(packet, to)
}
