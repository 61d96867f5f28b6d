// Package recent remembers the latest of an endless series of keys, in bounded
// memory, with no clock and no pointers to keep for each.
package recent

import "iter"

// A Map forgets its oldest keys. The zero value is empty, and it is not safe for
// concurrent use.
type Map[K comparable, V any] struct {
	// Every key goes into newer, which replaces older when it is full.
	newer, older map[K]V
}

// Put adds a key, or makes it the latest again. The map then holds at least the
// keep keys that were last put, and at most twice as many.
func (m *Map[K, V]) Put(key K, value V, keep int) {
	if m.newer == nil || len(m.newer) >= keep {
		m.newer, m.older = map[K]V{}, m.newer
	}
	m.newer[key] = value
}

// Get returns a key's value, if it is still remembered.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	if value, ok = m.newer[key]; !ok {
		value, ok = m.older[key]
	}
	return value, ok
}

// Delete forgets a key.
func (m *Map[K, V]) Delete(key K) {
	delete(m.newer, key)
	delete(m.older, key)
}

// All yields the entries, the older half first. A key that was put again may come twice.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, half := range []map[K]V{m.older, m.newer} {
			for key, value := range half {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// Len returns the number of entries held. A key that was put again may count twice.
func (m *Map[K, V]) Len() int { return len(m.newer) + len(m.older) }
