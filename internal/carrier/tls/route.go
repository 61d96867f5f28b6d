package tls

import (
	"encoding/binary"
	"sync"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A proxy that ends TCP acknowledges for a carrier that is frozen beyond it. Such a route
// has two legs, each with its own TCP, and a message's round trip takes at least twice the
// shorter's. So one that was much quicker than that shows that there is only one.

const (
	// timedFor is how long one ping is waited for, before another is timed.
	timedFor = time.Second
	// The two ends of one TCP find about the same least round trip. They are of two if one's is
	// unlikeFactor times the other's, and unlikeMargin more.
	unlikeFactor, unlikeMargin = 3, 20 * time.Millisecond
)

// A route is what a client knows of the way to its relay.
type route struct {
	proxied func() // nil at a relay, and once it has been called; the reader's

	mu   sync.Mutex
	trip time.Duration // the least of any message and its answer, or 0
	far  time.Duration // the least of the relay's TCP, or 0 if it has not said

	stamp   uint32 // of the ping that is timed
	askedAt time.Time
}

// whole reports whether the client's TCP, whose least round trip is near, is known to end at the relay.
// That takes the relay's word on its own, since a proxy beside the relay looks to the client like none.
func (r *route) whole(near time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trip > 0 && r.trip < min(near, r.far)*3/2
}

// split reports whether it is known not to. A proxy half way passes for none.
func (r *route) split(near time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.far > 0 && max(near, r.far) > unlikeFactor*min(near, r.far)+unlikeMargin
}

// compareLegs follows the relay's word of its own.
func (s *stream) compareLegs() {
	tell := s.route.proxied
	s.route.proxied = nil
	if tell == nil {
		return
	}
	if r, known := inspect(s.socket.raw); known && s.route.split(r.minRTT) {
		tell()
	}
}

// sent notes a message that has been queued.
func (r *route) sent(m carrier.Message, now time.Time) {
	if m.Type != carrier.Ping {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if stamp, ok := carrier.ParseProbe(m.Payload); ok && now.Sub(r.askedAt) > timedFor {
		r.stamp, r.askedAt = stamp, now
	}
}

// received notes a message that has come.
func (r *route) received(m carrier.Message) {
	if m.Type != carrier.Pong {
		return
	}
	echo, _, _ := carrier.ParsePong(m.Payload)
	r.mu.Lock()
	defer r.mu.Unlock()
	if stamp, ok := carrier.ParseProbe(echo); ok && stamp == r.stamp && !r.askedAt.IsZero() {
		r.tookLocked(time.Since(r.askedAt))
		r.askedAt = time.Time{}
	}
}

// took notes the round trip of some other exchange with the relay.
func (r *route) took(trip time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tookLocked(trip)
}

func (r *route) tookLocked(trip time.Duration) {
	if r.trip == 0 || trip < r.trip {
		r.trip = trip
	}
}

// legMessage is how a relay tells its TCP's least round trip.
func legMessage(trip time.Duration) carrier.Message {
	return carrier.Message{Type: carrier.Control, Exit: farLeg, Payload: binary.AppendUvarint(nil, uint64(trip.Microseconds()))}
}

// told takes the payload of a legMessage.
func (r *route) told(payload []byte) {
	micros, _ := binary.Uvarint(payload)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.far = time.Duration(min(micros, uint64(time.Minute.Microseconds()))) * time.Microsecond
}
