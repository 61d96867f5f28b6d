package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"
)

// A State is what the operator wants of a node.
type State uint8

// The states of a node.
const (
	Active   State = iota
	Draining       // an exit that takes no new sessions
	Retired        // no longer part of the network, for good
)

func (s State) String() string {
	switch s {
	case Active:
		return "active"
	case Draining:
		return "draining"
	case Retired:
		return "retired"
	}
	return fmt.Sprintf("state %d", uint8(s))
}

// An Exit is what other nodes need to reach one exit. Clients see it only once it is retired.
type Exit struct {
	ID   NodeID
	Key  [32]byte       // X25519 public key
	Card []byte         // its signed Certificate, which clients may be given
	Addr netip.AddrPort // UDP for trunks, TCP for standby copies
	Zone string         // exits in one zone may fail together
}

// DirectoryAddr is where an exit at addr serves its directory, on TCP.
func DirectoryAddr(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr(), addr.Port()+2)
}

// A Record is the authority's word on one exit, one relay or one node's settings.
// Of the records with one Key, the highest Revision holds, but see
// Supersedes. A signed record is shared and must not be changed.
type Record struct {
	Revision uint64
	State    State  // of the exit or relay
	Pool     string // of the relay

	// Exactly one of these is set.
	Exit     *Exit
	Relay    *Relay
	Settings *Settings

	// Moves is zero unless the relay signed this itself; see move.go.
	Moves      uint16
	delegation *Delegation

	Signed []byte // the whole record as it travels
}

// A RecordKey names what a record is about.
type RecordKey struct {
	Kind RecordKind
	ID   uint64
}

// A RecordKind tells which field of a Record is set.
type RecordKind uint8

// The kinds of record. Package entry reads those between, which earlier releases signed.
const (
	KindExit     RecordKind = 1
	KindRelay    RecordKind = 2
	KindSettings RecordKind = 6
)

// Key returns what r is about.
func (r *Record) Key() RecordKey {
	switch {
	case r.Exit != nil:
		return RecordKey{KindExit, uint64(r.Exit.ID)}
	case r.Relay != nil:
		return RecordKey{KindRelay, uint64(r.Relay.ID)}
	}
	return RecordKey{KindSettings, uint64(r.Settings.Node)}
}

// MayBeOfOneNode reports whether two records of nodes can be of the same one. A relay's has no key to go by.
func (r *Record) MayBeOfOneNode(o *Record) bool {
	return r.Key() == o.Key() && (r.Exit == nil || r.Exit.Key == o.Exit.Key)
}

// Granted returns the revision of the authority's last word in r, which a move does not change.
func (r *Record) Granted() uint64 { return r.Revision - uint64(r.Moves) }

// Edition tells apart the files that a node has had. It is the low bits of the authority's
// revision, which are drawn anew with each file, and stay when only the State changes.
func (r *Record) Edition() uint16 { return uint16(r.Revision) - r.Moves }

// Supersedes reports whether r replaces old, which has the same key or is nil.
// Retirement is final, or a folder restored from a backup could let a seized
// node back in.
func (r *Record) Supersedes(old *Record) bool {
	if old != nil && (r.State == Retired) != (old.State == Retired) {
		return r.State == Retired
	}
	if old != nil && r.Revision == old.Revision {
		// A relay could sign two moves of one number, and all must choose the same.
		return bytes.Compare(r.Signed, old.Signed) > 0
	}
	return old == nil || r.Revision > old.Revision
}

func (r *Record) validate() error {
	switch {
	case r.Exit != nil:
		if r.Exit.Addr.Port() > math.MaxUint16-2 {
			return fmt.Errorf("address %s: an exit also needs the two ports after its own", r.Exit.Addr)
		}
		return errors.Join(checkAddr(r.Exit.Addr), checkLabel("zone", r.Exit.Zone))
	case r.Relay != nil:
		return errors.Join(r.Relay.validate(), checkPool(r.Pool))
	}
	return nil
}

// SignRecord returns a copy of r with Signed set.
func (s Signer) SignRecord(r Record) (*Record, error) {
	if err := r.validate(); err != nil {
		return nil, err
	}
	kind := r.Key().Kind
	return ParseRecord(s.sign(forRecord, func(b *cryptobyte.Builder) {
		b.AddUint8(uint8(kind))
		b.AddUint64(r.Revision)
		b.AddUint8(uint8(r.State))
		switch kind {
		case KindExit:
			b.AddBytes(r.Exit.Card)
			addAddr(b, r.Exit.Addr)
			addShort(b, r.Exit.Zone)
		case KindRelay:
			r.Relay.add(b)
			addShort(b, r.Pool)
		case KindSettings:
			r.Settings.add(b)
		}
	}))
}

// VerifyRecord checks and decodes a record. It does not keep signed.
func (k PublicKey) VerifyRecord(signed []byte) (*Record, error) {
	if len(signed) > 1 && RecordKind(signed[1]) == kindMove {
		return k.verifyMove(signed)
	}
	if _, err := k.open(forRecord, signed); err != nil {
		return nil, err
	}
	return ParseRecord(signed)
}

// ParseRecord decodes a record without checking its signature, for one that
// was checked before it was stored. It does not keep signed.
func ParseRecord(signed []byte) (*Record, error) {
	r := &Record{Signed: bytes.Clone(signed)}
	body, err := unwrap(forRecord, r.Signed)
	if err != nil {
		return nil, err
	}
	if !r.read(&body) || !body.Empty() {
		return nil, forRecord.wrap(errMalformed)
	}
	return r, nil
}

func (r *Record) read(s *cryptobyte.String) bool {
	var kind RecordKind
	if !s.ReadUint8((*uint8)(&kind)) {
		return false
	}
	if kind == kindMove {
		return r.readMove(s)
	}
	if !s.ReadUint64(&r.Revision) || !s.ReadUint8((*uint8)(&r.State)) || r.State > Retired {
		return false
	}
	switch kind {
	case KindExit:
		r.Exit = new(Exit)
		return r.Exit.read(s)
	case KindRelay:
		r.Relay = &Relay{Revision: r.Revision}
		return r.Relay.read(s) && readShort(s, &r.Pool)
	case KindSettings:
		r.Settings = new(Settings)
		return r.Settings.read(s)
	}
	return false
}

func (e *Exit) read(s *cryptobyte.String) bool {
	if !s.ReadBytes(&e.Card, CertificateSize) || !readAddr(s, &e.Addr) || !readShort(s, &e.Zone) {
		return false
	}
	// The record's own signature vouches for the card inside it.
	body, err := unwrap(forCertificate, e.Card)
	if err != nil {
		return false
	}
	c, err := readCertificate(body)
	e.ID, e.Key = c.ID, c.Key
	return err == nil
}
