package exit

import (
	"bytes"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

const shards = 64

// hashSeed is secret, since clients choose the keys that are hashed.
var hashSeed = maphash.MakeSeed()

// shard is one part of a map that many cores use.
type shard[K comparable, V any] struct {
	sync.Mutex
	m map[K]V
}

// sharded is ready as its zero value.
type sharded[K comparable, V any] [shards]shard[K, V]

// lock returns the shard for key, locked.
func (t *sharded[K, V]) lock(key K) *shard[K, V] {
	s := &t[maphash.Comparable(hashSeed, key)%shards]
	s.Lock()
	if s.m == nil {
		s.m = map[K]V{}
	}
	return s
}

// An entry is what the exit has for one session id: the session itself, a copy
// for another exit, or a tombstone.
type entry struct {
	id join.SessionID

	// mu guards the rest, and everything in live.
	mu      sync.Mutex
	ledger  standby.Ledger
	live    *live // set while the ledger's role is Primary
	removed bool
	// orphaned is set in a copy whose client has been told that the primary is lost.
	orphaned bool
	// last is set in a copy that may be all that is left of its session: the primary was lost
	// and has sent no record since, though it may be back.
	last      bool
	depositAt standby.Time // when such a copy may first be given to another exit
	charge    copyCharge
	// claimant has shown its right to the copy. A takeover can take several Hellos.
	claimant *claimant
}

type sessionTable struct {
	entries sharded[join.SessionID, *entry]
	memory  *memory
	copies  *share.Quota[peer]
	ordered bool // each goes by id, so that a simulation repeats
}

// lock returns the entry for id, locked. It makes a blank one if need be.
func (t *sessionTable) lock(id join.SessionID) *entry {
	for {
		s := t.entries.lock(id)
		e := s.m[id]
		if e == nil {
			e = &entry{id: id, ledger: standby.NewLedger(id)}
			s.m[id] = e
			t.memory.floors.Add(ledgerCost)
		}
		s.Unlock()
		e.mu.Lock()
		if !e.removed {
			return e
		}
		e.mu.Unlock()
	}
}

// unlock undoes lock, and removes the entry if it is still blank.
func (t *sessionTable) unlock(e *entry) {
	if e.ledger.Role() == standby.Blank {
		t.removeLocked(e)
	}
	e.mu.Unlock()
}

func (t *sessionTable) removeLocked(e *entry) {
	s := t.entries.lock(e.id)
	defer s.Unlock()
	delete(s.m, e.id)
	e.removed = true
	t.discharge(e)
	t.memory.floors.Add(-ledgerCost)
}

// each visits every entry, locked.
func (t *sessionTable) each(visit func(*entry)) {
	var entries []*entry
	for i := range t.entries {
		s := &t.entries[i]
		s.Lock()
		entries = slices.AppendSeq(entries, maps.Values(s.m))
		s.Unlock()
	}
	if t.ordered {
		slices.SortFunc(entries, func(a, b *entry) int { return bytes.Compare(a.id[:], b.id[:]) })
	}
	for _, e := range entries {
		e.mu.Lock()
		if !e.removed {
			visit(e)
		}
		e.mu.Unlock()
	}
}

// eachLive visits every session of which this exit is the primary, locked.
func (t *sessionTable) eachLive(visit func(*live)) {
	t.each(func(e *entry) {
		if e.live != nil {
			visit(e.live)
		}
	})
}
