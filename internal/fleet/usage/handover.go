package usage

import (
	"maps"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// In an upgrade the successor is simply a new run. The older process signs nothing once it
// has yielded. It reports its sessions' bytes to the head, which counts them as its own.

// Lend stores all that has been counted, and then leaves the file for a successor to read. Counting goes on.
func (k *Keeper) Lend() {
	k.signAll()
	k.flush()
	k.store.share(true)
}

// Reclaim undoes Lend, or Config.Shared.
func (k *Keeper) Reclaim() { k.store.share(false) }

// Yield follows Lend. It lets go of the file, and passes on the sheets that are not in it.
func (k *Keeper) Yield(send func(Bundle)) {
	k.signing.Lock()
	k.yielded = true
	k.signing.Unlock()
	k.mu.Lock()
	k.held, k.ask = nil, nil
	k.seats = nil // or what it has heard at first hand would outrank the head's later word; its sessions take theirs again
	k.mu.Unlock()
	var b Bundle
	for s := range k.holdings {
		h := &k.holdings[s]
		h.mu.Lock()
		for _, set := range h.sets {
			for _, head := range set.All() {
				// Other exits' sheets are still with those that brought them.
				if one := h.sheets[head.ID]; head.Signer == k.self && !k.store.saved(&one.slot) {
					whole, _ := k.store.read(&one.slot) // from memory
					k.keys.pack(&b, head.Key, whole.Bytes())
				}
			}
		}
		h.sheets, h.sets = nil, nil
		h.sums.replace(h.period, nil)
		h.mu.Unlock()
		if b.size >= pageBytes || b.size > 0 && s == sheet.Shards-1 {
			send(b)
			b = Bundle{}
		}
	}
	k.store.close()
}

func (k *Keeper) hasYielded() bool {
	k.signing.Lock()
	defer k.signing.Unlock()
	return k.yielded
}

// Inherit takes what a predecessor yielded.
func (k *Keeper) Inherit(b Bundle) {
	groups, err := k.unpack(b)
	if err != nil {
		k.config.Log.Warn("the last process's sheets of use cannot be read", "error", err)
	}
	for _, group := range groups {
		_ = k.hold(false, group...) // there is always room for its own
	}
}

// Counts is bytes by account.
type Counts map[fleet.AccountID]uint64

// A Labelled says which of an account's Counts moved under a reset, and under which hold any did.
type Labelled struct {
	Since sheet.Since `json:"since,omitzero"`
	Hold  uint32      `json:"hold,omitempty"`
}

// TakePending returns the bytes that an older process has counted since the last call, for its head's CountFor.
func (m *Meter) TakePending() (counts Counts, labelled map[fleet.AccountID]Labelled) {
	counts, labelled = Counts{}, map[fleet.AccountID]Labelled{}
	shards, _ := m.waiting()
	for _, s := range shards {
		sums, marks := m.take(s)
		for id, sum := range sums {
			counts[id] = sum.Total
			if l := (Labelled{sum.Since, marks[id]}); l != (Labelled{}) {
				labelled[id] = l
			}
		}
	}
	return counts, labelled
}

// CountFor takes an older process's pending bytes. One of release 0.5 gives no map of labels, so its bytes get the present ones.
func (m *Meter) CountFor(counts Counts, labelled map[fleet.AccountID]Labelled) {
	for id, bytes := range counts {
		if labelled == nil {
			m.Count(id, bytes, 0)
		} else if bytes > 0 {
			m.count(id, Sum{Period: bytes, Total: bytes, Since: labelled[id].Since}, 0)
			m.mark(id, labelled[id].Hold)
		}
	}
}

// SetUsed gives an older process what its head's Used has returned.
func (m *Meter) SetUsed(used Counts) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, bytes := range used {
		w := m.watches.get(id)
		if w == nil {
			w = new(watch)
			m.watches.set(id, w)
		}
		w.known, w.fromHead = Sum{Period: bytes}, true
	}
}

// SitFor has the head hold an older process's seats as its own, and returns all of that account's.
func (m *Meter) SitFor(id fleet.AccountID, seats []Seat) []Seat {
	terms := fleet.Account{ID: id}
	m.mu.Lock()
	if w := m.watches.get(id); w != nil {
		terms = w.terms
	}
	m.mu.Unlock()
	m.Used(terms) // which has the keepers asked
	for _, s := range seats {
		m.Sit(id, s)
	}
	all := Seats{}
	m.addSeats(all, id, fromAKeeper)
	return all[id]
}

// CedeFor has the head give up those of an older process's seats that it no longer has. Another exit may have taken their sessions over.
func (m *Meter) CedeFor(had, has Seats) {
	for id, seats := range had {
		for _, s := range seats {
			if !s.isAmong(has[id]) {
				m.Cede(id, s)
			}
		}
	}
}

func (s Seat) isAmong(seats []Seat) bool {
	return slices.ContainsFunc(seats, func(o Seat) bool { return o.ID == s.ID })
}

// SetSeats gives an older process what its head's SitFor has returned.
// It forgets the others, since no seat expires in such a process.
func (m *Meter) SetSeats(seats Seats) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, present := range seats {
		maps.DeleteFunc(m.seats.get(id), func(_ uint64, s knownSeat) bool { return s.distance != ownSeat && !s.isAmong(present) })
		m.noteSeatsLocked(id, fromAKeeper, present...)
	}
}
