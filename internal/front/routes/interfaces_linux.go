package routes

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A layout names the machine's interfaces by what they are for.
type layout struct {
	// uplinks lead to the Internet or have a leased address, so any other host on
	// one is a stranger. Hosts on the rest are the machine's guests.
	uplinks []string
	bridges []string
	ports   []string // of bridges, that may lead out: all of an uplink's, and all that may be no guest's
}

func interfaces() (l layout, err error) {
	links, err1 := whole(netlink.LinkList)
	routes, err2 := whole(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE)
	})
	addrs, err3 := whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_ALL) })
	if err := errors.Join(err1, err2, err3); err != nil {
		return l, fmt.Errorf("listing interfaces and routes: %w", err)
	}
	outward, addressed := map[int]bool{}, map[int]bool{}
	for _, addr := range addrs {
		if addr.IPNet == nil { // of some other family
			continue
		}
		if addr.IP.To4() != nil && addr.Flags&unix.IFA_F_PERMANENT == 0 {
			outward[addr.LinkIndex] = true
		}
		if !addr.IP.IsLinkLocalUnicast() {
			addressed[addr.LinkIndex] = true
		}
	}
	for _, route := range routes {
		if leadsOut(route) {
			outward[route.LinkIndex] = true
			for _, hop := range route.MultiPath {
				outward[hop.LinkIndex] = true
			}
		}
	}
	inContainer := !slices.ContainsFunc(links, isCard)
	for _, link := range links {
		if outward[link.Attrs().Index] {
			l.uplinks = append(l.uplinks, link.Attrs().Name)
		}
		if link.Type() == "bridge" {
			l.bridges = append(l.bridges, link.Attrs().Name)
		}
		master := link.Attrs().MasterIndex
		isGuests := link.Type() == "veth" || link.Type() == "tuntap"
		// A container's own way out is a veth too. Guests on a bridge where it has no address do not go by its routes.
		if inContainer && link.Type() == "veth" && link.Attrs().NetNsID >= 0 && !addressed[master] {
			isGuests = false
		}
		if (outward[master] || !isGuests) && slices.ContainsFunc(links, func(m netlink.Link) bool {
			return m.Attrs().Index == master && m.Type() == "bridge"
		}) {
			l.ports = append(l.ports, link.Attrs().Name)
		}
	}
	return l, nil
}

func isCard(link netlink.Link) bool {
	return link.Type() == "device" && link.Attrs().Flags&net.FlagLoopback == 0
}

// IsGuest reports whether the client's own packets reach an address by an interface that is no uplink.
func IsGuest(addr netip.Addr) bool {
	ways, err := netlink.RouteGetWithOptions(addr.Unmap().AsSlice(), &netlink.RouteGetOptions{Mark: mark, Oif: addr.Zone()})
	if err != nil || len(ways) == 0 || ways[0].Type != unix.RTN_UNICAST {
		return false
	}
	link, err1 := netlink.LinkByIndex(ways[0].LinkIndex)
	l, err2 := interfaces()
	return errors.Join(err1, err2) == nil && !slices.Contains(l.uplinks, link.Attrs().Name)
}

// leadsOut reports whether a route is a default one, half of that, or by a gateway to public addresses.
func leadsOut(route netlink.Route) bool {
	if route.Table == table || route.Type != unix.RTN_UNICAST || route.Dst == nil {
		return false
	}
	addr, _ := netip.AddrFromSlice(route.Dst.IP)
	bits, _ := route.Dst.Mask.Size()
	isLocal := slices.ContainsFunc(families, func(f family) bool {
		return slices.ContainsFunc(f.local, func(p netip.Prefix) bool { return p.Contains(addr.Unmap()) })
	})
	return bits <= 1 || !isLocal && (route.Gw != nil || route.Via != nil || route.MultiPath != nil)
}

// whole repeats a listing for as long as changes interrupt it.
func whole[T any](list func() ([]T, error)) ([]T, error) {
	for {
		if items, err := list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return items, err
		}
	}
}
