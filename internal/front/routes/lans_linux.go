package routes

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A guestNet is a public subnet of the machine's guests, as a router's LAN has in IPv6. It is reached
// like a private one. Through the tunnel, its packets would come back by the uplink in the clear.
type guestNet struct {
	link   string
	subnet netip.Prefix
}

// A doubtfulNet may be a guestNet, or a second provider's subnet. Only replies to its hosts take its link.
type doubtfulNet struct {
	guestNet
	own netip.Prefix // the machine's address there
	// tunnelled says that nothing speaks for a LAN, so that connections to it go through the tunnel. The rest is dropped.
	tunnelled bool
}

// addPublicGuests takes a downlink's own subnets, and those of the same provider that are routed to it.
//
// A second provider's link can have a fixed address too, so it takes further signs: that the link leads
// only to guests, or for IPv6 that the subnet is served and the link also has a fixed private address.
func (l *layout) addPublicGuests(link *netlink.LinkAttrs, onlyGuests bool, addrs []netlink.Addr) {
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr netlink.Addr) bool { return addr.LinkIndex != link.Index || addr.IPNet == nil })
	hasPrivate := slices.ContainsFunc(addrs, func(addr netlink.Addr) bool { return addr.IP.IsPrivate() && isFixed(addr) })
	wasLAN := l.served[link.Name] || hasAdvertised(link.Name)
	isServed := func(addr netlink.Addr) bool { return l.served[servedKey(link.Name, prefixOf(addr.IPNet))] }
	for _, route := range l.routes.toGuests[link.Index] {
		to := guestNet{link.Name, prefixOf(route.Dst)}
		own := slices.DeleteFunc(slices.Clone(addrs), func(addr netlink.Addr) bool { return !accountsFor(addr, route) || !l.isRouterAt(link.Name, addr) })
		if len(own) == 0 {
			continue
		}
		l.near = append(l.near, to.subnet)
		likeLAN := hasPrivate && to.subnet.Bits() >= 48
		if onlyGuests || likeLAN && slices.ContainsFunc(own, isServed) {
			l.publicGuests = append(l.publicGuests, to)
			continue
		}
		for _, addr := range own {
			if lan := (possibleLAN{link.Name, prefixOf(addr.IPNet), isFixed(addr)}); likeLAN && !slices.Contains(l.possibleLANs, lan) {
				l.possibleLANs = append(l.possibleLANs, lan)
			}
			ip := prefixOf(addr.IPNet).Addr()
			l.doubtful = append(l.doubtful, doubtfulNet{to, netip.PrefixFrom(ip, ip.BitLen()), !likeLAN && !wasLAN})
		}
	}
}

func isFixed(addr netlink.Addr) bool { return addr.Flags&unix.IFA_F_PERMANENT != 0 }

// accountsFor reports whether a route leads within an address's subnet, or by a gateway within the range of its provider.
func accountsFor(addr netlink.Addr, route netlink.Route) bool {
	own, to := prefixOf(addr.IPNet), prefixOf(route.Dst)
	if hasGateway(route) {
		own = netip.PrefixFrom(own.Addr(), min(own.Addr().BitLen()/2, 32))
	}
	return own.Bits() <= to.Bits() && own.Contains(to.Addr())
}

// hasOnlyGuests reports whether a link is a bridge with ports, which all lead only to guests.
func (l *layout) hasOnlyGuests(bridge int, links []netlink.Link) bool {
	ports := slices.DeleteFunc(slices.Clone(links), func(link netlink.Link) bool { return link.Attrs().MasterIndex != bridge })
	return len(ports) > 0 && !slices.ContainsFunc(ports, func(p netlink.Link) bool { return !slices.Contains(l.guestPorts, p.Attrs().Name) })
}

// isRouterAt reports whether the machine forwards for the subnet of one of its addresses, and has not
// had that address from the link. A network could otherwise draw a site out by claiming its addresses.
func (l *layout) isRouterAt(link string, addr netlink.Addr) bool {
	if addr.IP.To4() != nil {
		return len(l.routes.outward) > 0 && setting("/proc/sys/net/ipv4/conf/"+link+"/forwarding") == "1"
	}
	conf := "/proc/sys/net/ipv6/conf/"
	adverts := setting(conf + link + "/accept_ra")
	learns := adverts == "2" || adverts == "1" && setting(conf+link+"/forwarding") == "0"
	return setting(conf+"all/forwarding") != "0" && (isFixed(addr) || !learns)
}

