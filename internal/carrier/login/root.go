package login

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"math/big"
	"slices"

	"larchway.example/larchway/internal/carrier"
)

// hasPinnedRoot reports whether the pinned key has signed the certificate that issued the leaf.
//
// A site that poses as Caddy changes both of the keys that it shows, and like Caddy does not send its root.
// But an ECDSA signature reveals the key that made it. See journal/the-short-address.md.
func hasPinnedRoot(leaf *x509.Certificate, rest [][]byte, pin carrier.Pin) bool {
	if len(rest) != 1 {
		return false
	}
	issuer, err := x509.ParseCertificate(rest[0])
	if err != nil || issuer.SignatureAlgorithm != x509.ECDSAWithSHA256 || leaf.CheckSignatureFrom(issuer) != nil {
		return false
	}
	digest := sha256.Sum256(issuer.RawTBSCertificate)
	return slices.ContainsFunc(signers(digest[:], issuer.Signature), func(key *ecdsa.PublicKey) bool {
		info, err := x509.MarshalPKIXPublicKey(key)
		return err == nil && carrier.PinOf(info) == pin && ecdsa.VerifyASN1(key, digest[:], issuer.Signature)
	})
}

// signers returns the two P-256 keys that could have made a signature (SEC 1, section 4.1.6).
//
//nolint:staticcheck // the standard library has no other arithmetic on points, and all of this is public
func signers(digest, signature []byte) (keys []*ecdsa.PublicKey) {
	var sig struct{ R, S *big.Int }
	curve := elliptic.P256()
	order := curve.Params().N
	inRange := func(n *big.Int) bool { return n.Sign() > 0 && n.Cmp(order) < 0 }
	if _, err := asn1.Unmarshal(signature, &sig); err != nil || !inRange(sig.R) || !inRange(sig.S) {
		return nil
	}
	overR := func(n *big.Int) []byte {
		n = new(big.Int).Mul(n, new(big.Int).ModInverse(sig.R, order))
		return n.Mod(n, order).Bytes()
	}
	// The key is (s·R − digest·G) / r, where R is either of the points whose x is r.
	gx, gy := curve.ScalarBaseMult(overR(new(big.Int).Neg(new(big.Int).SetBytes(digest))))
	for _, parity := range []byte{2, 3} {
		x, y := elliptic.UnmarshalCompressed(curve, append([]byte{parity}, sig.R.FillBytes(make([]byte, 32))...))
		if x == nil {
			return nil
		}
		x, y = curve.ScalarMult(x, y, overR(sig.S))
		x, y = curve.Add(x, y, gx, gy)
		if curve.IsOnCurve(x, y) {
			keys = append(keys, &ecdsa.PublicKey{Curve: curve, X: x, Y: y})
		}
	}
	return keys
}
