package carrier

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// A Pin is the start of the SHA-256 of a certificate's public key. Finding
// another key for a given pin takes 2^128 tries, and invites stay short.
type Pin = [16]byte

// PinOf returns the pin of a DER-encoded SubjectPublicKeyInfo.
func PinOf(publicKeyInfo []byte) Pin {
	sum := sha256.Sum256(publicKeyInfo)
	return Pin(sum[:len(Pin{})])
}

// A Fingerprint names the browser whose hello a tls carrier sends. A client
// treats one that it does not know as Chrome. The quic carrier has only Chrome's.
type Fingerprint uint8

// The fingerprints. Their numbers are stored in invites and never change.
const (
	Chrome Fingerprint = iota
	Firefox
	Safari
	Edge
	IOS
)

var fingerprintNames = []string{"chrome", "firefox", "safari", "edge", "ios"}

func (f Fingerprint) String() string {
	if int(f) < len(fingerprintNames) {
		return fingerprintNames[f]
	}
	return fmt.Sprintf("fingerprint(%d)", uint8(f))
}

// MarshalText writes the fingerprint's name.
func (f Fingerprint) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText reads a fingerprint's name.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	i := slices.Index(fingerprintNames, string(text))
	if i < 0 {
		return fmt.Errorf("unknown fingerprint %q: want one of %s", text, strings.Join(fingerprintNames, ", "))
	}
	*f = Fingerprint(i)
	return nil
}

// Padding is the most bytes that are added to a short message, in either
// direction. Zero adds none.
type Padding uint8

// DefaultPadding costs a short message 12 bytes on average.
const DefaultPadding Padding = 24

// shortPayload is the size from which messages go unpadded. Those are bulk data,
// and equal sizes let the kernel send many in one call, as it does for real QUIC.
const shortPayload = 1000

// For draws the padding for a payload of n bytes.
func (p Padding) For(n int) int {
	if p == 0 || n >= shortPayload {
		return 0
	}
	return rand.IntN(int(p) + 1)
}
