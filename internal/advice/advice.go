// Package advice is what the fleet knows of its relays on each subscribers'
// network, and how that reaches a client. It does no I/O and reads no clock.
//
//	client ─ Report ─▶ exit ─ Vote ─▶ the relay's Tally
//	client ◀─ Advice ─ every exit's Board ◀─ Bulletin ─┘
//
// Each relay gathers the evidence about itself. It has a trunk to every exit, so
// all reports meet there within a round trip, and it alone sees where a carrier
// comes from and what it carries. Counts are of distinct accounts, in sketches
// that cannot say whose.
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
type Verdicts [carrier.NumKinds]Verdict

// Usable reports whether some kind works, or nothing is known against the relay.
func (v Verdicts) Usable() bool { return !v.best().Bad() }

// best returns the best verdict that is not Unknown, if there is one.
func (v Verdicts) best() (best Verdict) {
	for _, kind := range v {
		if best == Unknown || kind != Unknown && kind < best {
			best = kind
		}
	}
	return best
}

// allBlocked returns the verdicts on a relay that is down.
func allBlocked() (v Verdicts) {
	for kind := range v {
		v[kind] = Blocked
	}
	return v
}

// verdictAt has the place of each kind's two bits in a byte. The third is free.
var verdictAt = [...]int{0, 2, 5}

// ratedKinds is how many kinds have a place there. The verdict on any other is always Unknown.
const ratedKinds = min(carrier.NumKinds, len(verdictAt))

func (v Verdicts) pack() (b byte) {
	for kind := range ratedKinds {
		b |= byte(v[kind]) << verdictAt[kind]
	}
	return b
}

func unpack(b byte) (v Verdicts) {
	for kind := range ratedKinds {
		v[kind] = Verdict(b >> verdictAt[kind] & 3)
	}
	return v
}

// EvenWeight is the Weight of a relay with an average load.
const EvenWeight = 64

// A Rating is the fleet's opinion of one relay, on the client's network.
type Rating struct {
	Kinds Verdicts
	// Weight is never zero. Among relays that are otherwise equal, a client
	// picks each with a chance in proportion to it, which evens their load.
	Weight uint8
	// Back says that the relay has lately restarted. Only a new dial tells that from a block.
	Back bool
}

// Advice rates an account's relays. It only orders dials, and a client's own
// experience outranks it. The zero value knows nothing.
type Advice []Entry

// An Entry is one relay's Rating.
type Entry struct {
	At Tag
	Rating
}

// A Tag is a checksum of a relay's address. Everything said of a relay carries one,
// so that nothing learned at its old address is held against a new one.
type Tag uint32

// TagOf returns the Tag of an address.
func TagOf(addr netip.AddrPort) Tag {
	ip := addr.Addr().As16()
	return Tag(crc32.ChecksumIEEE(binary.BigEndian.AppendUint16(ip[:], addr.Port())))
}

// For returns the Rating of the relay at addr: Unknown and EvenWeight if there is none.
// Of relays that share an address, one that is usable speaks for it.
func (a Advice) For(addr netip.AddrPort) Rating {
	if len(a) > 0 {
		tag := TagOf(addr)
		if i := slices.IndexFunc(a, func(e Entry) bool { return e.At == tag && e.Kinds.Usable() }); i >= 0 {
			return a[i].Rating
		}
		if i := slices.IndexFunc(a, func(e Entry) bool { return e.At == tag }); i >= 0 {
			return a[i].Rating
		}
	}
	return Rating{Weight: EvenWeight}
}

// SameVerdicts reports whether a and b differ in nothing but their weights.
func (a Advice) SameVerdicts(b Advice) bool {
	return slices.EqualFunc(a, b, func(x, y Entry) bool { return x.At == y.At && x.Kinds == y.Kinds && x.Back == y.Back })
}

// SameWarnings reports whether a and b rate the same relays, and the same ones Bad or Back.
func (a Advice) SameWarnings(b Advice) bool {
	return slices.EqualFunc(a, b, func(x, y Entry) bool {
		return x.At == y.At && x.Back == y.Back && slices.EqualFunc(x.Kinds[:], y.Kinds[:], func(v, w Verdict) bool { return v.Bad() == w.Bad() })
	})
}

// Informs reports whether a says more than no advice would.
func (a Advice) Informs() bool {
	return slices.ContainsFunc(a, func(e Entry) bool { return e.Rating != Rating{Weight: EvenWeight} })
}

// Advice travels as a series of
//
//	tag (4) | zero (3 bits) | back (1 bit) | tls verdict (2 bits) | quic verdict (2 bits) | weight (1)
const (
	entrySize = 6
	backBit   = 1 << 4
	// MaxEntries is the most relays that one Advice rates.
	MaxEntries = 24
	// MaxSize is the longest encoding.
	MaxSize = MaxEntries * entrySize
)

// Marshal encodes the first MaxEntries entries.
func (a Advice) Marshal() (p []byte) {
	for _, e := range a[:min(len(a), MaxEntries)] {
		bits := e.Kinds.pack()
		if e.Back {
			bits |= backBit
		}
		p = append(binary.BigEndian.AppendUint32(p, uint32(e.At)), bits, e.Weight)
	}
	return p
}

// Parse undoes Marshal.
func Parse(p []byte) (a Advice, err error) {
	if len(p)%entrySize != 0 || len(p) > MaxSize {
		return nil, ErrMalformed
	}
	for e := range slices.Chunk(p, entrySize) {
		a = append(a, Entry{Tag(binary.BigEndian.Uint32(e)), Rating{unpack(e[4]), max(e[5], 1), e[4]&backBit != 0}})
	}
	return a, nil
}
