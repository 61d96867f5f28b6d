package routes

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A summary is the little that this package needs of the machine's routes. A router
// can hold a million, and the kernel lists them only all together.
type summary struct {
	own []netlink.Route // in our table
	// outward has, for each interface that leads out, one route which shows that.
	outward map[int]netlink.Route
	// gateways has those of each interface's default routes in the main table, and otherGateways
	// those in other tables. One that is not valid stands for none.
	gateways, otherGateways map[int][]netip.Addr
	// toPrivate has each interface's other routes to private addresses, and toGuests
	// those that may lead to guests with public ones. Each stops at maxListed.
	toPrivate, toGuests map[int][]netlink.Route
	withDefault         map[routingTable]bool
	claimed             []netip.Prefix // see claimsAddresses; at most maxListed
}

type routingTable struct{ family, number int }

const maxListed = 256

func newSummary() *summary {
	return &summary{
		outward:       map[int]netlink.Route{},
		gateways:      map[int][]netip.Addr{},
		otherGateways: map[int][]netip.Addr{},
		toPrivate:     map[int][]netlink.Route{},
		toGuests:      map[int][]netlink.Route{},
		withDefault:   map[routingTable]bool{},
	}
}

func summarize() (*summary, error) {
	return whole(func() (*summary, error) {
		s := newSummary()
		everyTable := &netlink.Route{Table: unix.RT_TABLE_UNSPEC}
		return s, netlink.RouteListFilteredIter(netlink.FAMILY_ALL, everyTable, netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
			if route.Table == table {
				s.own = append(s.own, route)
			}
			if claimsAddresses(route) && len(s.claimed) < maxListed {
				s.claimed = append(s.claimed, prefixOf(route.Dst))
			}
			for _, link := range linksOf(route) {
				s.add(link, route)
			}
			return true
		})
	})
}

func (s *summary) add(link int, route netlink.Route) {
	if leadsOut(route) && !s.leadsOut(link) {
		s.outward[link] = route
	}
	if isDefault(route) {
		s.withDefault[routingTable{route.Family, route.Table}] = true
		gateways := s.otherGateways
		if route.Table == unix.RT_TABLE_MAIN {
			gateways = s.gateways
		}
		for _, hop := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex, Gw: route.Gw}) {
			if gateway, _ := netip.AddrFromSlice(hop.Gw); hop.LinkIndex == link {
				gateways[link] = append(gateways[link], gateway.Unmap())
			}
		}
	}
	if leadsToPrivate(route) && len(s.toPrivate[link]) < maxListed {
		s.toPrivate[link] = append(s.toPrivate[link], route)
	}
	if mayLeadToGuests(route) && len(s.toGuests[link]) < maxListed {
		s.toGuests[link] = append(s.toGuests[link], route)
	}
}

// linksOf returns the interfaces of a unicast route that is not ours.
func linksOf(route netlink.Route) []int {
	if route.Table == table || route.Type != unix.RTN_UNICAST || route.Dst == nil {
		return nil
	}
	links := []int{route.LinkIndex}
	for _, hop := range route.MultiPath {
		links = append(links, hop.LinkIndex)
	}
	return links
}

// claimsAddresses reports whether a route makes addresses the machine's own, though no interface has them.
func claimsAddresses(route netlink.Route) bool {
	return route.Table == unix.RT_TABLE_LOCAL && route.Type == unix.RTN_LOCAL && route.Protocol != unix.RTPROT_KERNEL && route.Dst != nil
}

func hasGateway(route netlink.Route) bool {
	return route.Gw != nil || route.Via != nil || route.MultiPath != nil
}

func isDefault(route netlink.Route) bool { return prefixOf(route.Dst).Bits() == 0 }

// gatewaysOf returns those of an interface's default routes in all tables.
func (s *summary) gatewaysOf(link int) []netip.Addr {
	return slices.Concat(s.gateways[link], s.otherGateways[link])
}

// looksLikeDefault reports whether a route's packets may have the next hop that a default route would give them.
func (s *summary) looksLikeDefault(link int, route netlink.Route) bool {
	return s.gatewaysOf(link) != nil && hasGateway(route) || slices.Contains(s.gatewaysOf(link), netip.Addr{})
}

func leadsToPrivate(route netlink.Route) bool {
	to := prefixOf(route.Dst)
	return to.Bits() > 0 && slices.ContainsFunc(privateRanges, to.Overlaps)
}

