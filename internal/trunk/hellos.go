package trunk

import (
	"net/netip"
	"sync/atomic"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/sys/udpio"
)

// helloQueue lets 3,000 relays say Hello at once.
const helloQueue = 4096

// A hello is a Hello that waits for its turn.
type hello struct {
	conn *udpio.Conn
	from netip.AddrPort
	data []byte
}

// hellos are shared out by source. A flood can have any number of those, so the
// sources at which the records have a relay wait apart from the rest.
type hellos struct {
	relays, strangers share.Queue[netip.Prefix, *hello]
	known             atomic.Pointer[map[netip.Prefix]bool]
}

func (q *hellos) init() {
	q.relays = share.NewQueue[netip.Prefix, *hello]("trunk handshakes", helloQueue)
	q.strangers = share.NewQueue[netip.Prefix, *hello]("trunk handshakes", helloQueue)
	q.expect(nil)
}

func (q *hellos) expect(relays []netip.Addr) {
	known := map[netip.Prefix]bool{}
	for _, addr := range relays {
		known[share.Source(addr)] = true
	}
	q.known.Store(&known)
}

func (q *hellos) expects(from netip.Addr) bool { return (*q.known.Load())[share.Source(from)] }

// add reports whether a Hello had to be dropped.
func (q *hellos) add(h *hello) (evicted bool) {
	queue := q.strangers
	if q.expects(h.from.Addr()) {
		queue = q.relays
	}
	_, evicted = queue.Add(share.Source(h.from.Addr()), h)
	return evicted
}

func (q *hellos) discard() {
	for _, queue := range []share.Queue[netip.Prefix, *hello]{q.relays, q.strangers} {
		for _, ok := queue.Pop(); ok; {
			_, ok = queue.Pop()
		}
	}
}

// Expect names the addresses of the network's relays, whose Hellos no stranger's may delay.
func (l *Listener) Expect(relays []netip.Addr) { l.hellos.expect(relays) }

// Expects reports whether a Hello from an address would wait with the relays'.
func (l *Listener) Expects(from netip.Addr) bool { return l.hellos.expects(from) }

// HasTrunkFrom reports whether some relay's trunk comes from an address.
func (l *Listener) HasTrunkFrom(ip netip.Addr) bool {
	for _, c := range *l.current.Load() {
		if c.addr.Addr().Unmap() == ip {
			return true
		}
	}
	return false
}

// Report describes the queue of handshakes that has dropped more.
func (l *Listener) Report() share.Report {
	relays, strangers := l.hellos.relays.Report(), l.hellos.strangers.Report()
	if relays.Drops > strangers.Drops {
		return relays
	}
	return strangers
}

// answerNext answers the next Hello of a queue, if there is one.
func (l *Listener) answerNext(queue share.Queue[netip.Prefix, *hello]) {
	h, ok := queue.Pop()
	if !ok {
		return
	}
	if welcome, ok := l.welcome(h); !ok {
		l.counts.refused.Add(1)
	} else if welcome != nil {
		_ = h.conn.WriteTo(welcome, h.from) // the relay will ask again
	}
}
