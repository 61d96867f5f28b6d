// Package agenda keeps things in the order in which they are due.
package agenda

import (
	"container/heap"
	"time"
)

// An Agenda gives back values by their times, and those with the same time in
// the order in which they were added, so that a seeded run repeats exactly. The
// zero value is empty. It is not safe for concurrent use.
type Agenda[T any] struct {
	entries entries[T]
	added   uint64
}

// Add makes v due at a time, counted from any origin.
func (a *Agenda[T]) Add(at time.Duration, v T) {
	a.added++
	// Appending and fixing avoids the allocation of heap.Push's argument.
	a.entries = append(a.entries, entry[T]{at, a.added, v})
	heap.Fix(&a.entries, len(a.entries)-1)
}

// Next returns the earliest time, or false if the agenda is empty.
func (a *Agenda[T]) Next() (at time.Duration, ok bool) {
	if len(a.entries) == 0 {
		return 0, false
	}
	return a.entries[0].at, true
}

// Take removes the earliest value. The agenda must not be empty.
func (a *Agenda[T]) Take() T {
	v := a.entries[0].value
	heap.Pop(&a.entries)
	return v
}

type entry[T any] struct {
	at    time.Duration
	order uint64
	value T
}

type entries[T any] []entry[T]

func (h *entries[T]) Len() int      { return len(*h) }
func (h *entries[T]) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *entries[T]) Push(x any)    { *h = append(*h, x.(entry[T])) }

func (h *entries[T]) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// Pop returns nothing: Take has already read the value.
func (h *entries[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last] = entry[T]{}
	*h = (*h)[:last]
	return nil
}