// mayLeadToGuests reports whether a route to public addresses is on the link, or no wider than
// what a router delegates to another behind it in IPv6. One that the network announced never does.
func mayLeadToGuests(route netlink.Route) bool {
	to := prefixOf(route.Dst)
	isDelegated := !to.IsSingleIP() && route.Protocol != unix.RTPROT_DHCP && to.Bits() >= 48
	return route.Table == unix.RT_TABLE_MAIN && route.Protocol != unix.RTPROT_RA && to.Bits() > 1 && !isLocal(to.Addr()) && (isDelegated || !hasGateway(route))
}

// leadsOut reports whether a route is a default one, half of that, or by a gateway to public addresses that are no guests'.
func leadsOut(route netlink.Route) bool {
	to := prefixOf(route.Dst)
	toSites := hasGateway(route) && !isLocal(to.Addr()) && !mayLeadToGuests(route)
	return to.Bits() <= 1 || toSites
}

func (s *summary) leadsOut(link int) bool {
	_, ok := s.outward[link]
	return ok
}

func isLocal(addr netip.Addr) bool {
	return slices.ContainsFunc(families, func(f family) bool {
		return slices.ContainsFunc(f.local, func(p netip.Prefix) bool { return p.Contains(addr) })
	})
}

// dependsOn reports whether the coming or going of a route can make s untrue.
func (s *summary) dependsOn(route netlink.Route) bool {
	for _, known := range s.outward {
		if known.Table == route.Table && known.Dst.String() == route.Dst.String() {
			return true
		}
	}
	return route.Table == table || claimsAddresses(route) || slices.ContainsFunc(linksOf(route), func(link int) bool {
		newPrivate := s.looksLikeDefault(link, route) && leadsToPrivate(route) && len(s.toPrivate[link]) < maxListed
		newGuests := s.gateways[link] == nil && mayLeadToGuests(route) && len(s.toGuests[link]) < maxListed
		newWayOut := leadsOut(route) && !s.leadsOut(link)
		return isDefault(route) || newPrivate || newGuests || newWayOut
	})
}

// routes returns those of one family in our table.
func (s *summary) routes(f family) []netlink.Route {
	return slices.DeleteFunc(slices.Clone(s.own), func(r netlink.Route) bool { return r.Family != f.id })
}

// has reports whether our table has a route of this type, and device if it has one.
func (s *summary) has(want *netlink.Route) bool {
	return slices.ContainsFunc(s.own, func(r netlink.Route) bool {
		return r.Type == want.Type && r.Dst.String() == want.Dst.String() && (want.LinkIndex == 0 || r.LinkIndex == want.LinkIndex)
	})
}

// ensure leaves a route that is there alone, since replacing it counts as a change.
func (s *summary) ensure(route *netlink.Route) error {
	if s.has(route) {
		return nil
	}
	return netlink.RouteReplace(route)
}

// usesLink reports whether a route in s goes by an interface.
func (s *summary) usesLink(link int) bool {
	return s.leadsOut(link) || s.gatewaysOf(link) != nil || slices.ContainsFunc(s.own, func(r netlink.Route) bool { return r.LinkIndex == link })
}

// A summaryCache keeps a summary for as long as it follows the kernel's announcements.
type summaryCache struct {
	mu       sync.Mutex
	followed bool
	kept     *summary // nil unless followed
}

func (c *summaryCache) get() (*summary, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept != nil {
		return c.kept, nil
	}
	s, err := summarize()
	if err == nil && c.followed {
		c.kept = s
	}
	return s, err
}

// forgetIf drops a summary that is stale, and reports whether none is kept.
func (c *summaryCache) forgetIf(stale func(*summary) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept != nil && stale(c.kept) {
		c.kept = nil
	}
	return c.kept == nil
}

func (c *summaryCache) setFollowed(followed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followed, c.kept = followed, nil
}

// follow calls changed whenever the summary may have changed, and once at the start. It
// returns when ctx ends, or when announcements have come too fast and some were lost.
func (c *summaryCache) follow(ctx context.Context, changed func()) error {
	ctx, unsubscribe := context.WithCancel(ctx)
	defer unsubscribe()
	updates := make(chan netlink.RouteUpdate)
	if err := netlink.RouteSubscribe(updates, ctx.Done()); err != nil {
		return err
	}
	c.setFollowed(true)
	defer c.setFollowed(false)
	changed()
	for update := range updates {
		if c.forgetIf(func(s *summary) bool { return s.dependsOn(update.Route) }) {
			changed()
		}
	}
	return nil
}
