// Package advice is what the fleet knows of its relays on each subscribers'
// network, and how that reaches a client. It does no I/O and reads no clock.
package advice

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/carrier"
)

// ErrMalformed reports a message that does not parse.
var ErrMalformed = errors.New("advice: malformed message")

// A Verdict is how one kind of carrier to one relay fares on one network.
type Verdict uint8

// The verdicts.
const (
	Unknown Verdict = iota // too few have tried it
	Works                  // carriers outlive a freeze allowance
	Freezes                // carriers come up, and fall silent after a few kilobytes
	Blocked                // dials get no answer, or the relay is down
)

func (v Verdict) String() string { return [...]string{"unknown", "works", "freezes", "blocked"}[v&3] }

// Bad reports whether a dial is likely to be wasted.
func (v Verdict) Bad() bool { return v >= Freezes }

// Verdicts holds a Verdict for each carrier.Kind.
type Verdicts [carrier.TLS + 1]Verdict

func (v Verdicts) pack() byte { return byte(v[carrier.QUIC] | v[carrier.TLS]<<2) }

func unpack(b byte) Verdicts {
	return Verdicts{carrier.QUIC: Verdict(b & 3), carrier.TLS: Verdict(b >> 2 & 3)}
}

// EvenWeight is the Weight of a relay with an average load.
const EvenWeight = 64

// A Rating is the fleet's opinion of one relay, on the client's network.
type Rating struct {
	Kinds Verdicts
	// Weight is never zero. Among relays that are otherwise equal, a client
	// picks each with a chance in proportion to it, which evens their load.
	Weight uint8
}

// Advice rates an account's relays. It only orders dials, and a client's own
// experience outranks it. The zero value knows nothing.
//
// Relays are named by a checksum of their address, so what is said of a relay
// that has moved is not taken to be about its old address.
type Advice []Entry

// An Entry is one relay's Rating.
type Entry struct {
	tag uint32
	Rating
}

// Rate returns the Entry that gives the relay at addr this Rating.
func Rate(addr netip.AddrPort, r Rating) Entry { return Entry{tagOf(addr), r} }

func tagOf(addr netip.AddrPort) uint32 {
	ip := addr.Addr().As16()
	return crc32.ChecksumIEEE(binary.BigEndian.AppendUint16(ip[:], addr.Port()))
}

// For returns the Rating of the relay at addr: Unknown and EvenWeight if there is none.
func (a Advice) For(addr netip.AddrPort) Rating {
	if len(a) > 0 {
		tag := tagOf(addr)
		if i := slices.IndexFunc(a, func(e Entry) bool { return e.tag == tag }); i >= 0 {
			return a[i].Rating
		}
	}
	return Rating{Weight: EvenWeight}
}

// SameVerdicts reports whether a and b differ in nothing but their weights.
func (a Advice) SameVerdicts(b Advice) bool {
	return slices.EqualFunc(a, b, func(x, y Entry) bool { return x.tag == y.tag && x.Kinds == y.Kinds })
}

// Advice travels as a series of
//
//	tag (4) | zero (4 bits) | tls verdict (2 bits) | quic verdict (2 bits) | weight (1)
const (
	entrySize = 6
	// MaxEntries is the most relays that one Advice rates.
	MaxEntries = 24
	// MaxSize is the longest encoding.
	MaxSize = MaxEntries * entrySize
)

// Marshal encodes the first MaxEntries entries.
func (a Advice) Marshal() (p []byte) {
	for _, e := range a[:min(len(a), MaxEntries)] {
		p = append(binary.BigEndian.AppendUint32(p, e.tag), e.Kinds.pack(), e.Weight)
	}
	return p
}

// Parse undoes Marshal.
func Parse(p []byte) (a Advice, err error) {
	if len(p)%entrySize != 0 || len(p) > MaxSize {
		return nil, ErrMalformed
	}
	for e := range slices.Chunk(p, entrySize) {
		a = append(a, Entry{binary.BigEndian.Uint32(e), Rating{unpack(e[4]), max(e[5], 1)}})
	}
	return a, nil
}
