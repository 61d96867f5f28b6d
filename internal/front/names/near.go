package names

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
)

// A machine's firewall decides which local hosts its guests reach, and sees only the address that a guest
// sends to. So a direct name is looked up before its query is answered, and such a host gets its real address.

const (
	// maxEarly is how many direct names are looked up so at once. Each holds two of a forwarder's places, of which dnsmasq has 150.
	maxEarly = 24
	// spareEarly more may be names that are local or have been near before.
	spareEarly, keptNear = 8, 256
)

func (r *Resolver) hasGuests() bool { return r.LANs != nil && r.LANs.HasGuests() }

func (r *Resolver) mayBeNear(name string) bool {
	return r.hasGuests() && r.Rules.MatchSearched(dest.Addr{Name: name}) == rules.Direct
}

func (r *Resolver) hasEarlyPlace(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, wasNear := r.wereNear.Get(name)
	return r.early.Load() < maxEarly || (wasNear || isLocal(name)) && r.early.Load() < maxEarly+spareEarly
}

// countEarly counts a look-up until it is released, or its query must have been dropped. A check
// that goes on after the reply then counts in its stead, since its probe keeps a place.
func (r *Resolver) countEarly() (release func(*check)) {
	r.early.Add(1)
	dropped := time.AfterFunc(longWait, func() { r.early.Add(-1) })
	return func(c *check) {
		if c != nil && !c.hasEnded() {
			r.early.Add(1)
			go func() { <-c.done; r.early.Add(-1) }()
		}
		if dropped.Stop() {
			r.early.Add(-1)
		}
	}
}

func (r *Resolver) noteNear(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wereNear.Put(name, struct{}{}, keptNear)
}

// nearOnes returns those IPv4 addresses of a direct name by which a guest must reach it.
func (r *Resolver) nearOnes(name string, addrs []netip.Addr) (near []netip.Addr) {
	_, hasRule := r.ruleFor(name)
	addrs = r.deciding(name, addrs)
	if slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return r.Rules.ListedNameStrays(name, addr) }) {
		return nil
	}
	if slices.ContainsFunc(addrs, dest.IsPrivate) && slices.ContainsFunc(addrs, isPublic) && !slices.ContainsFunc(addrs, r.LANs.IsNear) && !slices.ContainsFunc(addrs, r.isOwn) {
		return nil // a site with a stray private record
	}
	for _, addr := range addrs {
		if action, _ := r.rule(dest.Addr{IP: addr}); !addr.Is4() || !hasRule && action != rules.Direct {
			continue
		}
		if r.isReachedByAddress(addr) || r.isOwn(addr) {
			near = append(near, addr)
			r.noteNear(name)
		}
	}
	return near
}

// directOnes returns the IPv4 addresses of a direct name, if a connection to them fares as one to the name
// would. That leaves guests no stand-in to guess. Only a stand-in can lead to IPv6, on a network that has nothing else.
func (r *Resolver) directOnes(ctx context.Context, addrs []netip.Addr) (ipv4 []netip.Addr) {
	for _, addr := range addrs {
		if action, _ := r.rule(dest.Addr{IP: addr}); action != rules.Direct || !isPublic(addr) || IsStandIn(addr) {
			return nil
		}
		if addr.Is4() {
			ipv4 = append(ipv4, addr)
		}
	}
	if len(ipv4) < len(addrs) && !r.reachesAny(ctx, ipv4) {
		return nil
	}
	return ipv4
}

func isPublic(addr netip.Addr) bool { return addr.IsGlobalUnicast() && !dest.IsPrivate(addr) }

func (r *Resolver) isOwn(addr netip.Addr) bool {
	return addr.IsGlobalUnicast() && r.Bypass != nil && r.Bypass.IsOwn(addr)
}

// isReachedByAddress reports whether a host is on the machine's own networks, or private and direct.
func (r *Resolver) isReachedByAddress(addr netip.Addr) bool {
	action, _ := r.rule(dest.Addr{IP: addr})
	return action == rules.Direct && dest.IsPrivate(addr) || r.LANs.IsNear(addr)
}

// KeepsFromGuests reports whether the client must not dial an address of a direct name for a guest, which would get past
// the machine's firewall. A guest reaches such a host by its address, which needs a route of its own or a direct rule.
func (r *Resolver) KeepsFromGuests(addr netip.Addr) bool {
	return r.LANs != nil && (!isPublic(addr) || r.LANs.IsNear(addr))
}
