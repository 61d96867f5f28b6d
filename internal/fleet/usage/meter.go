package usage

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// The keepers are asked about an account for watchTicks after a session last needed to know. One that has
// spent its quota is remembered for longer, so that it is refused at once if it comes back.
const watchTicks, spentTicks = 60, 3600

// A Meter is all that sessions touch: the bytes that are not yet in a sheet, and what is known
// of the accounts that have a quota. It never waits for a disk or a peer.
// The zero value counts by itself, and it is safe for concurrent use.
type Meter struct {
	labelsOf func(fleet.AccountID) Labels // the present ones; a Keeper sets it

	// A Keeper sets these five too. They are called with mu held.
	held    func(id fleet.AccountID, reset uint32) Sum // the bytes in the sheets that this exit holds
	ask     func(fleet.AccountID)                      // has the account's keepers asked soon
	askExit func(fleet.NodeID, fleet.AccountID)        // has that exit asked soon
	keeps   func(fleet.AccountID) bool                 // whether this exit hears of the account's seats without asking
	// quorum reports whether some exits and this one include so many of the account's keepers that any two such sets share one.
	quorum func(fleet.AccountID, []fleet.NodeID) bool

	month atomic.Uint32 // the sheet.Hour at which it began

	mu       sync.Mutex
	seats    byShard[map[uint64]knownSeat]
	pending  byShard[Sum]
	marks    byShard[uint32]      // pending too; see labels.go
	pressing map[sheet.Shard]bool // some account there has much of what it has left pending
	watches  byShard[*watch]
	sessions map[fleet.AccountID]int
	ticks    int
	onNews   func(fleet.AccountID)
}

// A watch is an account with a quota that has lately been here.
type watch struct {
	terms fleet.Account
	// known is at most the bytes at all exits, apart from those that are pending here.
	known    Sum
	fromHead bool // known is what the head of an upgrade has charged
	lastTick int
}

// charged returns what counts against an account's quota, if so many bytes are pending.
func (m *Meter) charged(w *watch, pending Sum) uint64 {
	if w.fromHead {
		return w.known.Period + pending.Total
	}
	return w.known.Plus(pending).Charged(w.terms, sheet.Hour(m.month.Load()))
}

func (m *Meter) spent(w *watch, pending Sum) bool {
	return w != nil && w.terms.QuotaMB > 0 && m.charged(w, pending) >= w.terms.Quota()
}

type byShard[V any] map[sheet.Shard]map[fleet.AccountID]V

func (t byShard[V]) get(id fleet.AccountID) V { return t[sheet.ShardOf(id)][id] }

func (t *byShard[V]) set(id fleet.AccountID, v V) {
	if *t == nil {
		*t = byShard[V]{}
	}
	s := sheet.ShardOf(id)
	if (*t)[s] == nil {
		(*t)[s] = map[fleet.AccountID]V{}
	}
	(*t)[s][id] = v
}

// Count notes that an account has just moved more bytes, and has so many more sessions.
func (m *Meter) Count(id fleet.AccountID, bytes uint64, sessions int) {
	var present Labels
	if m.labelsOf != nil {
		present = m.labelsOf(id)
	}
	m.CountUnder(present, id, bytes, sessions)
}

// CountUnder is Count for bytes that moved while the account had some labels.
func (m *Meter) CountUnder(l Labels, id fleet.AccountID, bytes uint64, sessions int) {
	if bytes == 0 && sessions == 0 {
		return
	}
	m.count(id, sumOf(bytes, l.Reset), sessions)
	if bytes > 0 {
		m.mark(id, l.Hold)
	}
}

// sumOf returns bytes of this month that were counted under a reset, or under none.
func sumOf(bytes uint64, reset uint32) Sum {
	sum := Sum{Period: bytes, Total: bytes}
	if reset != 0 {
		sum.Since = sheet.Since{Reset: reset, Bytes: bytes}
	}
	return sum
}

func (m *Meter) count(id fleet.AccountID, more Sum, sessions int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	pending := m.pending.get(id).Plus(more)
	m.pending.set(id, pending) // even none, for the hour of its last use
	twice := pending.Plus(pending)
	if more.Total > 0 && m.spent(m.watches.get(id), twice.Plus(twice)) {
		put(&m.pressing, sheet.ShardOf(id), true)
	}
	if sessions != 0 {
		put(&m.sessions, id, m.sessions[id]+sessions)
		if m.sessions[id] == 0 {
			delete(m.sessions, id)
		}
	}
}

