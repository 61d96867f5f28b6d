package names

import (
	"net/netip"
	"slices"
	"sync"

	"larchway.example/larchway/internal/base/recent"
)

const keptSiblings = 2048

// siblings remembers the tunnelled names that were given several real addresses. A program turns to
// the next of those only if its connection does not open, and the device opens one without asking the exit.
type siblings struct {
	mu     sync.Mutex
	byName recent.Map[string, []netip.Addr]
	addrs  recent.Map[netip.Addr, struct{}]
}

func (s *siblings) note(name string, addrs []netip.Addr) {
	if len(addrs) < 2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byName.Put(name, addrs, keptSiblings)
	for _, addr := range addrs {
		s.addrs.Put(addr, struct{}{}, 4*keptSiblings)
	}
}

// HasSiblings reports whether programs have been given an address as one of several for a name.
func (r *Resolver) HasSiblings(addr netip.Addr) bool {
	r.siblings.mu.Lock()
	defer r.siblings.mu.Unlock()
	_, has := r.siblings.addrs.Get(addr)
	return has
}

// IsOneOf is HasSiblings for one name.
func (r *Resolver) IsOneOf(addr netip.Addr, name string) bool {
	r.siblings.mu.Lock()
	defer r.siblings.mu.Unlock()
	addrs, _ := r.siblings.byName.Get(name)
	return slices.Contains(addrs, addr)
}
