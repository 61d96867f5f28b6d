package device

import (
	"encoding/binary"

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

// heedTooBig learns from a packet if it says that one of ours was too big. It reports
// whether the stack is to have it too, which acts on it for one TCP connection alone.
func (l *link) heedTooBig(p []byte, version tcpip.NetworkProtocolNumber) bool {
	mtu, quoted, ok := tooBigIn(p)
	if ok && quoted == header.TCPProtocolNumber {
		l.guestMSS.Store(mtu - header.IPv6MinimumSize - header.TCPMinimumSize) // it then fits either version
		return true
	}
	if ok && version == header.IPv6ProtocolNumber { // a router splits a datagram of IPv4 by itself
		l.narrow.SetMTU(min(l.narrow.MTU(), mtu))
	}
	return false
}

// clampMSS lowers the size that a guest's SYN asks for, which every system puts first among
// its options. Each connection would otherwise lose its first flight, and wait for a time-out.
func (l *link) clampMSS(p []byte, segment header.TCP) {
	const at = header.TCPMinimumSize + 2
	mss, options := l.guestMSS.Load(), segment.Options()
	if mss != 0 && segment.Flags().Contains(header.TCPFlagSyn) && hasLostAHop(p) &&
		len(options) >= header.TCPOptionMSSLength && options[0] == header.TCPOptionMSS && uint32(binary.BigEndian.Uint16(segment[at:])) > mss {
		patch(segment, at, uint16(mss))
	}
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