func put[K comparable, V any](m *map[K]V, key K, v V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = v
}

// Used returns the bytes at all exits that count against an account's quota, as far as that is known
// here yet. It has the account's keepers asked. If their answer spends the quota, the function given to OnNews is called.
func (m *Meter) Used(a fleet.Account) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.watches.get(a.ID)
	if m.ask != nil && (w == nil || !m.activeLocked(w)) {
		m.ask(a.ID)
	}
	if w == nil {
		w = new(watch)
		m.watches.set(a.ID, w)
	}
	w.terms, w.lastTick = a, m.ticks
	w.known.Since = w.known.Since.Under(a.Reset.Label())
	w.known = m.knownLocked(a.ID, w)
	return m.charged(w, m.pending.get(a.ID))
}

func (m *Meter) knownLocked(id fleet.AccountID, w *watch) Sum {
	if m.held != nil {
		return w.known.Max(m.held(id, w.terms.Reset.Label()))
	}
	return w.known
}

func (m *Meter) activeLocked(w *watch) bool { return m.ticks-w.lastTick < watchTicks }

// OnNews sets what is called, with no lock held, when other exits' use is found to have spent an account's
// quota, or its seats have changed.
func (m *Meter) OnNews(f func(fleet.AccountID)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.onNews = f
}

// Review calls that function for accounts whose terms have changed.
func (m *Meter) Review(ids []fleet.AccountID) {
	m.mu.Lock()
	tell := m.onNews
	m.mu.Unlock()
	for i := 0; i < len(ids) && tell != nil; i++ {
		tell(ids[i])
	}
}

// hear takes a keeper's sum for an account. It cannot hold pending bytes, so none is counted twice.
func (m *Meter) hear(id fleet.AccountID, sum Sum) {
	m.mu.Lock()
	w, pending, tell := m.watches.get(id), m.pending.get(id), m.onNews
	before := m.spent(w, pending)
	if w != nil {
		sum.Since = sum.Since.Under(w.terms.Reset.Label()) // the keeper may know of another reset
		w.known = w.known.Max(sum)
	}
	spent := !before && m.spent(w, pending)
	m.mu.Unlock()
	if spent && tell != nil {
		tell(id)
	}
}

// take returns a shard's pending bytes and marks, which the caller must see counted.
func (m *Meter) take(s sheet.Shard) (taken map[fleet.AccountID]Sum, marks map[fleet.AccountID]uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	taken, marks = m.pending[s], m.marks[s]
	delete(m.pending, s)
	delete(m.marks, s)
	delete(m.pressing, s)
	for id, sum := range taken {
		if w := m.watches[s][id]; w != nil {
			w.known = m.knownLocked(id, w).Plus(sum)
		}
	}
	return taken, marks
}

// waiting returns the shards that have pending bytes, and those of them that should not wait their turn.
func (m *Meter) waiting() (all, pressing []sheet.Shard) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.pending)), slices.Collect(maps.Keys(m.pressing))
}

// watched adds to ids the accounts of a shard about which the keepers should be asked.
func (m *Meter) watched(ids []fleet.AccountID, s sheet.Shard) []fleet.AccountID {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, w := range m.watches[s] {
		if m.activeLocked(w) {
			ids = append(ids, id)
		}
	}
	return ids
}

// tick forgets idle accounts, in a few shards at a time, and reports whether any is left.
func (m *Meter) tick() (watching bool) {
	const rounds = 32
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ticks++
	for s := sheet.Shard(m.ticks % rounds); s < sheet.Shards; s += rounds {
		m.expireSeatsLocked(s)
		maps.DeleteFunc(m.watches[s], func(_ fleet.AccountID, w *watch) bool {
			return !m.activeLocked(w) && (!m.spent(w, Sum{}) || m.ticks-w.lastTick > spentTicks)
		})
		if len(m.watches[s]) == 0 {
			delete(m.watches, s)
		}
	}
	return len(m.watches) > 0
}

// forget drops what keepers have said, when it may no longer be so. Each session's next check asks again.
func (m *Meter) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watches = nil
}

func (m *Meter) live() map[fleet.AccountID]int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.sessions)
}
