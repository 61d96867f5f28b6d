package device

import (
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// A socketPair is an application's address and the one that it sends to.
type socketPair struct{ src, dst netip.AddrPort }

func fromStack(a tcpip.Address) netip.Addr {
	addr, _ := netip.AddrFromSlice(a.AsSlice())
	return addr
}

func toStack(a netip.Addr) tcpip.Address { return tcpip.AddrFromSlice(a.AsSlice()) }

// carried returns a packet's version of IP, if it is TCP or UDP or a fragment of
// either. The stack would answer a ping for any address, and so claim that a host
// is up without having asked it.
func carried(p []byte) (version tcpip.NetworkProtocolNumber, ok bool) {
	var next tcpip.TransportProtocolNumber
	if ip := header.IPv4(p); ip.IsValid(len(p)) {
		version, next = header.IPv4ProtocolNumber, ip.TransportProtocol()
	} else if ip := header.IPv6(p); ip.IsValid(len(p)) {
		version, next = header.IPv6ProtocolNumber, ip.TransportProtocol()
		if fragment := header.IPv6Fragment(ip.Payload()); next == header.IPv6FragmentHeader && fragment.IsValid() {
			next = fragment.TransportProtocol()
		}
	}
	return version, next == header.TCPProtocolNumber || next == header.UDPProtocolNumber
}

// tcpIn returns the TCP segment that a packet holds whole, or nil.
func tcpIn(p []byte) (segment header.TCP, from, to netip.AddrPort) {
	var ip header.Network
	if v4 := header.IPv4(p); v4.IsValid(len(p)) && !v4.More() && v4.FragmentOffset() == 0 {
		ip = v4
	} else if v6 := header.IPv6(p); v6.IsValid(len(p)) {
		ip = v6
	}
	if ip == nil || ip.TransportProtocol() != header.TCPProtocolNumber {
		return nil, from, to
	}
	segment = ip.Payload()
	if len(segment) < header.TCPMinimumSize || segment.DataOffset() < header.TCPMinimumSize || int(segment.DataOffset()) > len(segment) {
		return nil, from, to
	}
	return segment, netip.AddrPortFrom(fromStack(ip.SourceAddress()), segment.SourcePort()), netip.AddrPortFrom(fromStack(ip.DestinationAddress()), segment.DestinationPort())
}

// appendTCP fills in a segment's checksum, and appends it as a packet.
func appendTCP(buf []byte, from, to netip.Addr, segment header.TCP) []byte {
	src, dst, size := toStack(from), toStack(to), uint16(len(segment))
	segment.SetChecksum(^checksum.Checksum(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, src, dst, size)))
	if from.Is4() {
		ip := make(header.IPv4, header.IPv4MinimumSize)
		ip.Encode(&header.IPv4Fields{TotalLength: header.IPv4MinimumSize + size, TTL: ipv4.DefaultTTL, Protocol: uint8(header.TCPProtocolNumber), SrcAddr: src, DstAddr: dst})
		ip.SetChecksum(^ip.CalculateChecksum())
		return append(append(buf, ip...), segment...)
	}
	ip := make(header.IPv6, header.IPv6MinimumSize)
	ip.Encode(&header.IPv6Fields{PayloadLength: size, HopLimit: ipv4.DefaultTTL, TransportProtocol: header.TCPProtocolNumber, SrcAddr: src, DstAddr: dst})
	return append(append(buf, ip...), segment...)
}

// Prod returns a packet to which the holder of a connection answers with an acknowledgement, whatever
// its sequence numbers are (RFC 5961). It is a SYN-ACK, since a stateful firewall would drop a SYN.
func Prod(from, to netip.AddrPort) []byte {
	segment := make(header.TCP, header.TCPMinimumSize)
	segment.Encode(&header.TCPFields{SrcPort: from.Port(), DstPort: to.Port(), DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagSyn | header.TCPFlagAck})
	return appendTCP(nil, from.Addr(), to.Addr(), segment)
}

// ResetFor returns the reset that ends a connection whose holder has sent this packet, or nil if that acknowledges nothing.
func ResetFor(packet []byte) []byte {
	answer, from, to := tcpIn(packet)
	if answer == nil || answer.Flags()&(header.TCPFlagAck|header.TCPFlagRst) != header.TCPFlagAck {
		return nil
	}
	return resetAt(to, from, answer.AckNumber())
}

func resetAt(from, to netip.AddrPort, seq uint32) []byte {
	segment := make(header.TCP, header.TCPMinimumSize)
	segment.Encode(&header.TCPFields{SrcPort: from.Port(), DstPort: to.Port(), SeqNum: seq, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagRst})
	return appendTCP(nil, from.Addr(), to.Addr(), segment)
}

// udpPayload returns a datagram's payload if its length and checksum are right.
// The stack checks neither for a handler, and a forwarded packet comes from a wire.
func udpPayload(pkt *stack.PacketBuffer) ([]byte, bool) {
	udp, ip, payload := header.UDP(pkt.TransportHeader().Slice()), pkt.Network(), pkt.Data().AsRange().ToSlice()
	fits, intact := header.UDPValid(udp, func() uint16 { return checksum.Checksum(payload, 0) }, uint16(len(payload)),
		pkt.NetworkProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), false)
	if !fits || !intact {
		return nil, false
	}
	return payload[:udp.Length()-header.UDPMinimumSize], true
}
