package dest

import (
	"net/netip"
	"slices"
	"strings"
)

// A Class says where an address can lead, going by the address alone.
type Class int

const (
	// Special addresses lead to the machine itself, its link or its provider's services, or may wrap any other address.
	Special Class = iota
	// Private addresses mean another host in each network. Carriers' NATs and overlay networks count too.
	Private
	// Example addresses are set aside for documentation and benchmarks. Only a test network routes them, as it would public ones.
	Example
	// Public addresses are those of the internet.
	Public
)

// GlobalIPv6 holds every IPv6 address that is Public.
var GlobalIPv6 = netip.MustParsePrefix("2000::/3")

// These ranges are from IANA's special-purpose registries. Callers must not change them.
var (
	// PrivateRanges are those of the class Private.
	PrivateRanges = ranges("10.0.0.0/8 100.64.0.0/10 172.16.0.0/12 192.168.0.0/16 fc00::/7")
	// LinkRanges reach no further than a link, or are for multicast. Most clouds have their host services there.
	LinkRanges = ranges("169.254.0.0/16 224.0.0.0/4 255.255.255.255/32 fe80::/10 ff00::/8")
	// UnroutedRanges lead to the user's own machine or networks, or nowhere. They have all IPv6 outside GlobalIPv6.
	UnroutedRanges = slices.Concat(PrivateRanges, LinkRanges, ranges("0.0.0.0/8 127.0.0.0/8 224.0.0.0/3 ::/3 4000::/2 8000::/1"))

	exampleRanges = ranges("192.0.2.0/24 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 2001:2::/48 2001:db8::/32 3fff::/20")
	// deceptiveRanges look public. They are Azure's host services, the protocol assignments with Teredo, and 6to4.
	deceptiveRanges = ranges("168.63.129.16/32 192.0.0.0/24 2001::/23 192.88.99.0/24 2002::/16")

	nat64 = netip.MustParsePrefix("64:ff9b::/96")
)

func ranges(list string) (parsed []netip.Prefix) {
	for text := range strings.FieldsSeq(list) {
		parsed = append(parsed, netip.MustParsePrefix(text))
	}
	return parsed
}

// ClassOf returns the class of an address in any spelling. One behind NAT64 is Special until BehindNAT64 has unwrapped it.
func ClassOf(ip netip.Addr) Class {
	ip = ip.Unmap().WithZone("")
	switch {
	case Covers(PrivateRanges, ip):
		return Private
	case Covers(exampleRanges, ip):
		return Example
	case !ip.IsValid(), Covers(UnroutedRanges, ip), Covers(deceptiveRanges, ip):
		return Special
	}
	return Public
}

// IsPrivate reports whether an address is of the class Private.
func IsPrivate(ip netip.Addr) bool { return Covers(PrivateRanges, ip.Unmap().WithZone("")) }

// IsGlobal reports whether an address means the same host everywhere, on the internet or in a test network.
func IsGlobal(ip netip.Addr) bool { return ClassOf(ip) >= Example }

// Covers reports whether any of the ranges has the address.
func Covers(ranges []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// BehindNAT64 returns the IPv4 address to which one in the well-known prefix of RFC 6052 leads. Any other is returned as it is.
func BehindNAT64(ip netip.Addr) netip.Addr {
	if !nat64.Contains(ip) {
		return ip
	}
	return netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
}

// MayWrapLocal reports whether an address would lead to a local IPv4 one, if it lay in a network's own NAT64 prefix of any length.
func MayWrapLocal(ip netip.Addr) bool {
	const reserved = 8 // the byte that RFC 6052 leaves zero
	raw := ip.As16()
	if !ip.Is6() || raw[reserved] != 0 {
		return false
	}
	rest := slices.Delete(raw[:], reserved, reserved+1)
	for _, at := range []int{4, 5, 6, 7, 8, 11} {
		inner := netip.AddrFrom4([4]byte(rest[at:]))
		endsThere := !slices.ContainsFunc(rest[at+4:], func(b byte) bool { return b != 0 })
		if endsThere && (IsPrivate(inner) || inner.IsLoopback() || inner.IsLinkLocalUnicast()) {
			return true
		}
	}
	return false
}
