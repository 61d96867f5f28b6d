package carrier

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// Siblings are one client's tls carriers. Full segments are cheap and look ordinary,
// but a path that narrows without a word stops for good every connection that has
// one to resend. So the oldest sibling sends none, and the session can outlive the
// others. The zero value is ready to use, and nil stands for a carrier on its own.
type Siblings struct {
	mu     sync.Mutex
	fills  []*atomic.Bool
	proven map[netip.Addr]int // see AddProven
}

// Join adds a carrier, whose fill is from now on kept set while it may fill its segments.
func (s *Siblings) Join(fill *atomic.Bool) {
	s.change(func() { s.fills = append(s.fills, fill) })
}

// Leave takes a carrier out, if it had joined.
func (s *Siblings) Leave(fill *atomic.Bool) {
	s.change(func() { s.fills = slices.DeleteFunc(s.fills, func(f *atomic.Bool) bool { return f == fill }) })
}

func (s *Siblings) change(f func()) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	for i, fill := range s.fills {
		fill.Store(i > 0)
	}
}
