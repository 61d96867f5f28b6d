package cover

import (
	"crypto/sha1" //nolint:gosec // it only names keys, as RFC 5280 proposes
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/cover/identity"
)

// A site that browsers open by its IP address must answer every scan. So it shows what a Caddy server does that issues
// its own certificates on demand. These are that server's names and periods. See journal/the-short-address.md.
const (
	localIssuerName = "Caddy Local Authority - ECC Intermediate"
	localRootName   = "Caddy Local Authority - %d ECC Root"

	localLeafLife, localLeafRenewal     = 12 * time.Hour, 8 * time.Hour
	localIssuerLife, localIssuerRenewal = 7 * day, 134 * time.Hour
	// The root is said to be from one of these years. Caddy's lasts for ten.
	localRootFirstYear, localRootYears = 2024, 3

	// maxLocalLeaves bounds what visitors can make the site remember, by asking for new names.
	maxLocalLeaves = 1024
)

// A localAuthority issues a certificate for the name in each hello, or else for the address that it came to.
// Its root has the seed's key, which clients pin. Every other certificate has a new one.
type localAuthority struct {
	seed identity.Seed
	name string

	mu     sync.Mutex
	leaves map[string]*tls.Certificate
}

func newLocalAuthority(config Config) *localAuthority {
	return &localAuthority{seed: config.Seed, name: strings.ToLower(config.Name), leaves: map[string]*tls.Certificate{}}
}

func (a *localAuthority) get(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	name := strings.ToLower(hello.ServerName)
	if name == "" {
		at, _ := netip.ParseAddrPort(hello.Conn.LocalAddr().String()) // a TCP socket's always parses
		name = at.Addr().WithZone("").String()
	}
	return a.leaf(name)
}

func (a *localAuthority) shown() *tls.Certificate {
	cert, _ := a.leaf(a.name) // nil stands for none
	return cert
}

func (a *localAuthority) leaf(name string) (*tls.Certificate, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if cert := a.leaves[name]; cert != nil && now.Sub(cert.Leaf.NotBefore) < localLeafRenewal {
		return cert, nil
	}
	cert, err := a.issue(name, now)
	if err != nil {
		return nil, fmt.Errorf("make a certificate for %q: %w", name, err)
	}
	if len(a.leaves) >= maxLocalLeaves {
		clear(a.leaves)
	}
	a.leaves[name] = cert
	return cert, nil
}

func (a *localAuthority) issue(name string, now time.Time) (*tls.Certificate, error) {
	dates := rand.New(a.seed.Stream("local authority"))
	installed := time.Date(localRootFirstYear+dates.IntN(localRootYears), 1, 1, 0, 0, 0, 0, time.UTC)
	renewed := newSchedule(dates, localIssuerRenewal).latest(now)
	rootSeed, issuerSeed, leafSeed := a.seed, a.seedOf("issuer", renewed), a.seedOf("leaf "+name, now)

	root := localFields(rootSeed, installed, 0)
	root.Subject = pkix.Name{CommonName: fmt.Sprintf(localRootName, installed.Year())}

	issuer := localFields(issuerSeed, renewed, localIssuerLife)
	issuer.Subject = pkix.Name{CommonName: localIssuerName}
	issuer.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	issuer.BasicConstraintsValid, issuer.IsCA, issuer.MaxPathLenZero = true, true, true

	leaf := localFields(leafSeed, now, localLeafLife)
	leaf.KeyUsage = x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if ip := net.ParseIP(name); ip != nil {
		leaf.IPAddresses = []net.IP{ip}
	} else {
		leaf.DNSNames = []string{name}
	}

	issuerDER, err := x509.CreateCertificate(nil, issuer, root, issuerSeed.Key().Public(), rootSeed.Key())
	if err != nil {
		return nil, err
	}
	leafDER, err := x509.CreateCertificate(nil, leaf, issuer, leafSeed.Key().Public(), issuerSeed.Key())
	return &tls.Certificate{Certificate: [][]byte{leafDER, issuerDER}, PrivateKey: leafSeed.Key(), Leaf: leaf}, err
}

func (a *localAuthority) seedOf(part string, issued time.Time) (seed identity.Seed) {
	_, _ = a.seed.Stream(fmt.Sprint("local ", part, " ", issued.Unix())).Read(seed[:]) // it never fails
	return seed
}

// localFields returns what all three certificates have.
func localFields(own identity.Seed, from time.Time, life time.Duration) *x509.Certificate {
	serial := make([]byte, 16)
	_, _ = own.Stream("serial").Read(serial) // it never fails
	point, _ := own.Key().PublicKey.Bytes()  // P-256 always encodes
	id := sha1.Sum(point)                    //nolint:gosec // see the import
	return &x509.Certificate{SerialNumber: new(big.Int).SetBytes(serial), NotBefore: from, NotAfter: from.Add(life), SubjectKeyId: id[:]}
}
