// Package seal encrypts and authenticates numbered packets with AES-GCM.
//
// One secret serves one direction of one conversation. The packet's number is
// the nonce, and also selects the key: a new one is derived every 2^23 packets
// (the confidentiality limit of RFC 9001, section 6.6), so keys are updated
// without any signalling. Only the low 32 bits of a number need travel.
//
// Neither a Sealer nor an Opener is safe for concurrent use. Neither allocates,
// except when it changes keys.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"golang.zx2c4.com/wireguard/replay"
)

const (
	// Overhead is how much longer a ciphertext is than its plaintext.
	Overhead = 16

	keyPhaseBits = 23
)

// Reasons for which Open refuses a packet.
var (
	ErrForged   = errors.New("seal: packet is not authentic")
	ErrReplayed = errors.New("seal: packet is a repeat, or too old to tell")
)

// A Secret is the root of the keys for one direction.
type Secret = [32]byte

// Derive returns an independent secret for the purpose that label names.
// The parent must already be uniformly random.
func Derive(parent Secret, label string) Secret {
	return Secret(must(hkdf.Expand(sha256.New, parent[:], "larchway v1 "+label, len(parent))))
}

// key is the cipher for one key phase. The zero value is no key.
type key struct {
	aead  cipher.AEAD
	phase uint64
}

func newKey(secret Secret, phase uint64) key {
	k := Derive(secret, "key "+strconv.FormatUint(phase, 10))
	return key{must(cipher.NewGCM(must(aes.NewCipher(k[:16])))), phase}
}

func (k key) serves(phase uint64) bool { return k.aead != nil && k.phase == phase }

// must is for calls that fail only on a wrong key size, and ours are constants.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A Sealer encrypts the packets of one direction.
type Sealer struct {
	secret Secret
	key    key
	nonce  [12]byte // kept here because on the stack it would escape
}

// NewSealer returns a Sealer whose packets NewOpener(secret) opens.
func NewSealer(secret Secret) *Sealer { return &Sealer{secret: secret} }

// Seal appends the encrypted plaintext and a tag to dst. The header is
// authenticated but not appended. To encrypt in place, let dst end where
// plaintext begins. The caller must never use a number twice.
func (s *Sealer) Seal(dst []byte, number uint64, header, plaintext []byte) []byte {
	if phase := number >> keyPhaseBits; !s.key.serves(phase) {
		s.key = newKey(s.secret, phase)
	}
	binary.BigEndian.PutUint64(s.nonce[4:], number)
	return s.key.aead.Seal(dst, s.nonce[:], plaintext, header)
}

// An Opener decrypts the packets of one direction, each at most once. It
// tolerates reordering by about 8,000 packets.
type Opener struct {
	secret Secret
	// key opened the latest packet, and other the latest of another phase.
	key, other key
	// next is one more than the highest number opened.
	next   uint64
	floor  uint64 // numbers below it were another process's to open
	nonce  [12]byte
	window replay.Filter
}

// NewOpener returns an Opener for the packets of NewSealer(secret).
func NewOpener(secret Secret) *Opener { return &Opener{secret: secret} }

// Open appends the plaintext to dst and returns it with the packet's full
// number, of which truncated is the low 32 bits. To decrypt in place, pass
// ciphertext[:0] as dst; a refused packet may then be overwritten. A refused
// packet changes nothing in the Opener.
func (o *Opener) Open(dst []byte, truncated uint32, header, ciphertext []byte) ([]byte, uint64, error) {
	number := o.expand(truncated)
	phase := number >> keyPhaseBits
	k := o.key
	if !k.serves(phase) {
		if k = o.other; !k.serves(phase) {
			k = newKey(o.secret, phase)
		}
	}
	binary.BigEndian.PutUint64(o.nonce[4:], number)
	plaintext, err := k.aead.Open(dst, o.nonce[:], ciphertext, header)
	if err != nil {
		return nil, 0, ErrForged
	}
	if number < o.floor || !o.window.ValidateCounter(number, math.MaxUint64) {
		return nil, 0, ErrReplayed
	}
	if !o.key.serves(phase) {
		o.key, o.other = k, o.key
	}
	o.next = max(o.next, number+1)
	return plaintext, number, nil
}

// Next returns one more than the highest number opened so far. A packet that
// was just opened is the newest yet if its number is Next()-1.
func (o *Opener) Next() uint64 { return o.next }

// expand returns the number nearest to o.next that ends in truncated.
func (o *Opener) expand(truncated uint32) uint64 {
	distance := int64(int32(truncated - uint32(o.next)))
	if number := int64(o.next) + distance; number >= 0 {
		return uint64(number)
	}
	return uint64(truncated)
}
