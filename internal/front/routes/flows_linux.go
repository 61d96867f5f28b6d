package routes

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The kernel decides on a flow's NAT at its first packet, and keeps to that while the flow is
// busy. So a flow that began on one side of a start or a stop must be forgotten to work on the other.
type flowFilter func(*netlink.ConntrackFlow) bool

func (match flowFilter) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	return flow.Mark != mark && match(flow)
}

func (f family) forgetFlows(match flowFilter) error {
	_, err := whole(func() (uint, error) {
		return netlink.ConntrackDeleteFilters(netlink.ConntrackTable, netlink.InetFamily(f.id), match)
	})
	if err != nil {
		return fmt.Errorf("clearing the kernel's old flows: %w", err)
	}
	return nil
}

func isLookUp(flow *netlink.ConntrackFlow) bool {
	return flow.Forward.Protocol == unix.IPPROTO_UDP && flow.Forward.DstPort == dnsPort
}

// wasCarried matches look-ups, and the flows that the machine forwards with no NAT, as it does to the device.
func wasCarried(own []netip.Prefix) flowFilter {
	isOnALink := func(ip net.IP) bool {
		return slices.ContainsFunc(own, func(p netip.Prefix) bool { return p.Contains(addrOf(ip)) })
	}
	return func(flow *netlink.ConntrackFlow) bool {
		to := flow.Forward.DstIP
		return isLookUp(flow) || flow.Reverse.DstIP.Equal(flow.Forward.SrcIP) && !isOnALink(to) && isKeptIn(to)
	}
}

// isKeptIn reports whether the kill switch, with no device, leaves no route to an address.
func isKeptIn(to net.IP) bool {
	_, err := netlink.RouteGet(to)
	return errors.Is(err, unix.EHOSTUNREACH)
}

// forgetForwarded ends the forwarded flows that the kill switch would not let begin. A router may have
// offloaded them, and then they pass no route and no firewall until the kernel forgets them.
//
// If the switch's routes were whole already, a flow with no NAT is taken for one of an earlier device, which prodStranded needs.
func (l layout) forgetForwarded(wasRouted bool) error {
	own := OwnSubnets()
	isOutside := func(ip net.IP) bool { return !l.mayBeNear(addrOf(ip)) || isKeptIn(ip) }
	return eachFamily(func(f family) error {
		return f.forgetFlows(func(flow *netlink.ConntrackFlow) bool {
			from, to := flow.Forward.SrcIP, flow.Reverse.SrcIP
			if isAmong(own, from) || isAmong(own, to) {
				return false
			}
			hasNAT := !flow.Reverse.DstIP.Equal(from) || !flow.Forward.DstIP.Equal(to)
			if wasRouted && !hasNAT {
				return false
			}
			asksNames := flow.Reverse.SrcPort == dnsPort || flow.Reverse.SrcPort == dnsOverTLSPort
			return asksNames || isOutside(to) || isOutside(from)
		})
	})
}

func isAmong(own []netip.Prefix, ip net.IP) bool {
	return slices.ContainsFunc(own, func(p netip.Prefix) bool { return p.Addr() == addrOf(ip) })
}

func addrOf(ip net.IP) netip.Addr {
	addr, _ := netip.AddrFromSlice(ip)
	return addr.Unmap()
}

// noNATChain keeps another firewall from masquerading connections to the device, by translating
// each to itself first. The kernel would forget them with the device, and prodStranded needs them.
func noNATChain() chain {
	var rules []rule
	for _, v := range ipVersions {
		rules = append(rules, rule{"to the device", slices.Concat(meta(expr.MetaKeyNFPROTO, v.id), leavesBy(Device), isProtocol(unix.IPPROTO_TCP),
			[]expr.Any{v.source, &expr.NAT{Type: expr.NATTypeSourceNAT, Family: uint32(v.id), RegAddrMin: 1}})})
	}
	return chain{nftables.Chain{Name: "no_nat", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting}, rules}.at(*nftables.ChainPriorityConntrack + 1)
}
