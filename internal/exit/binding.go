package exit

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/accounts"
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

	// An answer that waits may hold pendingCost, and all of them a pendingShare-th of the budget.
	pendingCost, pendingShare = 6 << 10, 32
	maxPendingPerCarrier      = 6
	// maxWelcomes are sent at once, one for each copy of a Hello that came before its answer.
	maxWelcomes = 3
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
	repeats  int
	welcome  []byte // nil until answered, and again once committed
	keys     *join.Keys
	pending  bool
	origin   origin // as far as is known

	// While live is nil, mu guards offer and the use of keys. After that the
	// session's mutex guards the keys, and path does not change.
	mu    sync.Mutex
	offer *offer
	live  atomic.Pointer[live]
	path  session.PathID

	missed session.Time // since then, its relay has not reached the exit; guarded by the session's mutex
}

// An offer is an accepted Hello on which the exit has not yet acted.
type offer struct {
	hello   join.Hello
	account fleet.Account
	ticket  join.Ticket
	advice  advice.Advice // that its Welcome had
}

// A relay is one as the operator reads of it.
type relay uint16

func (r relay) String() string { return fmt.Sprint("relay ", uint16(r)) }

// An origin is who a Hello counts against at its relay: the account that was last
// seen on its carrier, or until there is one, the network that it comes from.
type origin struct {
	read    bool            // a Hello of this carrier has been
	account accounts.Holder // zero if that one had no valid account
	network uint32
}

func (s origin) String() string {
	switch {
	case !s.read:
		return "new carriers"
	case s.account == 0:
		return "carriers with no account"
	}
	return s.account.String()
}

// bindingTable holds each carrier's bindings, oldest first. A slot has at most
// one that is pending and one that is not.
type bindingTable struct {
	routes sharded[trunk.Route, []*binding]
	// answers are the pending bindings that have been answered. The others are in the helloQueue.
	answers *share.Nested[relay, origin, *binding]
	// changed, if set, is told whether a slot has keys, when that may have changed.
	changed func(route trunk.Route, slot join.Slot, keyed bool)
}

func newBindingTable(budget int64) *bindingTable {
	return &bindingTable{answers: share.NewNested[relay, origin, *binding]("pending joins", int(budget/pendingShare/pendingCost))}
}

// hello returns a new binding for a Hello not seen before. For a repeat it
// returns the answer, if that is ready.
func (t *bindingTable) hello(now session.Time, p trunk.Packet, slot join.Slot) (fresh *binding, from origin, welcome []byte) {
	route, digest := p.Route, maphash.Bytes(hashSeed, p.Data)
	from.network = p.Label
	s := t.routes.lock(route)
	defer s.Unlock()
	var (
		victim  *binding
		waiting []*binding
	)
	for _, b := range s.m[route] {
		if b.origin.read && (!from.read || b.origin.account != 0) {
			from = b.origin
		}
		switch {
		case b.digest == digest:
			b.repeated, b.repeats = now, b.repeats+1
			return nil, from, b.welcome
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
	fresh = &binding{route: route, slot: slot, digest: digest, born: now, repeated: now, pending: true, origin: from}
	s.m[route] = append(s.m[route], fresh)
	return fresh, from, nil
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

// answered stores a Hello's answer. Keys and offer are nil unless it was
// accepted, and the answer is empty if there is none to give.
func (t *bindingTable) answered(now session.Time, b *binding, account accounts.Holder, welcome []byte, keys *join.Keys, o *offer) (copies int) {
	var victim *binding
	s := t.routes.lock(b.route)
	copies = min(1+b.repeats, maxWelcomes)
	b.born, b.welcome, b.keys, b.offer, b.origin = now, welcome, keys, o, origin{read: true, account: account}
	if b.pending {
		victim, _ = t.answers.Add(relay(b.route.Relay), b.origin, b)
		t.noteLocked(s, b)
	}
	s.Unlock()
	if victim != nil {
		t.evict(victim)
	}
	return copies
}

// ignore leaves b unanswered. Another copy of its Hello starts afresh.
func (t *bindingTable) ignore(now session.Time, b *binding) {
	s := t.routes.lock(b.route)
	b.digest = 0
	account := b.origin.account
	s.Unlock()
	t.answered(now, b, account, []byte{}, nil, nil)
}

// evict removes b, unless it has been taken up meanwhile.
func (t *bindingTable) evict(b *binding) {
	s := t.routes.lock(b.route)
	defer s.Unlock()
	if b.pending {
		t.removeLocked(s, b)
	}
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
	t.answers.Remove(b)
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
		t.answers.Remove(b)
	}
	s.m[b.route] = slices.DeleteFunc(s.m[b.route], func(other *binding) bool { return other == b })
	if len(s.m[b.route]) == 0 {
		delete(s.m, b.route)
	}
	t.noteLocked(s, b)
}

func (t *bindingTable) noteLocked(s *shard[trunk.Route, []*binding], b *binding) {
	if b.keys != nil && t.changed != nil {
		t.changed(b.route, b.slot, slices.ContainsFunc(s.m[b.route], func(other *binding) bool { return other.slot == b.slot && other.keys != nil }))
	}
}

// eachKeyed visits the bindings that have keys, with the table locked.
func (t *bindingTable) eachKeyed(visit func(*binding)) {
	for i := range t.routes {
		s := &t.routes[i]
		s.Lock()
		for _, bindings := range s.m {
			for _, b := range bindings {
				if b.keys != nil {
					visit(b)
				}
			}
		}
		s.Unlock()
	}
}

// hasOffer reports whether a client that was accepted has yet to send its first packet.
func (t *bindingTable) hasOffer() (found bool) {
	t.eachKeyed(func(b *binding) { found = found || b.pending })
	return found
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
				if age := now - b.born; b.pending && (age > offerLife || age > answerLife && b.keys == nil) && (b.welcome != nil || now-b.repeated > offerLife) {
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
