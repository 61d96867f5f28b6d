package tunbox

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/lab/middlebox"
)

const (
	ipv4Header, ipv6Header = 20, 40
	udpHeader, tcpHeader   = 8, 20
	protoTCP, protoUDP     = 6, 17

	flagFIN, flagSYN, flagRST, flagACK = 0x01, 0x02, 0x04, 0x10

	longHeader = 0x80 // in the first byte of a packet of QUIC's handshake
)

var be = binary.BigEndian

// A packet is a view of a TCP or UDP packet. Its slices all point into ip.
type packet struct {
	ip        []byte
	src, dst  []byte
	transport []byte
	proto     middlebox.Proto
	payload   int
	flags     byte   // TCP's
	seq       uint32 // likewise
}

func parse(b []byte) (p packet, ok bool) {
	var proto byte
	switch {
	case len(b) >= ipv4Header && b[0]>>4 == 4:
		header, fragment := int(b[0]&15)*4, be.Uint16(b[6:])&0x3fff != 0
		if header < ipv4Header || header > len(b) || fragment {
			return p, false
		}
		p, proto = packet{ip: b, src: b[12:16], dst: b[16:20], transport: b[header:]}, b[9]
	case len(b) >= ipv6Header && b[0]>>4 == 6:
		p, proto = packet{ip: b, src: b[8:24], dst: b[24:40], transport: b[ipv6Header:]}, b[6]
	}
	switch t := p.transport; {
	case proto == protoUDP && len(t) >= udpHeader:
		p.proto, p.payload = middlebox.UDP, len(t)-udpHeader
		return p, true
	case proto == protoTCP && len(t) >= tcpHeader:
		p.proto, p.payload, p.flags = middlebox.TCP, len(t)-int(t[12]>>4)*4, t[13]
		p.seq = be.Uint32(t[4:])
		return p, p.payload >= 0
	}
	return p, false
}

// mayOpen reports whether the packet could be a dial's first.
func (p *packet) mayOpen() bool {
	if p.proto == middlebox.TCP {
		return p.flags&flagSYN != 0
	}
	return p.payload > 0 && p.transport[udpHeader]&longHeader != 0
}

func (p *packet) source() netip.AddrPort      { return addrPort(p.src, p.transport[0:]) }
func (p *packet) destination() netip.AddrPort { return addrPort(p.dst, p.transport[2:]) }

func addrPort(addr, port []byte) netip.AddrPort {
	a, _ := netip.AddrFromSlice(addr)
	return netip.AddrPortFrom(a, be.Uint16(port))
}

// translate sets field, which is p.src or p.dst, to an address of the same family.
func (p *packet) translate(field []byte, to netip.Addr) {
	if old, _ := netip.AddrFromSlice(field); old != to {
		copy(field, to.AsSlice())
		p.setChecksums()
	}
}

// resets forges a TCP reset to the packet's receiver and one to its sender.
func (p *packet) resets() (onward, back []byte) {
	return reset(p.source(), p.destination(), p.seq, p.ack()), reset(p.destination(), p.source(), p.ack(), p.nextSeq())
}

// ack returns a TCP packet's acknowledgement number.
func (p *packet) ack() uint32 { return be.Uint32(p.transport[8:]) }

// nextSeq returns the sequence number after a TCP packet's last.
func (p *packet) nextSeq() uint32 {
	next := p.seq + uint32(p.payload)
	if p.flags&(flagSYN|flagFIN) != 0 {
		next++
	}
	return next
}

func reset(from, to netip.AddrPort, seq, ack uint32) []byte {
	const hops = 64
	header := []byte{0x45, 0, 0, ipv4Header + tcpHeader, 0, 0, 0, 0, hops, protoTCP, 0, 0}
	if from.Addr().Is6() {
		header = []byte{0x60, 0, 0, 0, 0, tcpHeader, protoTCP, hops}
	}
	b := slices.Concat(header, from.Addr().AsSlice(), to.Addr().AsSlice())
	b = be.AppendUint16(be.AppendUint16(b, from.Port()), to.Port())
	b = be.AppendUint32(be.AppendUint32(b, seq), ack)
	b = append(b, tcpHeader/4<<4, flagRST|flagACK, 0, 0, 0, 0, 0, 0)
	p, _ := parse(b)
	p.setChecksums()
	return b
}

func (p *packet) setChecksums() {
	if len(p.src) == 4 {
		be.PutUint16(p.ip[10:], 0)
		be.PutUint16(p.ip[10:], checksum(0, p.ip[:len(p.ip)-len(p.transport)]))
	}
	proto, field := protoUDP, p.transport[6:]
	if p.proto == middlebox.TCP {
		proto, field = protoTCP, p.transport[16:]
	}
	be.PutUint16(field, 0)
	sum := checksum(uint32(proto+len(p.transport)), p.src, p.dst, p.transport)
	if sum == 0 && proto == protoUDP {
		sum = 0xffff // zero would mean that there is none
	}
	be.PutUint16(field, sum)
}

// checksum is that of RFC 1071. Only the last part may have an odd length.
func checksum(sum uint32, parts ...[]byte) uint16 {
	for _, part := range parts {
		for i, b := range part {
			sum += uint32(b) << (8 * (1 - i%2))
		}
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
