package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// What a client and the accounts service tell each other of the client's cells. Exits and
// mirrors pass it on. It is sealed with the account's key, so they can neither read nor forge it.

// MaxCellAddresses is how many a CellList may have.
const MaxCellAddresses = 6

var errNotForAccount = errors.New("it was not sealed for this account")

// CellKeyOf returns the key that one relay shares with the accounts service, which holds secret.
func CellKeyOf(secret [32]byte, relay NodeID) [32]byte {
	return DeriveKey(secret, fmt.Sprint("relay ", relay))
}

// A CellTag names an address to the service.
type CellTag struct {
	Number uint32
	// Turn changes when the relay has been away. A failure from before then says nothing of the censor.
	Turn uint8
}

// A CellAddress is one at which a relay serves a cell.
type CellAddress struct {
	Relay
	Tag CellTag
}

// A CellList is the addresses that an account has beside its relays' own:
//
//	stamp (8) | for each: number (4) | turn (1) | relay entry
type CellList struct {
	Stamp     uint64 // of two lists, the one with the higher holds
	Addresses []CellAddress
}

func (t CellTag) add(b *cryptobyte.Builder) {
	b.AddUint32(t.Number)
	b.AddUint8(t.Turn)
}

func (t *CellTag) read(s *cryptobyte.String) bool {
	return s.ReadUint32(&t.Number) && s.ReadUint8(&t.Turn)
}

func (l CellList) marshal() []byte {
	var b cryptobyte.Builder
	b.AddUint64(l.Stamp)
	for _, a := range l.Addresses {
		a.Tag.add(&b)
		a.add(&b)
	}
	return b.BytesOrPanic()
}

// Relays returns the addresses without their tags.
func (l CellList) Relays() (relays []Relay) {
	for _, a := range l.Addresses {
		relays = append(relays, a.Relay)
	}
	return relays
}

// Digest summarises the addresses.
func (l CellList) Digest() uint64 {
	sum := sha256.Sum256(l.marshal()[8:])
	return binary.BigEndian.Uint64(sum[:])
}

// SealList returns l for the holder of k.
func (k *AccountKey) SealList(l CellList) []byte {
	return BoxKey(DeriveKey(*k, "cell list")).Seal(l.marshal())
}

// OpenList undoes SealList.
func (k *AccountKey) OpenList(box []byte) (l CellList, err error) {
	text, ok := BoxKey(DeriveKey(*k, "cell list")).Open(box)
	if !ok {
		return CellList{}, errNotForAccount
	} else if !l.read(text) {
		return CellList{}, errMalformed
	}
	return l, nil
}

func (l *CellList) read(s cryptobyte.String) bool {
	if !s.ReadUint64(&l.Stamp) {
		return false
	}
	for !s.Empty() {
		var a CellAddress
		if len(l.Addresses) == MaxCellAddresses || !a.Tag.read(&s) || !a.read(&s) || a.validate() != nil {
			return false
		}
		l.Addresses = append(l.Addresses, a)
	}
	return true
}

// VerifyCellAddress checks that the authority has signed leave for a relay to serve at r.
func (k PublicKey) VerifyCellAddress(r Relay, leave []byte) error {
	if _, err := k.open(forDelegation, leave); err != nil {
		return err
	}
	if d, err := ParseDelegation(leave); err != nil || !d.allows(&r) {
		return fmt.Errorf("relay %d has no leave to serve at %s", r.ID, r.Addr)
	}
	const longest = 63 // keeps a list within one note
	if len(r.ServerName) > longest {
		return fmt.Errorf("a server name of over %d characters", longest)
	}
	if len(r.ServerName)+r.Endpoints.size() > longest {
		return errors.New("too many endpoints for a cell's address")
	}
	return r.validate()
}

// A Use is how a client fares at some address.
type Use uint8

// The uses.
const (
	Untried     Use = iota
	Carrying        // it has a carrier there that has outlived a freeze allowance
	Unreachable     // it gets no answer there, though it does elsewhere in the same way
	Freezing        // its carriers there come up, and then fall silent
	Unlisted        // it knows no such address
)

// A CellReport is how a client fares at its addresses:
//
//	digest of its list (8) | use of its relays' own addresses (1) | for each: number (4) | turn (1) | use (1)
type CellReport struct {
	Held uint64
	Own  Use // Carrying if any works, Unreachable if none does and several were tried, and Unlisted if it has none
	Uses []CellUse
}

// A CellUse is the Use of one address.
type CellUse struct {
	Tag CellTag
	Use Use
}

// Of returns the Use that r gives an address.
func (r CellReport) Of(tag CellTag) Use {
	for _, u := range r.Uses {
		if u.Tag == tag {
			return u.Use
		}
	}
	return Untried
}

// SealReport returns r for the service.
func (k *AccountKey) SealReport(r CellReport) []byte {
	var b cryptobyte.Builder
	b.AddUint64(r.Held)
	b.AddUint8(uint8(r.Own))
	for _, u := range r.Uses {
		u.Tag.add(&b)
		b.AddUint8(uint8(u.Use))
	}
	return BoxKey(DeriveKey(*k, "cell report")).Seal(b.BytesOrPanic())
}

// OpenReport undoes SealReport.
func (k *AccountKey) OpenReport(box []byte) (r CellReport, err error) {
	text, ok := BoxKey(DeriveKey(*k, "cell report")).Open(box)
	s := cryptobyte.String(text)
	if !ok || !s.ReadUint64(&r.Held) || !s.ReadUint8((*uint8)(&r.Own)) {
		return CellReport{}, errNotForAccount
	}
	for !s.Empty() {
		var u CellUse
		if len(r.Uses) == MaxCellAddresses || !u.Tag.read(&s) || !s.ReadUint8((*uint8)(&u.Use)) {
			return CellReport{}, errMalformed
		}
		r.Uses = append(r.Uses, u)
	}
	return r, nil
}
