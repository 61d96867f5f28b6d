package ledger

import (
	"cmp"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

const (
	// MaxCarried bounds the bytes that relays keep for the exits. Revocations come first, and then the latest terms.
	MaxCarried = 64 << 20
	// Between this many dropped entries and twice as many are remembered, so that they are not fetched from a holder that is behind.
	rememberDropped = 1 << 15
)

func (l *Ledger) offer(id entry.ID, it item) {
	l.items.Put(id, it)
	if it.entry != nil && it.entry.class != entry.Others {
		l.changes++
	}
}

func (l *Ledger) withdraw(id entry.ID) {
	if it, _ := l.items.Get(id); it.entry != nil && it.entry.class != entry.Others {
		l.changes++
	}
	l.items.Delete(id)
}

func (l *Ledger) noteDropped(id entry.ID) {
	l.dropped[0][id] = true
	if len(l.dropped[0]) >= rememberDropped {
		l.dropped = [2]map[entry.ID]bool{{}, l.dropped[0]}
	}
}

// Wants reports whether an item may be news.
func (l *Ledger) Wants(id entry.ID) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, has := l.items.Get(id)
	return !has && !l.dropped[0][id] && !l.dropped[1][id]
}

// carried reports whether relays keep the claim. They keep no record of a relay in
// service, since that has its secret, and a retired exit could still open it.
func (c *claimed) carried() bool { return c.Relay != nil && c.State == fleet.Retired }

// A View is some of a ledger's items, as another holder compares and fetches them.
type View struct {
	l       *Ledger
	carried bool
}

// All returns the view of an exit or the operator.
func (l *Ledger) All() View { return View{l, false} }

// Carried returns the view of a relay: the items whose loss would let somebody back in.
func (l *Ledger) Carried() View { return View{l, true} }

// with calls f with a set that does not change meanwhile.
func (v View) with(f func(*entry.Set[item])) {
	if v.carried {
		f(v.l.carriedSet())
		return
	}
	v.l.mu.RLock()
	defer v.l.mu.RUnlock()
	f(&v.l.items)
}

func (l *Ledger) carriedSet() *entry.Set[item] {
	l.carried.Lock()
	defer l.carried.Unlock()
	l.mu.RLock()
	if l.carried.set != nil && l.carried.asOf == l.changes {
		l.mu.RUnlock()
		return l.carried.set
	}
	set, entries, size := new(entry.Set[item]), []*held(nil), 0
	l.carried.set, l.carried.asOf = set, l.changes
	for _, c := range l.claims {
		if c.carried() {
			set.Put(c.id, item{claim: c})
		}
	}
	for _, it := range l.items.All {
		if h := it.entry; h != nil && h.class != entry.Others {
			entries, size = append(entries, h), size+h.size
		}
	}
	l.mu.RUnlock()
	if size > MaxCarried {
		slices.SortFunc(entries, func(a, b *held) int { return cmp.Or(cmp.Compare(a.class, b.class), b.Compare(a.Header)) })
	}
	size, l.carried.newest = 0, 0
	for _, h := range entries {
		if size += h.size; size <= MaxCarried {
			set.Put(h.ID, item{entry: h})
			l.carried.newest = max(l.carried.newest, h.Stamp)
		}
	}
	return set
}

// NewestCarried returns the stamp of the latest entry that relays are to carry.
func (l *Ledger) NewestCarried() uint64 {
	l.carriedSet()
	l.carried.Lock()
	defer l.carried.Unlock()
	return l.carried.newest
}

// Digests summarises the items.
func (v View) Digests() (d *entry.Digests, _ error) {
	v.with(func(s *entry.Set[item]) { d = s.Digests() })
	return d, nil
}

// Sum summarises the Digests.
func (v View) Sum() entry.ID {
	d, _ := v.Digests()
	return d.Sum()
}

// IDs returns the items in some buckets: the entries in an entry.Order, and then the claims.
func (v View) IDs(buckets []byte) ([]entry.ID, error) {
	var order entry.Order
	var claims []entry.ID
	v.with(func(s *entry.Set[item]) {
		for _, id := range s.In(buckets) {
			if it, _ := s.Get(id); it.entry != nil {
				order.Add(it.entry.class, it.entry.Header)
			} else {
				claims = append(claims, id)
			}
		}
	})
	return append(order.IDs(), claims...), nil
}

// Wanted returns those of ids that may be news.
func (v View) Wanted(ids []entry.ID) ([]entry.ID, error) {
	return slices.DeleteFunc(slices.Clone(ids), func(id entry.ID) bool { return !v.l.Wants(id) }), nil
}

// Items returns the items of the first few ids, stopping once they exceed limit bytes. One that the view no longer has is nil.
func (v View) Items(ids []entry.ID, limit int) ([][]byte, error) {
	items, keys := make([]item, len(ids)), make([]string, len(ids))
	v.with(func(s *entry.Set[item]) {
		for i, id := range ids {
			items[i], _ = s.Get(id)
			if items[i].entry != nil {
				keys[i] = entryKey(items[i].entry.Header)
			}
		}
	})
	values, err := v.l.shelf.Get(keys, limit)
	for i := range values {
		if items[i].claim != nil {
			values[i] = items[i].claim.item()
		} else if items[i].entry != nil && len(values[i]) == 0 {
			v.l.mu.Lock()
			v.l.lose(items[i].entry)
			v.l.mu.Unlock()
		}
	}
	return values, err
}

// lose notes that the disk no longer has an entry. Its rows stay in force, and it is fetched again.
func (l *Ledger) lose(h *held) {
	if _, live := l.items.Get(h.ID); live && !l.shelf.Pending(entryKey(h.Header)) {
		l.withdraw(h.ID)
		l.lost[h.ID] = h
	}
}
