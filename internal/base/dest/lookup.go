package dest

import (
	"net/netip"
	"slices"
)

// A stream to port 0 of a name reaches no host. It asks the exit to look the name up. The
// client sends nothing but the stream's end, and the exit one encoded Found and its end.

// IsLookUp reports whether a stream to a is such a question.
func (a Addr) IsLookUp() bool { return a.Name != "" && a.Port == 0 }

const (
	maxFound = 16
	// MaxFoundLen is the length of the longest encoding of a Found.
	MaxFoundLen = 1 + 4*maxFound
)

// Found is what a look-up found.
type Found struct {
	Exists bool         // the name has an address of some kind
	IPv4   []netip.Addr // those that may be given out
	Bare   bool         // the name has no address, but is in the DNS
}

// Append appends one byte for Exists, and four for each of the first 16 addresses.
// Bare is written as a name that does not exist with one address, which earlier releases ignore.
func (f Found) Append(b []byte) []byte {
	if f.Bare {
		return append(b, 0, 0, 0, 0, 0)
	}
	if !f.Exists {
		return append(b, 0)
	}
	b = append(b, 1)
	for _, addr := range f.IPv4[:min(len(f.IPv4), maxFound)] {
		b = append(b, addr.AsSlice()...)
	}
	return b
}

// DecodeFound reports false if b is not what Append writes.
func DecodeFound(b []byte) (f Found, ok bool) {
	if len(b)%4 != 1 || b[0] > 1 {
		return f, false
	}
	if b[0] == 0 {
		return Found{Bare: len(b) > 1}, true
	}
	for ip := range slices.Chunk(b[1:], 4) {
		f.IPv4 = append(f.IPv4, netip.AddrFrom4([4]byte(ip)))
	}
	f.Exists = true
	return f, true
}
