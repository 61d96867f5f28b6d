// Package tls is the carrier for networks that block UDP: a WebSocket over TLS,
// opened with a browser's hello and a cookie from package login.
//
// What travels is bundles of carrier messages, each after its length in two bytes.
// Through a proxy, a bundle is a binary WebSocket message. With none between them,
// the two ends go on in records of their own, which can be opened out of order.
// Through a CDN that refuses WebSockets, bundles are the bodies of ordinary requests.
package tls

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/usertcp"
)

const (
	lengthSize = 2
	// maxBundle leaves room in a TLS record for the WebSocket header.
	maxBundle = 16384 - 16

	// A lossy connection delivers in bursts, so the session sends in bursts too.
	// The send queue takes them while it moves, and only shortQueue bundles once
	// the oldest has waited for stalled. What waits longer is better lost, since
	// the session can resend it on another carrier.
	shortQueue, longQueue = 2, 128
	stalled               = 1500 * time.Millisecond
	// Beyond ownQueue, all streams together get sharedQueue bundles, or 64 MiB.
	ownQueue, sharedQueue = 16, 4096
)

// What a Control message is, by its exit field.
const (
	usualProbe = iota
	orderSmall
	orderFull
	leanProbe
	outOfOrder // its sender has left the kernel
	farLeg     // see legMessage
	joins      // padding, from an end that joins these two:
	messageHead
	messageTail
	reassembled // a box holds the receiver's segments behind holes
	// A client asks for holes to be skipped in one of two ways, and its relay answers with the other two.
	skipAfterTest
	skipAtOnce
	mayUndo // a client that would ask for that says so at once
	skipState
	skippedHoles
	stopSkipping // a client takes its request back, for good
)

var errMalformed = errors.New("malformed bundle on a tls carrier")

// A bundle's buffer is borrowed only while there is traffic.
type bundle struct {
	data    []byte
	labels  []usertcp.Label // for each message, at a relay
	started time.Time
	shared  bool // charged to the pool of all streams
}

var bundles = sync.Pool{New: func() any { return &bundle{data: make([]byte, 0, maxBundle+1)} }}

// pools is what the carriers of a relay, or of a client, share among their peers' addresses.
type pools struct {
	bundles, adoptions, unacked *share.Quota[netip.Prefix]
}

func newPools(registry *share.Registry) pools {
	p := pools{
		bundles:   share.NewQuota[netip.Prefix]("tls_send_queues", sharedQueue),
		adoptions: share.NewQuota[netip.Prefix]("user_space_tcp", maxAdopted),
		unacked:   share.NewQuota[netip.Prefix]("user_space_tcp_bytes", sharedUnacked),
	}
	registry.Add(p.bundles, p.adoptions, p.unacked)
	return p
}

// A framing puts bundles on a connection.
type framing interface {
	// write sends whole messages, in bundles of about size bytes if it can.
	write(messages []byte, size int) error
	// read passes on each bundle, which take must not keep, until either fails.
	read(take func(bundle []byte) error) error
}

// A stream carries messages, at either end.
type stream struct {
	framing framing
	socket  *socket // beneath TLS, so that closing it never waits
	padding carrier.Buckets
	pools   pools
	peer    netip.Prefix
	unacked unackedShare

	mu      sync.Mutex
	queue   []*bundle // not empty only while a goroutine is writing
	writing bool
	broken  bool          // a write has failed
	leg     time.Duration // a relay's, until its first message has taken it along
	writer
	tailProber
	voucher
	sibling
	splitter
	joiner
	reassembler
	holeSkipper
	skipAsker
	reporter
	peerOutOfOrder atomic.Bool
}

func newStream(s *socket, padding carrier.Padding, p pools) *stream {
	c := &stream{socket: s, padding: padding.Draw(), pools: p, peer: s.source()}
	c.unacked.quota, c.unacked.peer = p.unacked, c.peer
	c.governor.seed, c.governor.epoch = seedOf(c.peer), time.Duration(time.Now().UnixNano())-clock()
	return c
}

// goDirect has the stream use records of its own, with the keys of these directions.
func (s *stream) goDirect(k keys, out, in string) {
	s.socket.endHandshake()
	r := newRecords(s.socket, k, out, in)
	r.skips = s.watchSkips
	if s.pools == clientPools {
		r.sealing = s.keep
	}
	s.framing, s.socket.adoptions = r, s.pools.adoptions
}

// send queues the messages that there is room for.
func (s *stream) send(msgs []carrier.Message) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range msgs {
		s.enqueueLocked(m, now)
	}
}

// enqueueLocked reports whether m was queued.
func (s *stream) enqueueLocked(m carrier.Message, now time.Time) bool {
	if !m.Sendable() || !s.pushLocked(m, now) {
		return false
	}
	if s.leg > 0 && s.pushLocked(legMessage(s.leg), now) {
		s.leg = 0
	}
	s.addHoleNewsLocked(m, now)
	s.probes = 0
	s.carried(m, now)
	s.route.sent(m, now)
	return true
}

