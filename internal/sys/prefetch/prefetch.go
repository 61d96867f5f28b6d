// Package prefetch asks the processor to start loading memory.
//
// A server that turns from one of thousands of sessions to the next finds none
// of its state in the cache. Code that follows its logic waits for those loads
// one after another, where they could all be under way at once.
package prefetch

import "unsafe"

// Object starts to load all of *p. It neither reads nor keeps it.
func Object[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
