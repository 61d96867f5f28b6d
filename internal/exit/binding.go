package exit

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/trunk"
)

const (
	// An accepted Hello waits offerLife for its first packet. Any other answer
	// is kept for answerLife, to be sent again.
	offerLife  = 30 * time.Second
	answerLife = 5 * time.Second
	// A client repeats a Hello at least this often, for as long as it wants an answer.
	repeatWithin = 2500 * time.Millisecond

	maxPending           = 1 << 15
	maxPendingPerCarrier = 6
)

// A binding is the exit's side of one join. It is pending from its Hello until
// its first Data packet, and then belongs to a session.
type binding struct {
	route  trunk.Route
	slot   join.Slot
	digest uint64 // of the Hello, to know a repeat
	// network is the advice.Network that the relay says its carrier comes from.
	network atomic.Uint32

	// Guarded by the table's shard.
	born     session.Time
	repeated session.Time // when its Hello last came
	welcome  []byte       // nil until answered, and again once committed
	keys     *join.Keys
	pending  bool

	// While live is nil, mu guards offer and the use of keys. After that the
	// session's mutex guards the keys, and path does not change.
	mu    sync.Mutex
	offer *offer
	live  atomic.Pointer[live]
	path  session.PathID
}

// An offer is an accepted Hello on which the exit has not yet acted.
type offer struct {
	hello   join.Hello
	account fleet.Account
	ticket  join.Ticket
	advice  advice.Advice // that its Welcome had
}

// bindingTable holds each carrier's bindings, oldest first. A slot has at most
// one that is pending and one that is not.
type bindingTable struct {
	routes  sharded[trunk.Route, []*binding]
	pending atomic.Int64
}

// hello returns a new binding for a Hello not seen before. For a repeat it
// returns the answer, if that is ready.
func (t *bindingTable) hello(now session.Time, route trunk.Route, slot join.Slot, packet []byte) (fresh *binding, welcome []byte) {
	digest := maphash.Bytes(hashSeed, packet)
	s := t.routes.lock(route)
	defer s.Unlock()
	var (
		victim  *binding
		waiting []*binding
	)
	for _, b := range s.m[route] {
		switch {
		case b.digest == digest:
			b.repeated = now
			return nil, b.welcome
		case b.pending && b.slot == slot:
			victim = b
		case b.pending:
			waiting = append(waiting, b)
		}
	}
	if len(waiting) >= maxPendingPerCarrier && victim == nil {
		// The oldest goes, but an offer is worth more than a cached refusal.
		victim = waiting[max(0, slices.IndexFunc(waiting, func(b *binding) bool { return b.keys == nil }))]
	}
	if victim != nil {
		t.removeLocked(s, victim)
	}
	if t.pending.Load() >= maxPending {
		return nil, nil
	}
	t.pending.Add(1)
	fresh = &binding{route: route, slot: slot, digest: digest, born: now, repeated: now, pending: true}
	s.m[route] = append(s.m[route], fresh)
	return fresh, nil
}

// wanted reports whether the client may still be waiting for b's answer. If
// not it removes b, so that another copy of the Hello would start afresh.
func (t *bindingTable) wanted(now session.Time, b *binding) bool {
	s := t.routes.lock(b.route)
	defer s.Unlock()
	if now-b.repeated > repeatWithin {
		t.removeLocked(s, b)
	}
	return b.pending
}

// answered stores a Hello's answer. Keys and offer are nil unless it was accepted.
func (t *bindingTable) answered(now session.Time, b *binding, welcome []byte, keys *join.Keys, o *offer) {
	s := t.routes.lock(b.route)
	defer s.Unlock()
	b.born, b.welcome, b.keys, b.offer = now, welcome, keys, o
}

// find returns the bindings whose keys might open a Data packet.
func (t *bindingTable) find(route trunk.Route, slot join.Slot) (committed, offered *binding) {
	s := t.routes.lock(route)
	defer s.Unlock()
	for _, b := range s.m[route] {
		switch {
		case b.slot != slot || b.keys == nil:
		case b.pending:
			offered = b
		default:
			committed = b
		}
	}
	return committed, offered
}

// commit ends b's time as pending. It reports false if b has been removed.
func (t *bindingTable) commit(b *binding) bool {
	s := t.routes.lock(b.route)
	defer s.Unlock()
	if !b.pending {
		return false
	}
	b.pending, b.welcome = false, nil
	t.pending.Add(-1)
	return true
}

func (t *bindingTable) remove(b *binding) {
	s := t.routes.lock(b.route)
	defer s.Unlock()
	t.removeLocked(s, b)
}

func (t *bindingTable) removeLocked(s *shard[trunk.Route, []*binding], b *binding) {
	if b.pending {
		b.pending = false
		t.pending.Add(-1)
	}
	if s.m[b.route] = slices.DeleteFunc(s.m[b.route], func(other *binding) bool { return other == b }); len(s.m[b.route]) == 0 {
		delete(s.m, b.route)
	}
}

// on returns a carrier's bindings.
func (t *bindingTable) on(route trunk.Route) []*binding {
	s := t.routes.lock(route)
	defer s.Unlock()
	return slices.Clone(s.m[route])
}

// expire removes the answers that have waited too long.
func (t *bindingTable) expire(now session.Time) {
	for i := range t.routes {
		s := &t.routes[i]
		s.Lock()
		var old []*binding
		for _, bindings := range s.m {
			for _, b := range bindings {
				if age := now - b.born; b.pending && b.welcome != nil && (age > offerLife || age > answerLife && b.keys == nil) {
					old = append(old, b)
				}
			}
		}
		for _, b := range old {
			t.removeLocked(s, b)
		}
		s.Unlock()
	}
}
