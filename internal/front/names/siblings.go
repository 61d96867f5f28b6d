package names

import (
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/recent"
)

const keptSiblings = 8192

// siblings remembers the real addresses of tunnelled names that have several. A program turns to
// the next of those only if its connection does not open, and the device opens one without asking the exit.
type siblings struct {
	mu    sync.Mutex
	addrs recent.Map[netip.Addr, struct{}]
}

// note takes the addresses of one answer.
func (s *siblings) note(addrs []netip.Addr) {
	if len(addrs) < 2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, addr := range addrs {
		s.addrs.Put(addr, struct{}{}, keptSiblings)
	}
}

// HasSiblings reports whether programs have been given an address as one of several for a name.
func (r *Resolver) HasSiblings(addr netip.Addr) bool {
	r.siblings.mu.Lock()
	defer r.siblings.mu.Unlock()
	_, has := r.siblings.addrs.Get(addr)
	return has
}
