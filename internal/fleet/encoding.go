package fleet

import (
	"fmt"
	"net/netip"
	"regexp"

	"golang.org/x/crypto/cryptobyte"
)

// Integers are big-endian, and short fields follow a length of one byte.

func addShort[T ~string | ~[]byte](b *cryptobyte.Builder, field T) {
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(field)) })
}

func readShort[T ~string | ~[]byte](s *cryptobyte.String, out *T) bool {
	var field cryptobyte.String
	if !s.ReadUint8LengthPrefixed(&field) {
		return false
	}
	if !field.Empty() {
		*out = T(string(field))
	}
	return true
}

func addAddr(b *cryptobyte.Builder, addr netip.AddrPort) {
	addShort(b, addr.Addr().AsSlice())
	b.AddUint16(addr.Port())
}

func readAddr(s *cryptobyte.String, out *netip.AddrPort) bool {
	var raw []byte
	var port uint16
	if !readShort(s, &raw) || !s.ReadUint16(&port) {
		return false
	}
	ip, ok := netip.AddrFromSlice(raw)
	*out = netip.AddrPortFrom(ip, port)
	return ok
}

var labelPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,32}$`)

// checkLabel accepts the name of a pool or a zone. It may be empty.
func checkLabel(what, label string) error {
	if !labelPattern.MatchString(label) {
		return fmt.Errorf("%s %q: use at most 32 letters, digits, dots, dashes and underscores", what, label)
	}
	return nil
}

// checkAddr accepts an address that others can send to.
func checkAddr(addr netip.AddrPort) error {
	ip := addr.Addr()
	if !ip.IsValid() || ip.IsUnspecified() || ip.IsMulticast() || ip.Zone() != "" || addr.Port() == 0 {
		return fmt.Errorf("address %s: others must be able to reach it, so it needs one host's IP address and a port", addr)
	}
	return nil
}
