package usertcp

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// An ipv4Sender writes one connection's IP headers as the kernel's TCP does: they forbid fragments, and count up
// their identification. A shared raw socket that forbade fragments itself would give every packet the identification 0.
type ipv4Sender struct {
	mu     sync.Mutex
	fields header.IPv4Fields
	packet []byte
}

// newIPv4Sender takes the time to live and the type of service from the TCP socket fd.
func newIPv4Sender(fd int, local, remote netip.Addr) (*ipv4Sender, error) {
	ttl, ttlErr := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL)
	tos, tosErr := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS)
	const congestionBits = 3
	fields := header.IPv4Fields{
		TOS: uint8(tos) &^ congestionBits, TTL: uint8(ttl), ID: uint16(rand.Uint32()),
		Flags: header.IPv4FlagDontFragment, Protocol: unix.IPPROTO_TCP,
		SrcAddr: tcpip.AddrFrom4(local.As4()), DstAddr: tcpip.AddrFrom4(remote.As4()),
	}
	return &ipv4Sender{fields: fields, packet: make([]byte, header.IPv4MinimumSize)}, errors.Join(ttlErr, tosErr)
}

// wrapLocked returns a packet that is valid until the next call. The kernel adds its length and checksum.
func (s *ipv4Sender) wrapLocked(segment []byte) []byte {
	s.fields.ID++
	s.packet = append(s.packet[:header.IPv4MinimumSize], segment...)
	header.IPv4(s.packet).Encode(&s.fields)
	return s.packet
}
