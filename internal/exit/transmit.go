package exit

import (
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// Packets must leave in the order of their numbers, or they are taken for lost.
// So they are sealed and sent under the session's mutex, except that a session
// fast enough to fill a core queues them for a sealer: a goroutine that lasts
// as long as it has a backlog.
const (
	// sealerFrom is the number of packets in one flush whose sealing costs
	// several times a goroutine's start.
	sealerFrom  = 32
	burstSize   = 52 // one segmented send
	sealerQueue = 8
)

type outgoing struct {
	to     *binding
	number uint64
	size   int
	buf    [join.MaxPacket]byte
}

type burst struct {
	n       int
	packets [burstSize]outgoing
}

var (
	outgoings = sync.Pool{New: func() any { return new(outgoing) }}
	bursts    = sync.Pool{New: func() any { return new(burst) }}
)

// A sealer has sole use of the session's sending keys while it has a backlog.
type sealer struct {
	backlog atomic.Int32 // bursts queued or being sent
	queue   chan *burst  // made when first needed
	fast    bool         // the last flush that sent anything sent sealerFrom
}

func (s *live) transmit(now session.Time) {
	x, n := s.exit, 0
	if s.sealer.backlog.Load() > 0 || s.sealer.fast && x.sealers.Load() < x.maxSealers {
		n = s.queueAll(now)
	} else {
		n = s.sendAll(now)
	}
	if n > 0 {
		s.sealer.fast = n >= sealerFrom
		x.stats.packetsOut.Add(uint64(n))
	}
}

// poll fills o with the core's next packet, if it has one.
func (s *live) poll(now session.Time, o *outgoing) bool {
	for {
		p, ok := s.core.PollPacket(now, o.buf[join.HeaderSize:][:session.MaxPacket])
		if !ok {
			o.to = nil
			return false
		}
		if o.to, o.number, o.size = s.binding(p.Path), p.Number, p.Len; o.to != nil {
			return true
		}
	}
}

func (o *outgoing) sealInto(batch Outbox) {
	batch.Add(o.to.route, o.to.keys.Seal(o.buf[:0], o.number, o.buf[join.HeaderSize:][:o.size]))
	o.to = nil // a pool must not keep a session alive
}

func (s *live) sendAll(now session.Time) (n int) {
	o := outgoings.Get().(*outgoing)
	defer outgoings.Put(o)
	if !s.poll(now, o) {
		return 0
	}
	batch := s.exit.beginBatch()
	for more := true; more; more = s.poll(now, o) {
		o.sealInto(batch)
		n++
	}
	s.exit.sendBatch(batch)
	return n
}

func (s *live) queueAll(now session.Time) (n int) {
	if s.sealer.queue == nil {
		s.sealer.queue = make(chan *burst, sealerQueue)
	}
	for full := true; full; {
		b := bursts.Get().(*burst)
		for b.n = 0; b.n < burstSize && s.poll(now, &b.packets[b.n]); {
			b.n++
		}
		if n, full = n+b.n, b.n == burstSize; b.n == 0 {
			bursts.Put(b)
			break
		}
		if s.sealer.backlog.Add(1) == 1 {
			s.exit.sealers.Add(1)
			go s.sealer.run(s.exit)
		}
		s.sealer.queue <- b
	}
	return n
}

func (s *sealer) run(x *Exit) {
	defer x.sealers.Add(-1)
	for more := true; more; more = s.backlog.Add(-1) > 0 {
		b := <-s.queue
		batch := x.beginBatch()
		for i := range b.n {
			b.packets[i].sealInto(batch)
		}
		x.sendBatch(batch)
		bursts.Put(b)
	}
}
