package fleet

import (
	"errors"
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"
)

// A relay that is burned must move while the authority is offline. So the
// authority delegates: it signs, in advance, where the relay may go. The relay
// then signs a record of its own, a move, which carries that delegation:
//
//	format (1) | kindMove (1) | short delegation | moves (2) | relay entry | the relay's signature (64)
//
// To everything else a move is the relay's Record. Its revision is the
// delegation's plus its count of moves, so it outranks the record that the
// authority signed then, and any later word of the authority outranks every move.
const (
	forDelegation purpose = "delegation"
	forMove       purpose = "move"

	kindMove RecordKind = 0x80 | KindRelay

	// RevisionStep is the least gap between two of the authority's revisions.
	RevisionStep = math.MaxUint16 + 1
)

// A Delegation lets one relay move within one range. Users see the delegation
// of each move, so every spare address has its own, and they learn of no other.
type Delegation struct {
	Relay    NodeID
	Revision uint64    // of the authority's record of the relay
	Key      PublicKey // which signs the moves
	Range    netip.Prefix
	Port     uint16
	Pool     string

	Signed []byte
}

// MoveSigner returns the key with which the relay that has this seed signs its moves.
func MoveSigner(nodeSeed [32]byte) Signer { return NewSigner(DeriveKey(nodeSeed, "move key")) }

// Covers reports whether the relay may move to addr.
func (d *Delegation) Covers(addr netip.AddrPort) bool {
	return d.Range.Contains(addr.Addr()) && addr.Port() == d.Port
}

// allows reports whether r is the relay's entry, and leads to no address outside the delegation.
func (d *Delegation) allows(r *Relay) bool {
	for e := range r.listed() {
		if !d.Covers(e.Addr) {
			return false
		}
	}
	return r.ID == d.Relay && d.Covers(r.Addr)
}

// SignDelegation returns d as it travels. It ignores d.Signed.
func (s Signer) SignDelegation(d Delegation) ([]byte, error) {
	// A wider range would let a seized relay aim its users at almost anyone.
	if d.Range.Bits() < d.Range.Addr().BitLen()/4 {
		return nil, fmt.Errorf("range %s: a relay may move within a /8 at most, or an IPv6 /32", d.Range)
	}
	if err := errors.Join(checkAddr(netip.AddrPortFrom(d.Range.Addr(), d.Port)), checkPool(d.Pool)); err != nil {
		return nil, err
	}
	return s.sign(forDelegation, func(b *cryptobyte.Builder) {
		b.AddUint16(d.Relay)
		b.AddUint64(d.Revision)
		b.AddBytes(d.Key[:])
		addAddr(b, netip.AddrPortFrom(d.Range.Addr(), d.Port))
		b.AddUint8(uint8(d.Range.Bits()))
		addShort(b, d.Pool)
	}), nil
}

// ParseDelegation decodes a delegation without checking its signature. It keeps signed.
func ParseDelegation(signed []byte) (*Delegation, error) {
	body, err := unwrap(forDelegation, signed)
	if err != nil {
		return nil, err
	}
	d := &Delegation{Signed: signed}
	var first netip.AddrPort
	var bits uint8
	if !body.ReadUint16(&d.Relay) || !body.ReadUint64(&d.Revision) || !body.CopyBytes(d.Key[:]) ||
		!readAddr(&body, &first) || !body.ReadUint8(&bits) || !readShort(&body, &d.Pool) || !body.Empty() {
		return nil, forDelegation.wrap(errMalformed)
	}
	d.Range, d.Port = netip.PrefixFrom(first.Addr(), int(bits)), first.Port()
	return d, nil
}

// SignMove returns the record of a relay's nth move, from 1, under a delegation to s.
func (s Signer) SignMove(d *Delegation, nth uint16, to Relay) (*Record, error) {
	if err := to.validate(); err != nil {
		return nil, err
	}
	return ParseRecord(s.sign(forMove, func(b *cryptobyte.Builder) {
		b.AddUint8(uint8(kindMove))
		addShort(b, d.Signed)
		b.AddUint16(nth)
		to.add(b)
	}))
}

// readMove reads what follows the kind. A move that its delegation does not allow is malformed.
func (r *Record) readMove(s *cryptobyte.String) bool {
	var signed []byte
	if !readShort(s, &signed) || !s.ReadUint16(&r.Moves) || r.Moves == 0 {
		return false
	}
	d, err := ParseDelegation(signed)
	if err != nil {
		return false
	}
	r.delegation, r.Revision, r.Pool = d, d.Revision+uint64(r.Moves), d.Pool
	r.Relay = &Relay{Revision: r.Revision}
	return r.Relay.read(s) && d.allows(r.Relay) && r.Relay.validate() == nil
}

func (k PublicKey) verifyMove(signed []byte) (*Record, error) {
	r, err := ParseRecord(signed)
	if err != nil {
		return nil, err
	}
	if _, err := k.open(forDelegation, r.delegation.Signed); err != nil {
		return nil, err
	}
	if _, err := r.delegation.Key.open(forMove, r.Signed); err != nil {
		return nil, err
	}
	return r, nil
}
