package advice

import (
	"encoding/binary"
	"net/netip"
)

// A Network is a coarse label for where a subscriber is: the first 16 bits of an
// IPv4 address, or the first 32 of an IPv6 one, which is about what a registry
// hands to a provider at once. It is all that an exit learns of a client's
// address. Zero is no network.
type Network uint32

// ipv4Networks marks IPv4 labels. As IPv6 prefixes they would be in reserved space.
const ipv4Networks = 1 << 16

// NetworkOf returns the label of a subscriber's address.
func NetworkOf(addr netip.Addr) Network {
	ip := addr.As16()
	if addr.Unmap().Is4() {
		return ipv4Networks | Network(binary.BigEndian.Uint16(ip[12:]))
	}
	return Network(binary.BigEndian.Uint32(ip[:]))
}

// Prefix returns the addresses that have this label.
func (n Network) Prefix() netip.Prefix {
	if n>>16 == ipv4Networks>>16 {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 8), byte(n)}), 16)
	}
	var ip [16]byte
	binary.BigEndian.PutUint32(ip[:], uint32(n))
	return netip.PrefixFrom(netip.AddrFrom16(ip), 32)
}

func (n Network) String() string { return n.Prefix().String() }

// MarshalText writes the label as its Prefix.
func (n Network) MarshalText() ([]byte, error) { return n.Prefix().MarshalText() }

// UnmarshalText undoes MarshalText.
func (n *Network) UnmarshalText(text []byte) error {
	prefix, err := netip.ParsePrefix(string(text))
	*n = NetworkOf(prefix.Addr())
	return err
}