// addPrivate takes a default route outside the main table for an office's or another VPN's, unless its link has a public
// address. With a leased one it may be either, and only marks, which are often set on everything, are kept from it.
func (l *layout) addPrivate(link *netlink.LinkAttrs, subnets []netip.Prefix, leased, public bool) {
	for _, subnet := range subnets {
		if !subnet.IsSingleIP() && isPrivate(subnet) {
			l.near = append(l.near, subnet)
		}
	}
	way, routes := defaultWay{link: link.Name, gateways: l.routes.gatewaysOf(link.Index)}, l.routes.toPrivate[link.Index]
	way.mayBeOffice = l.routes.gateways[link.Index] == nil && !public
	if way.gateways == nil || way.mayBeOffice && !leased || len(routes) >= maxListed {
		return
	}
	for _, gateway := range way.gateways {
		if isLocal(gateway) {
			way.private = append(way.private, netip.PrefixFrom(gateway, gateway.BitLen()))
		}
	}
	for _, route := range routes {
		if l.routes.looksLikeDefault(link.Index, route) {
			way.private = append(way.private, prefixOf(route.Dst))
		}
	}
	l.defaults = append(l.defaults, way)
}

// A defaultWay is an interface with a default route.
type defaultWay struct {
	link        string
	gateways    []netip.Addr
	private     []netip.Prefix // those gateways, and where its other routes lead if their next hop may be one of them
	mayBeOffice bool
}

const guestsChain = "public_guests"

func (l layout) guestsChain() chain {
	c := chain{Chain: nftables.Chain{Name: guestsChain}}
	for _, g := range l.publicGuests {
		c.rules = append(c.rules, accept(fmt.Sprint("replies to ", g.subnet, " by ", g.link), leavesBy(g.link), goesTo(g.subnet), hasDirection(replyDirection)))
	}
	for _, name := range l.uplinks {
		c.rules = append(c.rules, drop("from "+name, comesBy(name)))
	}
	for _, g := range l.publicGuests {
		c.rules = append(c.rules, accept(fmt.Sprint("to ", g.subnet, " by ", g.link), leavesBy(g.link), goesTo(g.subnet)))
	}
	for _, d := range l.doubtful {
		c.rules = append(c.rules, accept(fmt.Sprint("replies from ", d.own, " to ", d.subnet, " by ", d.link), leavesBy(d.link), comesFrom(d.own), goesTo(d.subnet), hasDirection(replyDirection)))
	}
	return c
}

// A shortcut leads past the device to a public subnet. If from is not valid, it is for every source.
type shortcut struct{ from, to netip.Prefix }

func (l layout) shortcuts() (list []shortcut) {
	for _, g := range l.publicGuests {
		list = append(list, shortcut{to: g.subnet})
	}
	for _, d := range l.doubtful {
		list = append(list, shortcut{d.own, d.subnet})
	}
	return list
}

func (s shortcut) narrow(rule *netlink.Rule) *netlink.Rule {
	if s.from.IsValid() {
		rule.Src = ipNet(s.from.Addr(), s.from.Bits())
	}
	return only(s.to, rule)
}

// routeToGuests gives these the rules that a local range has, and takes them from any other.
func (f family) routeToGuests(shortcuts []shortcut) error {
	rules, err := f.listRules()
	for _, r := range rules {
		to, rank := r.destination(), r.number(unix.FRA_PRIORITY)
		isOurs := rank == priority+1 && r.number(unix.FRA_TABLE) == unix.RT_TABLE_MAIN || rank == earlyPriority+1 && r.number(unix.FRA_GOTO) == earlyPriority+3
		if isOurs && to.IsValid() && !isLocal(to.Addr()) && !slices.Contains(shortcuts, shortcut{r.source(), to}) {
			err = errors.Join(err, r.send(unix.RTM_DELRULE, 0))
		}
	}
	for _, s := range shortcuts {
		if s.to.Addr().BitLen() == f.address.BitLen() {
			err = errors.Join(err, addRules(s.narrow(f.localRule()), s.narrow(f.earlyLocalRule())))
		}
	}
	return err
}

// goneFor is how long the subnet of an interface that has gone is still kept from the device.
const goneFor = 2 * time.Minute

// formerSubnets has the time at which each subnet was last near.
type formerSubnets map[netip.Prefix]time.Time

// with notes the present subnets, and returns them together with those that have lately gone.
func (f formerSubnets) with(present []netip.Prefix) []netip.Prefix {
	maps.DeleteFunc(f, func(_ netip.Prefix, seen time.Time) bool { return time.Since(seen) > goneFor })
	for _, subnet := range present {
		f[subnet] = time.Now()
	}
	return slices.SortedFunc(maps.Keys(f), netip.Prefix.Compare)
}

// HasGuests reports whether the machine has an interface behind which there may be any.
func (g *Guard) HasGuests() bool { return g.latest.Load().downlinks != nil }

// IsNear reports whether an address is that of another host, which programs reach outside the device.
func (g *Guard) IsNear(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	if !isLocal(addr) && !slices.ContainsFunc(g.latest.Load().publicGuests, func(n guestNet) bool { return n.subnet.Contains(addr) }) {
		return false // the firewall drops it, whatever its route
	}
	ways, err := netlink.RouteGet(addr.AsSlice())
	return err == nil && len(ways) > 0 && ways[0].Type == unix.RTN_UNICAST && !isDevices(ways[0].Src)
}
