// Package identity derives a relay's default name, key and certificate from one
// seed, so that the operator's tools can compute the pin and the relay can serve
// the same certificate after every restart with nothing else stored.
package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"math/rand/v2"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
)

// A Seed is random, and known only to one relay and its operator.
type Seed [32]byte

// Stream returns the seed's endless, unpredictable bytes for one purpose.
func (s Seed) Stream(purpose string) *rand.ChaCha8 {
	return rand.NewChaCha8(seal.Derive(s, "cover "+purpose))
}

// Key returns the relay's TLS key. P-256 is the smallest that browsers accept.
func (s Seed) Key() *ecdsa.PrivateKey {
	stream := s.Stream("key")
	for {
		var raw [32]byte
		_, _ = stream.Read(raw[:]) // never fails
		// One draw in 2^32 is out of the curve's range.
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), raw[:]); err == nil {
			return key
		}
	}
}

// Pin returns the pin by which clients recognise Key.
func (s Seed) Pin() carrier.Pin {
	info, _ := x509.MarshalPKIXPublicKey(s.Key().Public()) // P-256 always encodes
	return carrier.PinOf(info)
}
