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

// A machine is a snapshot of all that [plan] needs to know of the kernel's network.
type machine struct {
	links    []link
	routes   *summary
	policies []rule
	// inContainer says that the machine has no network card, so that any veth may be its way out.
	inContainer bool
	// hasMwan3 says that OpenWrt's monitor of uplinks has its routing rules in place.
	hasMwan3 bool
}

// A link is one network interface.
type link struct {
	name, kind string
	index      int
	master     int // the index of the link whose port it is, or zero
	parent     int // the index of the link that it is stacked on, as a VLAN is, or zero
	loopback   bool
	ethernet   bool
	tap        bool // a local program, such as a virtual machine, reads its frames
	addrs      []address
	// far tells where a veth leads.
	far farEnd
	// forwards4 and forwards6 say that the kernel forwards what comes by it, and
	// learns6 that it takes addresses from the router advertisements there.
	forwards4, forwards6, learns6 bool
}

// An address is one of the machine's own, with the length of its subnet.
type address struct {
	netip.Prefix
	fixed bool // it has no lifetime, as a lease has
}

type farEnd int

const (
	notAsked  farEnd = iota // it is no veth, or it ends in this namespace, or the plan does not depend on it
	deadEnd                 // a namespace whose only way out is this machine
	elsewhere               // any other namespace
)

// survey reads the machine, and returns the plan for it.
func survey(lans LANs, readRoutes func() (*summary, error)) (layout, error) {
	links, err1 := whole(netlink.LinkList)
	routes, err2 := readRoutes()
	addrs, err3 := whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_ALL) })
	if err := errors.Join(err1, err2, err3); err != nil {
		return layout{}, fmt.Errorf("listing interfaces and routes: %w", err)
	}
	m := machine{
		routes:      routes,
		policies:    append(families[0].policies(), families[1].policies()...),
		inContainer: !slices.ContainsFunc(links, isCard),
		hasMwan3:    families[0].hasMwan3(),
	}
	for _, listed := range links {
		l := readLink(listed, addrs)
		peer := listed.Attrs().NetNsID
		// A host can have hundreds of containers on its bridges, which the plan takes for guests unasked.
		matters := m.inContainer || l.master == 0
		if l.kind == "veth" && peer >= 0 && matters {
			l.far = elsewhere
			if leadsOnlyHere(peer, links) {
				l.far = deadEnd
			}
		}
		m.links = append(m.links, l)
	}
	return plan(lans, m), nil
}

func readLink(listed netlink.Link, addrs []netlink.Addr) link {
	is := listed.Attrs()
	l := link{name: is.Name, kind: listed.Type(), index: is.Index, master: is.MasterIndex, loopback: is.Flags&net.FlagLoopback != 0}
	l.ethernet = is.EncapType == "ether"
	l.tap = l.kind == "tuntap" && l.ethernet
	if is.NetNsID < 0 && l.kind != "veth" {
		l.parent = is.ParentIndex
	}
	for _, addr := range addrs {
		if addr.LinkIndex == is.Index && addr.IPNet != nil { // one of another family has none
			l.addrs = append(l.addrs, address{prefixOf(addr.IPNet), addr.Flags&unix.IFA_F_PERMANENT != 0})
		}
	}
	if l.subnets() == nil {
		return l
	}
	const conf4, conf6 = "/proc/sys/net/ipv4/conf/", "/proc/sys/net/ipv6/conf/"
	l.forwards4 = setting(conf4+l.name+"/forwarding") == "1"
	l.forwards6 = setting(conf6+"all/forwarding") != "0"
	adverts := setting(conf6 + l.name + "/accept_ra")
	l.learns6 = adverts == "2" || adverts == "1" && setting(conf6+l.name+"/forwarding") == "0"
	return l
}

func isTunnel(link netlink.Link) bool { return link.Type() == "tuntap" || link.Type() == "wireguard" }

func isCard(link netlink.Link) bool {
	return link.Type() == "device" && link.Attrs().Flags&net.FlagLoopback == 0
}

// leadsOnlyHere reports whether another network namespace has no way out but its veths
// to this one. That tells a nested container from the host of ours, which may not be readable at all.
func leadsOnlyHere(namespace int, ours []netlink.Link) bool {
	theirs, err := linksIn(namespace)
	return err == nil && len(theirs) > 0 && !slices.ContainsFunc(theirs, func(link netlink.Link) bool {
		is := link.Attrs()
		return is.Flags&net.FlagUp != 0 && is.Flags&net.FlagLoopback == 0 && !isTunnel(link) && !slices.ContainsFunc(ours, func(our netlink.Link) bool {
			return our.Type() == "veth" && our.Attrs().NetNsID == namespace && our.Attrs().ParentIndex == is.Index
		})
	})
}

// linksIn lists the links of another network namespace.
func linksIn(namespace int) (links []netlink.Link, err error) {
	messages, err := whole(func() ([][]byte, error) {
		request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_DUMP)
		request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
		request.AddData(nl.NewRtAttr(unix.IFLA_TARGET_NETNSID, nl.Uint32Attr(uint32(namespace))))
		return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	})
	for _, message := range messages {
		link, err := netlink.LinkDeserialize(nil, message)
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	return links, err
}

// IsGuest reports whether the client's own packets reach an address by a link of the machine's guests.
func (g *Guard) IsGuest(addr netip.Addr) bool {
	ways, err := netlink.RouteGetWithOptions(addr.Unmap().AsSlice(), &netlink.RouteGetOptions{Mark: mark, Oif: addr.Zone()})
	if err != nil || len(ways) == 0 || ways[0].Type != unix.RTN_UNICAST {
		return false
	}
	link, err1 := netlink.LinkByIndex(ways[0].LinkIndex)
	l, err2 := survey(g.lans, g.routes.get)
	return errors.Join(err1, err2) == nil && !slices.Contains(l.uplinks, link.Attrs().Name)
}

// whole repeats a listing for as long as changes interrupt it.
func whole[T any](list func() (T, error)) (T, error) {
	for {
		if items, err := list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return items, err
		}
	}
}
