package share

import (
	"container/heap"
	"container/list"
	"fmt"
	"sync"
)

// A holder is one party that holds some of a resource.
type holder[H comparable] struct {
	id    H
	held  int64
	index int // in tally.bySize

	// In a Table only.
	values list.List // oldest first
	turn   *list.Element
}

// A tally knows how much each holder has, and which has most.
type tally[H comparable] struct {
	name  string
	limit int64

	mu      sync.Mutex
	used    int64
	holders map[H]*holder[H] // only those that hold something
	bySize  holderHeap[H]
	drops   uint64
	blamed  H
}

func (t *tally[H]) init(name string, limit int64) {
	t.name, t.limit, t.holders = name, limit, map[H]*holder[H]{}
}

// addLocked changes a holder's use by n, which may be negative.
func (t *tally[H]) addLocked(id H, n int64) *holder[H] {
	h := t.holders[id]
	if h == nil {
		h = &holder[H]{id: id}
		t.holders[id] = h
		heap.Push(&t.bySize, h)
	}
	n = max(n, -h.held)
	h.held += n
	t.used += n
	if h.held == 0 {
		delete(t.holders, id)
		heap.Remove(&t.bySize, h.index)
	} else {
		heap.Fix(&t.bySize, h.index)
	}
	return h
}

func (t *tally[H]) heldLocked(id H) int64 {
	if h := t.holders[id]; h != nil {
		return h.held
	}
	return 0
}

// Held returns how much a holder has.
func (t *tally[H]) Held(id H) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.heldLocked(id)
}

// Used returns how much all holders have together.
func (t *tally[H]) Used() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.used
}

// Largest returns the holder that has most, and how much; zero if there is none.
func (t *tally[H]) Largest() (id H, held int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.bySize) == 0 {
		return id, 0
	}
	return t.bySize[0].id, t.bySize[0].held
}

// Dropped counts a drop that the caller decided on, because of this holder.
func (t *tally[H]) Dropped(blamed H) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drops, t.blamed = t.drops+1, blamed
}

// Report returns the present state. Holders are named as fmt prints them.
func (t *tally[H]) Report() Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := Report{Table: t.name, Used: t.used, Limit: t.limit, Drops: t.drops}
	if len(t.bySize) > 0 {
		r.Held = t.bySize[0].held
		if r.Held >= t.limit/8 {
			r.Largest = fmt.Sprint(t.bySize[0].id)
		}
	}
	if t.drops > 0 {
		r.Blamed = fmt.Sprint(t.blamed)
	}
	return r
}

// holderHeap has the largest holder first.
type holderHeap[H comparable] []*holder[H]

func (s holderHeap[H]) Len() int           { return len(s) }
func (s holderHeap[H]) Less(i, j int) bool { return s[i].held > s[j].held }

func (s holderHeap[H]) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (s *holderHeap[H]) Push(x any) {
	h := x.(*holder[H])
	h.index, *s = len(*s), append(*s, h)
}

func (s *holderHeap[H]) Pop() any {
	last := len(*s) - 1
	h := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return h
}
