package fleet

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net/netip"
	"slices"
	"time"
)

// Credentials are an Identity as it is stored.
type Credentials struct {
	Seed        [32]byte // both private keys derive from it
	Certificate []byte   // a signed Certificate
	TLSLeaf     []byte   // X.509
	TLSRoot     []byte   // X.509, for the authority's own key
}

// An Identity is who a node is to the other nodes. It is safe to share.
type Identity struct {
	Authority   PublicKey
	Role        Role
	ID          NodeID
	NoiseKey    *ecdh.PrivateKey // X25519, for trunks and joins
	Certificate []byte           // binds NoiseKey to Role and ID; an exit's card
	Key         [32]byte         // see KeyOfNode

	leaf  tls.Certificate
	roots *x509.CertPool
	// familiar is as in WithFamiliar, or nil.
	familiar func(netip.Addr) bool
}

// DeriveKey returns the key for one use of a random seed.
func DeriveKey(seed [32]byte, use string) [32]byte {
	key, err := hkdf.Expand(sha256.New, seed[:], "larchway "+use, 32)
	if err != nil {
		panic(err) // only a length that HKDF cannot give fails
	}
	return [32]byte(key)
}

func nodeKeys(seed [32]byte) (*ecdh.PrivateKey, ed25519.PrivateKey, error) {
	noiseSeed, tlsSeed := DeriveKey(seed, "noise key"), DeriveKey(seed, "tls key")
	noiseKey, err := ecdh.X25519().NewPrivateKey(noiseSeed[:])
	return noiseKey, ed25519.NewKeyFromSeed(tlsSeed[:]), err
}

// KeyOfNode returns the public key that tells a node from another that was given its id. An
// exit's is in its record. A relay's record has none, so its key is the one that it shows in TLS.
func KeyOfNode(role Role, seed [32]byte) [32]byte {
	noiseKey, tlsKey, _ := nodeKeys(seed) // every 32 bytes are a key
	if role == RoleExit {
		return [32]byte(noiseKey.PublicKey().Bytes())
	}
	return [32]byte(tlsKey.Public().(ed25519.PublicKey))
}

// tlsName is the name in a node's X.509 certificate.
func tlsName(role Role, id NodeID) string { return fmt.Sprintf("%s-%d.larchway.invalid", role, id) }

// Issue certifies the keys that derive from seed.
func (s Signer) Issue(role Role, id NodeID, seed [32]byte) (Credentials, error) {
	return s.IssueUntil(never, role, id, seed)
}

// No handshake between nodes should fail over a clock, so their certificates do not expire.
var never = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// IssueUntil is Issue for a TLS certificate that expires.
func (s Signer) IssueUntil(expires time.Time, role Role, id NodeID, seed [32]byte) (Credentials, error) {
	noiseKey, tlsKey, err := nodeKeys(seed)
	if err != nil {
		return Credentials{}, err
	}
	template := func(serial int64, name string) *x509.Certificate {
		return &x509.Certificate{
			SerialNumber: big.NewInt(serial),
			Subject:      pkix.Name{CommonName: name},
			NotBefore:    time.Unix(0, 0),
			NotAfter:     never,
		}
	}
	root := template(1, "authority")
	root.IsCA, root.BasicConstraintsValid, root.KeyUsage = true, true, x509.KeyUsageCertSign
	leaf := template(int64(role)<<16|int64(id), role.String())
	leaf.DNSNames, leaf.NotAfter = []string{tlsName(role, id)}, expires
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

	key := ed25519.PrivateKey(s)
	rootDER, rootErr := x509.CreateCertificate(rand.Reader, root, root, key.Public(), key)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, root, tlsKey.Public(), key)
	return Credentials{
		Seed:        seed,
		Certificate: s.SignCertificate(Certificate{role, id, [32]byte(noiseKey.PublicKey().Bytes())}),
		TLSLeaf:     leafDER,
		TLSRoot:     rootDER,
	}, errors.Join(rootErr, leafErr)
}

// Identity checks that the credentials belong together and to role.
func (c Credentials) Identity(role Role) (*Identity, error) {
	root, err := x509.ParseCertificate(c.TLSRoot)
	if err != nil {
		return nil, err
	}
	rootKey, ok := root.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("the authority's key is not an Ed25519 key")
	}
	cert, err := PublicKey(rootKey).VerifyCertificate(c.Certificate, role)
	if err != nil {
		return nil, err
	}
	noiseKey, tlsKey, err := nodeKeys(c.Seed)
	if err != nil {
		return nil, err
	}
	if cert.Key != [32]byte(noiseKey.PublicKey().Bytes()) {
		return nil, errors.New("the private key does not match the certificate")
	}
	roots := x509.NewCertPool()
	roots.AddCert(root)
	return &Identity{
		Authority:   PublicKey(rootKey),
		Role:        role,
		ID:          cert.ID,
		NoiseKey:    noiseKey,
		Certificate: c.Certificate,
		Key:         KeyOfNode(role, c.Seed),
		leaf:        tls.Certificate{Certificate: [][]byte{c.TLSLeaf}, PrivateKey: tlsKey},
		roots:       roots,
	}, nil
}

// ServerTLS returns a configuration that admits only this network's nodes in
// the given roles. Whether one has been retired is left to the caller.
func (id *Identity) ServerTLS(roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              id.roots,
		SessionTicketsDisabled: true,
		// The certificate says what this is, so a stranger gets none, and cannot tell a right name from a wrong one.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if !id.knows(hello) {
				return nil, errors.New("the peer is a stranger, or asked for another server")
			}
			return &id.leaf, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if role, _ := PeerOf(state); !slices.Contains(roles, role) {
				return fmt.Errorf("this port is not for a peer in the role %s", role)
			}
			return nil
		},
	}
}

// ClientTLS returns a configuration that connects to one exit and no other.
func (id *Identity) ClientTLS(exit NodeID) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.leaf},
		RootCAs:      id.roots,
		ServerName:   tlsName(RoleExit, exit),
		NextProtos:   []string{id.knock(exit)},
	}
}

// PeerOf returns who is at the other end of a connection made with ServerTLS
// or ClientTLS, or zeros before the handshake.
func PeerOf(state tls.ConnectionState) (Role, NodeID) {
	if len(state.VerifiedChains) == 0 {
		return 0, 0
	}
	return holderOf(state.VerifiedChains[0][0])
}

func holderOf(leaf *x509.Certificate) (Role, NodeID) {
	serial := leaf.SerialNumber.Int64()
	return Role(serial >> 16), NodeID(serial)
}
