package share

import "container/list"

// A Table holds a limited number of values, each for some holder. When it is
// full, the largest holder loses its oldest. With Pop it is a fair queue.
type Table[H, V comparable] struct {
	tally[H]
	places map[V]place[H]
	turns  list.List // of *holder[H], the next to be served first
}

type place[H comparable] struct {
	holder  *holder[H]
	element *list.Element
}

// NewTable returns a table for limit values, at least one. The name is for the operator.
func NewTable[H, V comparable](name string, limit int) *Table[H, V] {
	t := &Table[H, V]{places: map[V]place[H]{}}
	t.init(name, int64(max(limit, 1)))
	return t
}

// Add makes v the newest value of a holder, moving it if it is there already.
// If that evicts another value, the caller must dispose of it.
func (t *Table[H, V]) Add(id H, v V) (victim V, evicted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeLocked(v)
	if evicted = t.used >= t.limit; evicted {
		largest := t.bySize[0]
		if own := t.holders[id]; own != nil && own.held+1 >= largest.held {
			largest = own
		}
		victim = largest.values.Front().Value.(V)
		t.drops, t.blamed = t.drops+1, largest.id
		t.removeLocked(victim)
	}
	h := t.addLocked(id, 1)
	if h.turn == nil {
		h.turn = t.turns.PushBack(h)
	}
	t.places[v] = place[H]{h, h.values.PushBack(v)}
	return victim, evicted
}

// Remove takes v out, and reports whether it was there.
func (t *Table[H, V]) Remove(v V) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.removeLocked(v)
}

// Pop takes out the oldest value of the holder whose turn it is.
func (t *Table[H, V]) Pop() (v V, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := t.turns.Front()
	if next == nil {
		return v, false
	}
	t.turns.MoveToBack(next)
	v = next.Value.(*holder[H]).values.Front().Value.(V)
	return v, t.removeLocked(v)
}

func (t *Table[H, V]) removeLocked(v V) bool {
	p, ok := t.places[v]
	if !ok {
		return false
	}
	delete(t.places, v)
	p.holder.values.Remove(p.element)
	if t.addLocked(p.holder.id, -1).held == 0 {
		t.turns.Remove(p.holder.turn)
	}
	return true
}
