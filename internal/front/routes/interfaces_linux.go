package routes

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A layout names the machine's interfaces by what they are for.
type layout struct {
	routes *summary
	// uplinks lead to the Internet or have a leased address, so any other host on
	// one is a stranger. Hosts on the rest are the machine's guests.
	uplinks   []string
	downlinks []string                  // the rest that have an address, but for loopback and the device
	subnets   map[string][]netip.Prefix // of each downlink
	served    map[string]bool           // see servedChain
	bridges   []string
	own       []netip.Addr // the addresses of all but the device, unless they are tied to one link
	// The ports of bridges are split into those that may lead out, and those that lead only to a guest.
	ports      []port
	guestPorts []string
	// inContainer says that the machine has no network card, so that any veth may be its way out.
	inContainer bool

	publicGuests []guestNet
	doubtful     []doubtfulNet
	possibleLANs []possibleLAN
	// near has the subnets whose packets must not take the device while their own route is missing.
	near     []netip.Prefix
	defaults []defaultWay
	policies []rule
}

type port struct {
	name   string
	bridge int
	// lan has the subnets of the port's bridge, if the machine is their way out.
	lan []netip.Prefix
	// served says that hosts there have been seen to take that way.
	served bool
}

func interfaces() (layout, error) { return layoutBy(summarize, servedLinks()) }

func layoutBy(readRoutes func() (*summary, error), served map[string]bool) (l layout, err error) {
	links, err1 := whole(netlink.LinkList)
	routes, err2 := readRoutes()
	addrs, err3 := whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_ALL) })
	if err := errors.Join(err1, err2, err3); err != nil {
		return l, fmt.Errorf("listing interfaces and routes: %w", err)
	}
	l.routes, l.policies = routes, append(families[0].policies(), families[1].policies()...)
	l.served, l.subnets = served, map[string][]netip.Prefix{}
	outward, subnets := routes.uplinks(), map[int][]netip.Prefix{}
	leased, public := map[int]bool{}, map[int]bool{} // by their IPv4 addresses
	for _, link := range links {
		if is := link.Attrs(); served[is.Name] {
			outward[is.Index] = routes.surelyLeadsOut(is.Index)
		}
	}
	for _, addr := range addrs {
		if addr.IPNet == nil { // of some other family
			continue
		}
		if addr.IP.To4() != nil && !isFixed(addr) {
			outward[addr.LinkIndex], leased[addr.LinkIndex] = true, true
		}
		if addr.IP.To4() != nil && !isLocal(addrOf(addr.IP)) {
			public[addr.LinkIndex] = true
		}
		if !addr.IP.IsLinkLocalUnicast() {
			subnets[addr.LinkIndex] = append(subnets[addr.LinkIndex], prefixOf(addr.IPNet).Masked())
		}
		if (addr.IP.To4() != nil || !addr.IP.IsLinkLocalUnicast()) && !isDevices(addr.IP) {
			l.own = append(l.own, addrOf(addr.IP))
		}
	}
	isBridge := map[int]bool{}
	for _, link := range links {
		is := link.Attrs()
		if outward[is.Index] {
			l.uplinks = append(l.uplinks, is.Name)
		} else if subnets[is.Index] != nil && is.Flags&net.FlagLoopback == 0 && is.Name != Device {
			l.downlinks, l.subnets[is.Name] = append(l.downlinks, is.Name), subnets[is.Index]
		}
		l.addPrivate(is, subnets[is.Index], leased[is.Index] && !isTunnel(link), public[is.Index] && !isTunnel(link))
		if link.Type() == "bridge" {
			l.bridges, isBridge[is.Index] = append(l.bridges, is.Name), true
		}
	}
	l.inContainer = !slices.ContainsFunc(links, isCard)
	for _, link := range links {
		name, bridge := link.Attrs().Name, link.Attrs().MasterIndex
		if !isBridge[bridge] {
			continue
		}
		isGuests := link.Type() == "veth" || link.Type() == "tuntap"
		if peer := link.Attrs().NetNsID; l.inContainer && link.Type() == "veth" && peer >= 0 {
			isGuests = subnets[bridge] != nil && leadsOnlyHere(peer, links)
		}
		if isGuests && !outward[bridge] {
			l.guestPorts = append(l.guestPorts, name)
		} else {
			l.ports = append(l.ports, port{name: name, bridge: bridge})
		}
	}
	for _, link := range links {
		if is := link.Attrs(); routes.toGuests[is.Index] != nil && slices.Contains(l.downlinks, is.Name) {
			l.addPublicGuests(is, l.hasOnlyGuests(is.Index, links), addrs)
		}
	}
	for i, p := range l.ports {
		l.ports[i].lan, l.ports[i].served = l.lanAt(p, links)
	}
	return l, nil
}

func isTunnel(link netlink.Link) bool { return link.Type() == "tuntap" || link.Type() == "wireguard" }

func isCard(link netlink.Link) bool {
	return link.Type() == "device" && link.Attrs().Flags&net.FlagLoopback == 0
}

// leadsOnlyHere reports whether another network namespace has no way out but its veths
// to this one. That tells a nested container from the host of ours, which may not be readable at all.
func leadsOnlyHere(namespace int, ours []netlink.Link) bool {
	theirs, err := whole(func() ([][]byte, error) {
		request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_DUMP)
		request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
		request.AddData(nl.NewRtAttr(unix.IFLA_TARGET_NETNSID, nl.Uint32Attr(uint32(namespace))))
		return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	})
	return err == nil && len(theirs) > 0 && !slices.ContainsFunc(theirs, func(message []byte) bool {
		link, err := netlink.LinkDeserialize(nil, message)
		if err != nil {
			return true
		}
		is := link.Attrs()
		return is.Flags&net.FlagUp != 0 && is.Flags&net.FlagLoopback == 0 && !isTunnel(link) && !slices.ContainsFunc(ours, func(our netlink.Link) bool {
			return our.Type() == "veth" && our.Attrs().NetNsID == namespace && our.Attrs().ParentIndex == is.Index
		})
	})
}

// IsGuest reports whether the client's own packets reach an address by an interface that is no uplink.
func (g *Guard) IsGuest(addr netip.Addr) bool {
	ways, err := netlink.RouteGetWithOptions(addr.Unmap().AsSlice(), &netlink.RouteGetOptions{Mark: mark, Oif: addr.Zone()})
	if err != nil || len(ways) == 0 || ways[0].Type != unix.RTN_UNICAST {
		return false
	}
	link, err1 := netlink.LinkByIndex(ways[0].LinkIndex)
	l, err2 := layoutBy(g.routes.get, g.served())
	return errors.Join(err1, err2) == nil && !slices.Contains(l.uplinks, link.Attrs().Name)
}

func (g *Guard) served() map[string]bool {
	if l := g.latest.Load(); l != nil {
		return l.served
	}
	return nil
}

// whole repeats a listing for as long as changes interrupt it.
func whole[T any](list func() (T, error)) (T, error) {
	for {
		if items, err := list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return items, err
		}
	}
}
