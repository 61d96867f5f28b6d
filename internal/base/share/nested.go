package share

import (
	"container/list"
	"fmt"
)

// A Nested table is a [Table] whose holders come in groups, such as the accounts
// behind each relay. Groups get equal shares, and so do the holders in each. A
// group that invents holders therefore takes nothing from other groups.
type Nested[G, H, V comparable] struct {
	tally[G]
	groups  map[G]*group[G, H, V]
	groupOf map[V]*group[G, H, V]
	turns   list.List // of *group, the next to be served first
	loser   H         // in the group that was last blamed
}

type group[G, H, V comparable] struct {
	id    G
	table *Table[H, V]
	turn  *list.Element
}

// NewNested returns a table for limit values, at least one. The name is for the operator.
func NewNested[G, H, V comparable](name string, limit int) *Nested[G, H, V] {
	n := &Nested[G, H, V]{groups: map[G]*group[G, H, V]{}, groupOf: map[V]*group[G, H, V]{}}
	n.init(name, int64(max(limit, 1)))
	return n
}

// Add is as a Table's. The victim is the oldest value of the largest holder in the largest group.
func (n *Nested[G, H, V]) Add(in G, id H, v V) (victim V, evicted bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.removeLocked(v)
	if evicted = n.used >= n.limit; evicted {
		largest := n.groups[n.bySize[0].id]
		loser := largest.table.bySize[0]
		victim = loser.values.Front().Value.(V)
		n.drops, n.blamed, n.loser = n.drops+1, largest.id, loser.id
		n.removeLocked(victim)
	}
	g := n.groups[in]
	if g == nil {
		g = &group[G, H, V]{id: in, table: NewTable[H, V](n.name, int(n.limit))}
		n.groups[in], g.turn = g, n.turns.PushBack(g)
	}
	g.table.Add(id, v)
	n.groupOf[v] = g
	n.addLocked(in, 1)
	return victim, evicted
}

// Remove takes v out, and reports whether it was there.
func (n *Nested[G, H, V]) Remove(v V) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.removeLocked(v)
}

// Pop takes out the next value of the first group in line that may have its turn.
func (n *Nested[G, H, V]) Pop(may func(G) bool) (v V, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := n.turns.Front()
	for next != nil && !may(next.Value.(*group[G, H, V]).id) {
		next = next.Next()
	}
	if next == nil {
		return v, false
	}
	n.turns.MoveToBack(next)
	v, _ = next.Value.(*group[G, H, V]).table.Pop()
	return v, n.removeLocked(v)
}

func (n *Nested[G, H, V]) removeLocked(v V) bool {
	g := n.groupOf[v]
	if g == nil {
		return false
	}
	delete(n.groupOf, v)
	g.table.Remove(v)
	if n.addLocked(g.id, -1).held == 0 {
		delete(n.groups, g.id)
		n.turns.Remove(g.turn)
	}
	return true
}

// Dropped counts a drop that the caller decided on, because of this holder.
func (n *Nested[G, H, V]) Dropped(in G, id H) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.drops, n.blamed, n.loser = n.drops+1, in, id
}

// Report names the largest group, and blames a holder in its group.
func (n *Nested[G, H, V]) Report() Report {
	r := n.tally.Report()
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.Drops > 0 {
		r.Blamed = fmt.Sprintf("%v at %v", n.loser, n.blamed)
	}
	return r
}
