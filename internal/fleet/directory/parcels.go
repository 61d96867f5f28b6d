package directory

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/crypto/chacha20poly1305"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

const (
	// maxParcel bounds the records in a parcel, and so what a seized exit can make a
	// relay keep. All parcels together have room for eight million accounts.
	maxParcel = 256 << 10
	maxSealed = chacha20poly1305.NonceSizeX + maxParcel + chacha20poly1305.Overhead
)

// A parcel holds those records of one bucket that take something away, sealed to the exits.
// Relays keep the parcels and swap them with each exit that they call. So a revocation reaches
// any exit that a client can reach, and outlives the disks of all of them.
//
//	nonce (24) | XChaCha20-Poly1305 of: signed records, each after its length (2)
//
// The nonce is a keyed hash of the records, so all exits seal the same records alike.
// A bucket with no such record has an empty parcel.
type parcel []byte

func (p parcel) digest() uint64 {
	if len(p) == 0 {
		return 0
	}
	sum := sha256.Sum256(p)
	return binary.BigEndian.Uint64(sum[:])
}

// Carried reports whether relays carry r. The secrets of relays in service are left
// out, since a retired exit still has the key.
func Carried(r *fleet.Record) bool {
	return r.Revoked != nil || r.Amended != nil || r.Relay != nil && r.State == fleet.Retired
}

// A swap is a relay's parcels, and then the exit's for the first few of the same buckets.
type swap []bucketParcel

type bucketParcel struct {
	Bucket uint8  `json:"bucket"`
	Parcel parcel `json:"parcel"`
}

// A packer makes an exit's parcels, and opens those that relays bring.
type packer struct {
	key, nonceKey [32]byte
	ledger        *ledger.Ledger

	called, offered atomic.Bool // some relay has; and it had a parcel

	mu      sync.Mutex
	packed  ledger.Digests // the ledger's, when digests were taken
	digests ledger.Digests // of the parcels
}

func newPacker(exitsKey [32]byte, l *ledger.Ledger) *packer {
	return &packer{key: fleet.DeriveKey(exitsKey, "parcel key"), nonceKey: fleet.DeriveKey(exitsKey, "parcel nonce"), ledger: l}
}

// pack leaves out the oldest amendments first, if there is too much.
func (p *packer) pack(bucket int) parcel {
	records := slices.DeleteFunc(p.ledger.Bucket(bucket), func(r *fleet.Record) bool { return !Carried(r) })
	if len(records) == 0 {
		return nil
	}
	slices.SortFunc(records, func(a, b *fleet.Record) int {
		return cmp.Or(cmp.Compare(a.Key().Kind, b.Key().Kind), cmp.Compare(b.Key().ID, a.Key().ID))
	})
	size := 0
	text := fleet.AppendRecords(nil, slices.DeleteFunc(records, func(r *fleet.Record) bool {
		size += 2 + len(r.Signed)
		return size > maxParcel
	}))
	mac := hmac.New(sha256.New, p.nonceKey[:])
	mac.Write(text)
	nonce := mac.Sum(nil)[:chacha20poly1305.NonceSizeX]
	aead, _ := chacha20poly1305.NewX(p.key[:]) // the key has the right length
	return aead.Seal(slices.Clone(nonce), nonce, text, nil)
}

// open returns no record of a parcel that is damaged, or another network's.
func (p *packer) open(sealed parcel) (signed [][]byte) {
	aead, _ := chacha20poly1305.NewX(p.key[:]) // the key has the right length
	if n := aead.NonceSize(); len(sealed) > n {
		text, _ := aead.Open(nil, sealed[:n], sealed[n:], nil)
		signed, _ = fleet.SplitRecords(text)
	}
	return signed
}

func (p *packer) summary() *ledger.Digests {
	p.mu.Lock()
	defer p.mu.Unlock()
	for b, digest := range p.ledger.Digests() {
		if digest != p.packed[b] {
			p.packed[b], p.digests[b] = digest, p.pack(b).digest()
		}
	}
	return new(p.digests)
}

// compare returns the digests of the exit's parcels, unless a relay's have the same sum.
func (p *packer) compare(theirs *uint64) *ledger.Digests {
	if theirs != nil && *theirs != 0 {
		p.offered.Store(true)
	}
	p.called.Store(true)
	if ours := p.summary(); theirs != nil && ours.Sum() != *theirs {
		return ours
	}
	return nil
}

// NothingCarried reports whether a relay has called, and neither any that has nor
// this exit knows of anything that the network has ever taken away.
func (s *Server) NothingCarried() bool {
	return s.packer.called.Load() && !s.packer.offered.Load() && s.packer.summary().Sum() == 0
}

func (s *Server) swap(relay member, in *swap) (out swap, err error) {
	if s.ledger.Retired(relay.id) {
		return nil, errRetired
	} else if len(*in) > ledger.Buckets {
		return nil, errors.New("too many parcels")
	}
	for _, theirs := range *in {
		_ = s.host.Add(s.packer.open(theirs.Parcel)...) // the relay is relieved of a seized exit's forgery
	}
	for size := 0; len(out) < len(*in) && size < pageSize; {
		bucket := (*in)[len(out)].Bucket
		ours := s.packer.pack(int(bucket))
		out, size = append(out, bucketParcel{bucket, ours}), size+len(ours)
	}
	return out, nil
}
