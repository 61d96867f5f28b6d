package mesh

import (
	"net/netip"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// maxRanges is the most that one exit can say are its machine's.
const maxRanges = 1024

// SetMachine has the other exits told which ranges this one's machine takes for itself.
// If there are too many, the first count. It keeps ranges.
func (m *Mesh) SetMachine(ranges []netip.Prefix) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ranges = ranges[:min(len(ranges), maxRanges)]; !slices.Equal(ranges, m.machine) {
		m.machine = ranges
		for _, l := range m.view.Load().links {
			l.send(frameMachine, m.machine.append)
		}
	}
}

// A machine is the body of a frameMachine: for each range, the length of its address
// in bytes (1), the address, and the length of the prefix (1).
type machine []netip.Prefix

func (ranges machine) append(dst []byte) []byte {
	for _, p := range ranges {
		addr := p.Addr().AsSlice()
		dst = append(append(append(dst, byte(len(addr))), addr...), byte(p.Bits()))
	}
	return dst
}

func parseMachine(p cryptobyte.String) (ranges machine, ok bool) {
	for !p.Empty() {
		var (
			raw  cryptobyte.String
			bits uint8
		)
		ok = p.ReadUint8LengthPrefixed(&raw) && p.ReadUint8(&bits)
		addr, _ := netip.AddrFromSlice(raw)
		prefix := netip.PrefixFrom(addr, int(bits))
		if !ok || !prefix.IsValid() || len(ranges) == maxRanges {
			return nil, false
		}
		ranges = append(ranges, prefix)
	}
	return ranges, true
}
