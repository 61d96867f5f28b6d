// Package entry is the format of a network's signed log, and the rules by which
// every holder of the log arrives at the same state. It does no I/O.
//
// The log is a set of signed entries. An entry holds rows of one table, a row holds
// cells, and each cell has a stamp. The state is the latest cell of every field, so entries
// may arrive in any order and from anyone, and what two copies of the operator's folder
// signed merges with nothing lost.
//
// An entry is live while it has the latest word on some row, and every holder drops it
// after that. The writer repeats the rows of entries that are small or mostly outdated in a
// new one. So the live entries are also the snapshot: their size follows the number of
// accounts, and one signature covers hundreds of those.
//
// Each entry names the sum of all others that were live when it was signed. So the newest,
// the head, shows whether a holder lacks part of the log, or has both sides of a fork.
package entry

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"larchway.example/larchway/internal/fleet"
)

// A Table says what the rows of an entry are about.
type Table uint8

// The tables. Readers keep and merge those that they do not know.
const (
	Accounts Table = iota + 1 // by account id; see account.go
	Nodes                     // by the revision of the node's first record; see node.go
	Mirrors                   // by a keyed hash of the URL
	Monitors                  // by the monitor's number
	Merges                    // one row, which is written to join the sides of a fork
)

// Purges has the accounts service's notes of the requests that revoke many accounts. A delegated key may sign it.
const Purges Table = 11

// A Row is all that its writer knew of one key.
type Row struct {
	Key   uint64
	Cells Cells
}

// Size is about what r takes in an entry.
func (r Row) Size() int { return 9 + len(r.Cells) }

// An ID names an entry, or anything else that holders exchange: it is the first half of its SHA-256.
type ID [16]byte

// IDOf returns the id of an item.
func IDOf(item []byte) ID {
	sum := sha256.Sum256(item)
	return ID(sum[:])
}

// MarshalText is hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText undoes MarshalText.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return errMalformed
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Plus is XOR, so it also takes an id out of a sum.
func (id ID) Plus(other ID) ID {
	for i := range id {
		id[i] ^= other[i]
	}
	return id
}

// A Header places an entry in the log.
type Header struct {
	ID    ID
	Stamp uint64 // nanoseconds, and above that of every entry that its writer had
	Base  ID     // the sum of the other entries that were live once it was signed
}

// Compare orders entries, the oldest first.
func (h Header) Compare(o Header) int {
	return cmp.Or(cmp.Compare(h.Stamp, o.Stamp), bytes.Compare(h.ID[:], o.ID[:]))
}

// Heads reports whether the entries with this sum are just those that h's writer had.
// An entry from an earlier release names no others, and so shows no difference.
func (h Header) Heads(sum ID) bool { return h.Base.Plus(h.ID) == sum || h.Base == ID{} }

// An Entry is signed as
//
//	kind (1) | stamp (8) | base (16) | table (1) | each row: key (8), length (uvarint), cells
type Entry struct {
	Header
	Table  Table
	Rows   []Row // with different keys
	Signed []byte
	Key    uint16 // the number of the delegated key that signed it, or zero for the root key
}

// kind stands where a fleet.Record has its own.
const kind = 64

const headerSize = 8 + len(ID{}) + 1

var errMalformed = errors.New("log entry: malformed")

// Is reports whether an item claims to be an entry.
func Is(item []byte) bool {
	return len(item) > 1 && item[0] != 0 && (item[1] == kind || item[1] == delegatedKind || isLegacy(item[1]))
}

// Sign returns a new entry.
func Sign(signer fleet.Signer, stamp uint64, base ID, table Table, rows []Row) *Entry {
	return SignUnder(nil, signer, stamp, base, table, rows)
}

// SignUnder is Sign for the key that a grant names, or with none for the root key.
func SignUnder(grant *fleet.Grant, signer fleet.Signer, stamp uint64, base ID, table Table, rows []Row) *Entry {
	body := append(append(binary.BigEndian.AppendUint64(appendKind(nil, grant), stamp), base[:]...), byte(table))
	for _, r := range rows {
		body = AppendPrefixed(binary.BigEndian.AppendUint64(body, r.Key), r.Cells)
	}
	signed := signer.SignEntry(body)
	key, _, _, _ := cutKind(body)
	return &Entry{Header{IDOf(signed), stamp, base}, table, rows, signed, key}
}

// Verify checks and decodes an entry, which keeps signed.
func Verify(authority fleet.PublicKey, signed []byte) (*Entry, error) {
	e, err := Parse(signed)
	if err == nil && e.Key != 0 {
		err = e.verifyDelegated(authority)
	} else {
		err = cmp.Or(authority.VerifyEntry(signed), err)
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

// Parse is Verify for an entry whose signature was checked before it was stored.
func Parse(signed []byte) (*Entry, error) {
	body, err := fleet.EntryBody(signed)
	if err != nil {
		return nil, err
	}
	e := &Entry{Header: Header{ID: IDOf(signed)}, Signed: signed}
	if len(body) > 0 && isLegacy(body[0]) {
		return e, e.readLegacy(body)
	}
	var ok bool
	e.Key, _, body, ok = cutKind(body)
	if !ok || len(body) < headerSize {
		return nil, errMalformed
	}
	e.Stamp, e.Base, e.Table = binary.BigEndian.Uint64(body), ID(body[8:]), Table(body[headerSize-1])
	e.Rows = make([]Row, 0, len(body)/32)
	for body = body[headerSize:]; len(body) > 0; {
		cells, rest, ok := CutPrefixed(body[min(8, len(body)):])
		if !ok || !Cells(cells).valid() {
			return nil, errMalformed
		}
		e.Rows, body = append(e.Rows, Row{binary.BigEndian.Uint64(body), cells}), rest
	}
	return e, nil
}

// A Class says how much harm the loss of a row would do, the most first. Relays keep
// copies of the first two, so a writer puts rows of different classes in different entries.
type Class uint8

// The classes.
const (
	Revocations Class = iota
	Amendments
	Others
)

// ClassOf returns the class of a row.
func ClassOf(table Table, cells Cells) Class {
	class := Others
	for c := range cells.All() {
		switch {
		case table != Accounts && table != Keys && table != Admins && table != Denials || c.Field >= FirstSealed:
		case c.Field == Revoked:
			return Revocations
		case c.Stamp > Issued:
			class = Amendments
		}
	}
	return class
}

// Class returns the first among those of the entry's rows.
func (e *Entry) Class() Class {
	class := Others
	for _, r := range e.Rows {
		class = min(class, ClassOf(e.Table, r.Cells))
	}
	return class
}
