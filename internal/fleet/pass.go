package fleet

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Exits refuse their clients the addresses of all exits. A pass shows that a stream to one exit's
// control port is the operator's. It rides in the TLS hello as names of protocols (ALPN), which the
// control port ignores, so the operator need not know whether a tunnel lies on the way.
// It is signed with the key of the operator's certificate:
//
//	exit (2) | Unix seconds (8) | nonce (16) | the operator's X.509 certificate
const (
	forPass purpose = "operator's pass"

	// passLife allows for clocks that differ.
	passLife    = time.Hour
	maxProtocol = 255
)

// A PassID tells one pass from all others.
type PassID [16]byte

// Pass returns a fresh pass to an exit's control port, as a hello's protocols.
// It is masked, since the certificate names the product.
func (id *Identity) Pass(exit NodeID, now time.Time) (protocols []string) {
	masked := append(make([]byte, aes.BlockSize), id.signPass(exit, now)...)
	rand.Read(masked[:aes.BlockSize])
	id.maskPass(masked)
	return asProtocols(masked)
}

// PlainPass is Pass for exits of release 0.5 and earlier.
func (id *Identity) PlainPass(exit NodeID, now time.Time) (protocols []string) {
	return asProtocols(id.signPass(exit, now))
}

// maskPass masks or unmasks what follows a random block, under a key that those know who know the authority's.
func (id *Identity) maskPass(pass []byte) (rest []byte) {
	if len(pass) < aes.BlockSize {
		return nil
	}
	block, _ := aes.NewCipher(new(DeriveKey(id.Authority, "pass mask"))[:]) // the key has the right length
	rest = pass[aes.BlockSize:]
	cipher.NewCTR(block, pass[:aes.BlockSize]).XORKeyStream(rest, rest)
	return rest
}

func asProtocols(pass []byte) (protocols []string) {
	for part := range slices.Chunk(pass, maxProtocol) {
		protocols = append(protocols, string(part))
	}
	return protocols
}

func (id *Identity) signPass(exit NodeID, now time.Time) []byte {
	var nonce PassID
	rand.Read(nonce[:])
	return Signer(id.leaf.PrivateKey.(ed25519.PrivateKey)).sign(forPass, func(b *cryptobyte.Builder) {
		b.AddUint16(exit)
		b.AddUint64(uint64(now.Unix()))
		b.AddBytes(nonce[:])
		b.AddBytes(id.leaf.Certificate[0])
	})
}

// ErrPassTime marks a pass that is the operator's, but not of this hour.
var ErrPassTime = errors.New("the operator's clock and this exit's differ by over an hour")

// VerifyPass checks that a hello's protocols are a pass of this network's operator to an exit.
// Whether it has been shown before is left to the caller.
func (id *Identity) VerifyPass(protocols []string, exit NodeID, now time.Time) (nonce PassID, err error) {
	pass := strings.Join(protocols, "")
	if nonce, err = id.verifyPass(id.maskPass([]byte(pass)), exit, now); err == nil || errors.Is(err, ErrPassTime) {
		return nonce, err
	}
	return id.verifyPass([]byte(pass), exit, now)
}

func (id *Identity) verifyPass(signed []byte, exit NodeID, now time.Time) (nonce PassID, err error) {
	body, err := unwrap(forPass, signed)
	var to NodeID
	var made uint64
	if err != nil || !body.ReadUint16(&to) || !body.ReadUint64(&made) || !body.CopyBytes(nonce[:]) || to != exit {
		return nonce, forPass.wrap(errMalformed)
	}
	leaf, err := x509.ParseCertificate(body)
	if err == nil {
		_, err = leaf.Verify(x509.VerifyOptions{Roots: id.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	}
	if err != nil {
		return nonce, forPass.wrap(err)
	}
	key, ok := leaf.PublicKey.(ed25519.PublicKey)
	if role, _ := holderOf(leaf); !ok || role != RoleOperator {
		return nonce, fmt.Errorf("a pass in the role %s", role)
	}
	if _, err := PublicKey(key).open(forPass, signed); err != nil {
		return nonce, err
	}
	if now.Sub(time.Unix(int64(made), 0)).Abs() > passLife {
		return nonce, ErrPassTime
	}
	return nonce, nil
}
