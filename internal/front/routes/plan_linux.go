package routes

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// A layout names the machine's links by what they are for. The firewall and the routing rules are made from it.
type layout struct {
	routes *summary
	// downlinks are the LANs and the links of containers, as far as they have an address. Their hosts are the machine's
	// guests. Links that are neither, nor a bridge's port, are uplinks, on which any other host is a stranger.
	uplinks, downlinks []string
	bridges            []string
	own                []netip.Addr // the addresses of all but the device, unless they are tied to one link
	// The ports of bridges are split into those that may lead out, and those that lead only to a guest.
	ports       []port
	guestPorts  []string
	inContainer bool // as in machine
	bases       []base

	publicGuests []guestNet
	// near has the subnets whose packets must not take the device while their own route is missing.
	near     []netip.Prefix
	defaults []defaultWay
	policies []rule
	rivals   rivals // which only a running client knows

	// advice tells the owner of links that may be named wrongly, and of programs that the kill switch misleads. Nothing else depends on it.
	advice []string
}

type port struct {
	name string
	// lan has the subnets of the port's bridge, if that is a LAN.
	lan []netip.Prefix
}

// A defaultWay is a link with default routes that may be a provider's.
type defaultWay struct {
	link     string
	gateways []netip.Addr
	private  []netip.Prefix // those gateways, its subnets, and where its other routes lead if their next hop may be one of them
}

// plan decides what each link is for. It makes no system call.
func plan(lans LANs, m machine) layout {
	l := layout{routes: m.routes, policies: m.policies, inContainer: m.inContainer, bases: m.bases(lans)}
	for _, k := range m.links {
		l.addAddresses(k)
		if k.kind == "bridge" {
			l.bridges = append(l.bridges, k.name)
		}
		if k.loopback || k.name == Device {
			continue
		}
		l.addDefaults(k, lans.Has(k.name))
		switch {
		case m.isPort(k) && k.subnets() == nil:
		case m.isLAN(lans, k):
			l.addGuests(k, true)
		case m.isForContainers(k):
			// A bridge with no ports may be about to get a provider's, and a tap may be a VPN's.
			l.addGuests(k, k.far == deadEnd || m.portsOf(k) != nil)
		default:
			l.addUplink(k, m.leadsOut(k))
		}
		if advice := m.adviceOn(lans, k); advice != "" {
			l.advice = append(l.advice, advice)
		}
	}
	for _, bridge := range m.links {
		for _, p := range m.portsOf(bridge) {
			if m.isGuestPort(p, bridge) {
				l.guestPorts = append(l.guestPorts, p.name)
			} else {
				l.ports = append(l.ports, port{p.name, m.lanOn(lans, bridge)})
			}
		}
	}
	if m.hasMwan3 {
		l.advice = append(l.advice, mwan3Advice)
	}
	return l
}

const mwan3Advice = "mwan3 is running, and the kill switch refuses its pings. If it tracks an uplink, it will take that for dead and put the LAN offline; " +
	"remove its track_ip settings, since the client tests each uplink itself"

func (l *layout) addAddresses(k link) {
	for _, a := range k.addrs {
		ip := a.Addr()
		isTiedToLink := ip.Is6() && ip.IsLinkLocalUnicast()
		if !isTiedToLink && !isDevices(ip.AsSlice()) {
			l.own = append(l.own, ip)
		}
	}
	for _, subnet := range k.subnets() {
		if !subnet.IsSingleIP() && isPrivate(subnet) {
			l.near = append(l.near, subnet)
		}
	}
}

func (l *layout) addGuests(k link, withPublic bool) {
	if k.subnets() != nil {
		l.downlinks = append(l.downlinks, k.name)
	}
	for _, subnet := range k.publicSubnets(l.routes) {
		l.near = append(l.near, subnet)
		if withPublic {
			l.publicGuests = append(l.publicGuests, guestNet{k.name, subnet})
		}
	}
}

// addUplink keeps the subnets of a link that leads nowhere from the device too. It may be
// a LAN that is not named, whose packets would come back from the exit in the clear.
func (l *layout) addUplink(k link, leadsOut bool) {
	l.uplinks = append(l.uplinks, k.name)
	if !leadsOut {
		l.near = append(l.near, k.publicSubnets(l.routes)...)
	}
}

// addDefaults takes each default route for a provider's, but those of a named link outside the main table.
func (l *layout) addDefaults(k link, named bool) {
	way := defaultWay{link: k.name, gateways: l.routes.gatewaysOf(k.index)}
	if named {
		way.gateways = l.routes.gateways[k.index]
	}
	routes := l.routes.toPrivate[k.index]
	if way.gateways == nil || len(routes) >= maxListed {
		return
	}
	way.gateways = slices.Compact(slices.SortedFunc(slices.Values(way.gateways), netip.Addr.Compare))
	for _, gateway := range way.gateways {
		if isLocal(gateway) {
			way.private = append(way.private, netip.PrefixFrom(gateway, gateway.BitLen()))
		}
	}
	for _, subnet := range k.subnets() {
		if isPrivate(subnet) {
			way.private = append(way.private, subnet)
		}
	}
	for _, route := range routes {
		if l.routes.looksLikeDefault(k.index, route) {
			way.private = append(way.private, prefixOf(route.Dst))
		}
	}
	l.defaults = append(l.defaults, way)
}

