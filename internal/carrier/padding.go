package carrier

import (
	"hash/maphash"
	"math/rand/v2"
)

// Padding is the most bytes that are added to a short message, in either
// direction. Zero adds none.
type Padding uint8

// DefaultPadding costs a short message 7 to 12 bytes on average.
const DefaultPadding Padding = 24

// ShortPayload is the size from which messages go unpadded. Those are bulk data,
// and equal sizes let the kernel send many in one call, as it does for real QUIC.
const ShortPayload = 1000

// TinyPayload is the size from which real messages vary too, and so padding is drawn for each.
const TinyPayload = 96

// leastTrim leaves room for the length that a message needs unless it is full.
const leastTrim, mostTrim = 4, 64

// TrimFor returns by how many bytes, chosen by a random number, some carrier's full messages should fall short
// of MaxPayload. Over TLS they would otherwise give every carrier's records one most common length.
func TrimFor(random uint32) int { return leastTrim + int(random%(mostTrim-leastTrim+1)) }

// Buckets are the sizes to which one end of one carrier rounds its tiny messages up.
// A real connection repeats a few small sizes, so padding that is drawn for each message
// stands out. So would sizes that all carriers share, or that are evenly spaced. There
// is therefore one bucket at a random place in each stretch. The zero value pads nothing.
type Buckets struct {
	stretch int
	seed    maphash.Seed
}

// Draw returns new buckets, which no payload is more than p bytes below.
func (p Padding) Draw() Buckets { return Buckets{int(p)/2 + 1, maphash.MakeSeed()} }

// For returns the padding for a payload of n bytes.
func (b Buckets) For(n int) int {
	if b.stretch == 0 || n >= ShortPayload {
		return 0
	}
	if n >= TinyPayload {
		return rand.IntN(2*b.stretch - 1)
	}
	for start := n - n%b.stretch; ; start += b.stretch {
		if bucket := start + int(maphash.Comparable(b.seed, start)%uint64(b.stretch)); bucket >= n {
			return bucket - n
		}
	}
}
