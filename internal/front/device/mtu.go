package device

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

const (
	// leastIPv4MTU is Linux's min_pmtu. A report of less could shrink segments to a byte.
	leastIPv4MTU = 552
	// ethernetMTU is what most guests have, so they need not lose a datagram to show it.
	ethernetMTU = 1500
)

// A narrowLink is a second way into a link, for datagrams of IPv6, which only their sender
// may split. Its MTU falls to the least that a router on the way to any guest has reported.
// One serves for all, since behind a NAT they have one address.
type narrowLink struct {
	*channel.Endpoint
	link *link
}

// WritePackets implements stack.LinkEndpoint.
func (n narrowLink) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	return n.link.WritePackets(packets)
}

// tooBigIn reads a router's report that a packet was too big: what would fit, and that
// packet's protocol. It reports false for anything else, and for an MTU that no link has.
func tooBigIn(p []byte) (mtu uint32, quoted tcpip.TransportProtocolNumber, ok bool) {
	if ip := header.IPv4(p); ip.IsValid(len(p)) && ip.TransportProtocol() == header.ICMPv4ProtocolNumber && !ip.More() && ip.FragmentOffset() == 0 {
		icmp := header.ICMPv4(ip.Payload())
		if len(icmp) >= header.ICMPv4MinimumSize+header.IPv4MinimumSize && icmp.Type() == header.ICMPv4DstUnreachable && icmp.Code() == header.ICMPv4FragmentationNeeded {
			return uint32(icmp.MTU()), header.IPv4(icmp.Payload()).TransportProtocol(), icmp.MTU() >= leastIPv4MTU
		}
	} else if ip := header.IPv6(p); ip.IsValid(len(p)) && ip.TransportProtocol() == header.ICMPv6ProtocolNumber {
		icmp := header.ICMPv6(ip.Payload())
		if len(icmp) >= header.ICMPv6MinimumSize+header.IPv6MinimumSize && icmp.Type() == header.ICMPv6PacketTooBig {
			return icmp.MTU(), header.IPv6(icmp.Payload()).TransportProtocol(), icmp.MTU() >= header.IPv6MinimumMTU
		}
	}
	return 0, 0, false
}