// isLAN takes the owner's word, except for the machine's own way out, which a wildcard may have caught.
func (m machine) isLAN(lans LANs, k link) bool {
	return lans.Has(k.name) && m.routes.gateways[k.index] == nil
}

// leadsOut reports whether a link has a route to the Internet, or an address that its network has leased.
func (m machine) leadsOut(k link) bool {
	return m.routes.leadsOut(k.index) || slices.ContainsFunc(k.addrs, func(a address) bool { return a.Addr().Is4() && !a.fixed })
}

// isForContainers reports whether only containers or virtual machines are behind a link.
func (m machine) isForContainers(k link) bool {
	if m.leadsOut(k) {
		return false
	}
	if k.kind != "bridge" {
		return k.far == deadEnd || k.tap
	}
	return !slices.ContainsFunc(m.portsOf(k), func(p link) bool { return !m.isGuestPort(p, k) })
}

func (m machine) isGuestPort(p, bridge link) bool {
	switch {
	case m.leadsOut(bridge):
		return false
	case m.inContainer && p.far != notAsked:
		return p.far == deadEnd && bridge.subnets() != nil
	}
	return p.kind == "veth" || p.kind == "tuntap"
}

func (m machine) isPort(k link) bool {
	return slices.ContainsFunc(m.links, func(b link) bool { return b.index == k.master && b.kind == "bridge" })
}

func (m machine) portsOf(bridge link) (ports []link) {
	for _, k := range m.links {
		if bridge.kind == "bridge" && k.master == bridge.index {
			ports = append(ports, k)
		}
	}
	return ports
}

// lanOn returns the subnets of the LANs among a bridge and its VLANs.
func (m machine) lanOn(lans LANs, bridge link) (subnets []netip.Prefix) {
	for _, k := range m.links {
		switch {
		case k.index != bridge.index && k.parent != bridge.index:
		case m.isLAN(lans, k):
			subnets = slices.Concat(subnets, k.subnets(), k.publicSubnets(m.routes))
		case m.leadsOut(k):
			return nil // a frame for any subnet could take the gateway
		}
	}
	slices.SortFunc(subnets, netip.Prefix.Compare)
	return slices.Compact(subnets)
}

// adviceOn returns "" for a link that gives no cause for doubt.
func (m machine) adviceOn(lans LANs, k link) string {
	hasMainDefault := m.routes.gateways[k.index] != nil
	switch {
	case slices.Contains(lans, k.name) && hasMainDefault:
		return fmt.Sprintf("%s is named by --lan but has this machine's default route, so its hosts are not carried", k.name)
	case lans.Has(k.name), hasMainDefault, m.isForContainers(k):
		return ""
	case m.routes.otherGateways[k.index] != nil:
		return fmt.Sprintf("%s has a default route that private addresses may not take; if it leads to your office or VPN, give --lan %[1]s", k.name)
	case !m.leadsOut(k) && slices.ContainsFunc(k.addrs, k.routesFor):
		return fmt.Sprintf("%s looks like a LAN, but is not named, so its hosts are offline; if it is yours, give --lan %[1]s", k.name)
	}
	return ""
}

// subnets leaves out those that are only for the link itself.
func (k link) subnets() (subnets []netip.Prefix) {
	for _, a := range k.addrs {
		if !a.Addr().IsLinkLocalUnicast() {
			subnets = append(subnets, a.Masked())
		}
	}
	return subnets
}

// publicSubnets returns the link's own, and those of the same provider that are routed to it, as far as the machine routes for them.
func (k link) publicSubnets(routes *summary) (subnets []netip.Prefix) {
	for _, route := range routes.toGuests[k.index] {
		if slices.ContainsFunc(k.addrs, func(a address) bool { return k.routesFor(a) && a.accountsFor(route) }) {
			subnets = append(subnets, prefixOf(route.Dst))
		}
	}
	return subnets
}

// routesFor reports whether the machine forwards for the subnet of one of its addresses, and has not
// had that address from the link. A host there could otherwise draw a site out by claiming its addresses.
func (k link) routesFor(a address) bool {
	switch {
	case a.IsSingleIP(), a.Addr().IsLinkLocalUnicast():
		return false
	case a.Addr().Is4():
		return k.forwards4 && a.fixed
	}
	return k.forwards6 && (a.fixed || !k.learns6)
}

// accountsFor reports whether a route leads within an address's subnet, or by a gateway within the range of its provider.
func (a address) accountsFor(route netlink.Route) bool {
	own, to := a.Prefix, prefixOf(route.Dst)
	if hasGateway(route) {
		own = netip.PrefixFrom(own.Addr(), min(own.Addr().BitLen()/2, 32))
	}
	return own.Bits() <= to.Bits() && own.Contains(to.Addr())
}
