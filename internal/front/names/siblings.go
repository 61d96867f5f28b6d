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
	byName recent.Map[string, []netip.Addr] // only the exit's answers
	addrs  recent.Map[netip.Addr, bool]     // whether another resolver has given each
}

// note takes an answer of the exit's resolver, or of another. The exit may know other addresses than the latter, or none.
func (s *siblings) note(name string, addrs []netip.Addr, byAnother bool) {
	if len(addrs) < 2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !byAnother {
		s.byName.Put(name, addrs, keptSiblings)
	}
	for _, addr := range addrs {
		s.addrs.Put(addr, byAnother, 4*keptSiblings)
	}
}

// HasSiblings reports whether programs have been given an address as one of several for a name.
func (r *Resolver) HasSiblings(addr netip.Addr) bool {
	r.siblings.mu.Lock()
	defer r.siblings.mu.Unlock()
	_, has := r.siblings.addrs.Get(addr)
	return has
}

// HasForeignSiblings is HasSiblings for the answers of other resolvers than the exit's.
func (r *Resolver) HasForeignSiblings(addr netip.Addr) bool {
	r.siblings.mu.Lock()
	defer r.siblings.mu.Unlock()
	byAnother, _ := r.siblings.addrs.Get(addr)
	return byAnother
}

// IsOneOf reports whether the exit's resolver has given an address as one of several for a name.
func (r *Resolver) IsOneOf(addr netip.Addr, name string) bool {
	r.siblings.mu.Lock()
	defer r.siblings.mu.Unlock()
	addrs, _ := r.siblings.byName.Get(name)
	return slices.Contains(addrs, addr)
}
