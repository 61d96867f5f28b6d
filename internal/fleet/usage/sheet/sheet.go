// Package sheet is the signed form of accounts' use, and the rules for adding it up. It does no I/O.
//
// Accounts fall into Shards. In each shard, each run of an exit numbers its counts 0, 1, 2 and so on.
// A sheet gives the bytes of each account in some of those counts, and its Cover says in which. So a sheet may
// be copied, delayed or restored from a backup at will: whoever holds it can tell whether it is counted already.
// An exit folds its many small sheets into one that covers them all, which is how their number stays small.
package sheet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/fleet"
)

// Shards is how many parts the accounts fall into. With 60 exits the busiest then keeps a third more than the mean.
const (
	shardBits = 10
	Shards    = 1 << shardBits
)

// A Shard is a number below Shards.
type Shard uint16

// ShardOf returns an account's shard.
func ShardOf(id fleet.AccountID) Shard { return Shard(id % Shards) }

const format = 1

// ErrMalformed marks bytes that are not a sheet.
var ErrMalformed = errors.New("malformed sheet of use")

// An ID is a hash of a sheet's head.
type ID uint64

// A KeyID is a hash of the certificate whose key has signed a sheet.
type KeyID uint64

// KeyIDOf returns the id of an exit's certificate.
func KeyIDOf(certificate []byte) KeyID { return KeyID(shortHash(certificate)) }

func shortHash(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// A Head is what a sheet says of itself. A sheet is laid out as
//
//	format (1) | shard (2) | origin (2) | signer (2) | key (8) | rank (4) | latest hour (4) |
//	spans (1), and for each: from (8 + 4), to (8 + 4) | body's length (4) | its SHA-256 (32) | signature (64) | body
//
// The signature covers what comes before it, so a head can be checked without its body.
type Head struct {
	ID     ID
	Key    KeyID
	Cover  Cover
	Rank   uint32 // higher than that of every sheet that was folded into this one
	Latest Hour   // of its entries
	Size   uint32 // with its body
	Shard  Shard
	// Origin is the exit that counted. Only an Inherited sheet may have another Signer.
	Origin, Signer fleet.NodeID
}

// Inherited reports whether the sheet was made from a table of an earlier release. Such
// tables do not say which counts they hold, so of one exit's only the highest figure counts.
func (h *Head) Inherited() bool { return len(h.Cover) == 0 }

// A Sheet is a head and, unless that was left out, its body.
type Sheet struct {
	Head
	Signed []byte // the head as it is sent
	Body   []byte
}

// Whole reports whether the sheet has its body.
func (s *Sheet) Whole() bool { return len(s.Signed)+len(s.Body) == int(s.Size) }

// Bytes returns the sheet as Parse takes it.
func (s *Sheet) Bytes() []byte { return slices.Concat(s.Signed, s.Body) }

// Sign returns the sheet of entries that Merge has returned. It fills in the head's ID, Latest and Size.
func Sign(h Head, entries []Entry, sign func(message []byte) []byte) *Sheet {
	entries = withLabels(entries)
	h.Latest = 0
	for _, e := range entries {
		h.Latest = max(h.Latest, e.Hour)
	}
	body := encode(entries, h.Latest)
	sum := sha256.Sum256(body)
	b := cryptobyte.NewBuilder([]byte{format})
	b.AddUint16(uint16(h.Shard))
	b.AddUint16(h.Origin)
	b.AddUint16(h.Signer)
	b.AddUint64(uint64(h.Key))
	b.AddUint32(h.Rank)
	b.AddUint32(uint32(h.Latest))
	b.AddUint8(uint8(len(h.Cover)))
	for _, span := range h.Cover {
		for _, p := range []Point{span.From, span.To} {
			b.AddUint64(p.Run)
			b.AddUint32(p.Number)
		}
	}
	b.AddUint32(uint32(len(body)))
	b.AddBytes(sum[:])
	signed := append(b.BytesOrPanic(), sign(b.BytesOrPanic())...)
	h.ID, h.Size = ID(shortHash(signed)), uint32(len(signed)+len(body))
	return &Sheet{h, signed, body}
}

// Parse reads a sheet, or a head alone, and checks all but the signature. The result points into data.
func Parse(data []byte) (*Sheet, error) {
	s, in := new(Sheet), cryptobyte.String(data)
	var version, spans uint8
	ok := in.ReadUint8(&version) && version == format && in.ReadUint16((*uint16)(&s.Shard)) && s.Shard < Shards &&
		in.ReadUint16(&s.Origin) && in.ReadUint16(&s.Signer) && in.ReadUint64((*uint64)(&s.Key)) &&
		in.ReadUint32(&s.Rank) && in.ReadUint32((*uint32)(&s.Latest)) && in.ReadUint8(&spans) && spans <= MaxSpans
	s.Cover = make(Cover, spans)
	for i := range s.Cover {
		for _, p := range []*Point{&s.Cover[i].From, &s.Cover[i].To} {
			ok = ok && in.ReadUint64(&p.Run) && in.ReadUint32(&p.Number)
		}
	}
	var length uint32
	var sum []byte
	if !ok || !in.ReadUint32(&length) || length > 1<<30 || !in.ReadBytes(&sum, sha256.Size) || !in.Skip(ed25519.SignatureSize) ||
		!s.Cover.valid() || s.Signer != s.Origin && !s.Inherited() {
		return nil, ErrMalformed
	}
	s.Signed, s.Body = data[:len(data)-len(in)], in
	s.ID, s.Size = ID(shortHash(s.Signed)), uint32(len(s.Signed))+length
	if len(s.Body) == 0 && length > 0 {
		return s, nil
	}
	if !s.Whole() || sha256.Sum256(s.Body) != [sha256.Size]byte(sum) || !s.wellFormed() {
		return nil, ErrMalformed
	}
	return s, nil
}

// Verify reports whether check accepts the sheet's signature.
func (s *Sheet) Verify(check func(message, signature []byte) bool) bool {
	cut := len(s.Signed) - ed25519.SignatureSize
	return check(s.Signed[:cut], s.Signed[cut:])
}