// pushLocked is enqueueLocked for any message, the carrier's own included.
func (s *stream) pushLocked(m carrier.Message, now time.Time) bool {
	if s.broken {
		return false
	}
	n := len(s.queue)
	if n == 0 || len(s.queue[n-1].data) > maxBundle-lengthSize-carrier.MaxMessage {
		if n >= longQueue || n >= shortQueue && now.Sub(s.queue[0].started) > stalled {
			return false
		}
		if n >= ownQueue && !s.pools.bundles.Take(s.peer, 1) {
			return false
		}
		b := bundles.Get().(*bundle)
		b.data, b.labels, b.started, b.shared = b.data[:0], b.labels[:0], now, n >= ownQueue
		s.queue = append(s.queue, b)
	}
	b := s.queue[len(s.queue)-1]
	start := len(b.data)
	b.data = appendMessage(b.data, m, s.padding.For(len(m.Payload)))
	if s.report != nil {
		b.labels = append(b.labels, labelOf(m, len(b.data)-start))
	}
	if !s.writing {
		s.writing = true
		go s.write()
	}
	return true
}

func (s *stream) release(b *bundle) {
	if b.shared {
		s.pools.bundles.Release(s.peer, 1)
	}
	bundles.Put(b)
}

func (s *stream) dequeue() *bundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		s.idleLocked()
		return nil
	}
	b := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	return b
}

func (s *stream) discard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.queue {
		s.release(b)
	}
	s.queue, s.broken = nil, true
}

// read delivers each bundle's messages until the stream fails, and then closes it.
func (s *stream) read(deliver func([]carrier.Message)) error {
	defer s.unacked.close()
	defer s.socket.Close()
	defer s.countAsProven(false)
	var msgs []carrier.Message
	return s.framing.read(func(bundle []byte) (err error) {
		s.readAt.Store(int64(clock()))
		if msgs, err = parseBundle(msgs[:0], bundle, s.obey); len(msgs) > 0 {
			s.carried(msgs[0], time.Now())
			for _, m := range msgs {
				s.route.received(m)
			}
			deliver(msgs)
			clear(msgs) // or they would keep the pooled buffer alive
		}
		return err
	})
}

// tell writes a Control message ahead of the queue, where it could go stale. Only the writer may.
func (s *stream) tell(what uint16) error {
	return s.framing.write(appendMessage(nil, carrier.Message{Type: carrier.Control, Exit: what}, s.padding.For(0)), maxBundle)
}

// obey takes a Control message. A relay gives no orders: one could stop the last carrier.
// It returns the message that m completes, if any.
func (s *stream) obey(m carrier.Message) (joined carrier.Message, ok bool) {
	switch {
	case m.Exit == messageHead, m.Exit == messageTail:
		return s.join(m)
	case m.Exit == joins:
		s.peerJoins.Store(true)
	case m.Exit == outOfOrder:
		s.peerOutOfOrder.Store(true)
	case m.Exit == farLeg:
		s.route.told(m.Payload)
		s.compareLegs()
	case m.Exit == reassembled:
		s.behindBox.Store(s.pools == clientPools)
	case m.Exit == skipState:
		s.toldOfSkipping(m.Payload)
	case m.Exit == skippedHoles:
		s.toldOfHoles(m.Payload)
	case s.pools == clientPools:
	case m.Exit == skipAfterTest, m.Exit == skipAtOnce, m.Exit == mayUndo, m.Exit == stopSkipping:
		s.askedToSkip(m.Exit)
	case m.Exit == usualProbe:
		s.mostEarly.Store(earlyProbes)
	case m.Exit == leanProbe:
		s.mostEarly.Store(leanProbes)
	case m.Exit == orderSmall, m.Exit == orderFull:
		s.socket.fill.Store(m.Exit == orderFull)
	}
	return joined, false
}

func appendMessage(dst []byte, m carrier.Message, pad int) []byte {
	start := len(dst)
	dst = carrier.AppendMessage(append(dst, 0, 0), m, pad)
	binary.BigEndian.PutUint16(dst[start:], uint16(len(dst)-start-lengthSize))
	return dst
}

// parseBundle appends the bundle's messages to msgs, and gives Control ones to control, which may return one in their place.
func parseBundle(msgs []carrier.Message, data []byte, control func(carrier.Message) (carrier.Message, bool)) ([]carrier.Message, error) {
	for len(data) > 0 {
		if len(data) < lengthSize {
			return nil, errMalformed
		}
		end := lengthSize + int(binary.BigEndian.Uint16(data))
		if end > len(data) {
			return nil, errMalformed
		}
		m, ok := carrier.ParseMessage(data[lengthSize:end:end])
		if !ok {
			return nil, errMalformed
		}
		if m.Type == carrier.Control {
			m, ok = control(m)
		}
		if ok {
			msgs = append(msgs, m)
		}
		data = data[end:]
	}
	return msgs, nil
}
