package cover

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/identity"
)

const day = 24 * time.Hour

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// A schedule is a series of evenly spaced instants, which needs nothing stored.
type schedule struct{ period, offset time.Duration }

func newSchedule(r *rand.Rand, period time.Duration) schedule {
	return schedule{period, time.Duration(r.Int64N(int64(period/time.Second))) * time.Second}
}

// latest returns the last instant that is at least an hour before now.
func (s schedule) latest(now time.Time) time.Time {
	return now.Add(-s.offset - time.Hour).Truncate(s.period).Add(s.offset)
}

// madeUpChain returns a leaf, an issuer and a root that are valid at now, like those of a firm's own
// authority. Together they are as long as a public authority's ECDSA chain, which anyone on the path can see.
// Like such a chain it ends in a root that an older one has signed, since no server sends a root that signs itself.
// The seed sets their names, dates and optional fields.
// They are the same bytes after a restart, and the leaf's successors have the same key.
func madeUpChain(seed identity.Seed, name string, now time.Time) (tls.Certificate, error) {
	stream := seed.Stream("certificate")
	var rootSeed, issuerSeed, olderSeed identity.Seed
	_, _ = stream.Read(rootSeed[:])
	_, _ = stream.Read(issuerSeed[:])
	_, _ = stream.Read(olderSeed[:])
	r := rand.New(stream)
	root, issuer, leaf := madeUpFields(r, rootSeed.Name(), name)
	older := &x509.Certificate{Subject: root.Subject}
	older.Subject.CommonName += pick(r, " 1", " G1", " R1", " X1", " A")

	// Certificates follow each other at half their life, so each outlasts those that it signs.
	lives := []int{pick(r, 90, 180, 365, 366, 397, 730, 825), pick(r, 1825, 1826, 3650), pick(r, 7300, 7305, 9125)}
	serial := make([]byte, 8+r.IntN(12))
	for i, c := range []*x509.Certificate{leaf, issuer, root} {
		life := day * time.Duration(lives[i])
		now = newSchedule(r, life/2).latest(now)
		_, _ = seed.Stream(fmt.Sprint("serial ", now.Unix())).Read(serial)
		c.NotBefore, c.NotAfter, c.SerialNumber = now, now.Add(life), new(big.Int).SetBytes(serial)
	}

	chain := tls.Certificate{PrivateKey: seed.Key()}
	for _, link := range []struct {
		subject, signer       *x509.Certificate
		subjectKey, signerKey identity.Seed
	}{{leaf, issuer, seed, issuerSeed}, {issuer, root, issuerSeed, rootSeed}, {root, older, rootSeed, olderSeed}} {
		// With no source of randomness, the signature is that of RFC 6979.
		der, err := x509.CreateCertificate(nil, link.subject, link.signer, link.subjectKey.Key().Public(), link.signerKey.Key())
		if err != nil {
			return chain, fmt.Errorf("make a certificate for %q: %w", name, err)
		}
		chain.Certificate = append(chain.Certificate, der)
	}
	return chain, nil
}

// madeUpFields returns all but the dates and keys of a chain for name, from a firm with that site.
func madeUpFields(r *rand.Rand, site, name string) (root, issuer, leaf *x509.Certificate) {
	var firm string
	for label := range strings.SplitSeq(site, ".") {
		if len(label) >= len(firm) {
			firm = strings.ToUpper(label[:1]) + label[1:]
		}
	}
	owner := pkix.Name{
		Country:      []string{pick(r, "US", "US", "DE", "GB", "NL", "FR", "SE", "CH", "CA")},
		Organization: []string{firm + pick(r, "", " Inc.", " Ltd", " LLC", " Group", " Systems")},
	}
	files := "http://" + site + pick(r, "/", "/pki/", "/ca/", "/certs/")
	revokes, links := r.IntN(3) > 0, r.IntN(3) > 0
	issuedBy := func(signer string) *x509.Certificate {
		c := &x509.Certificate{Subject: owner, BasicConstraintsValid: true, IsCA: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign}
		for range 20 {
			c.SubjectKeyId = append(c.SubjectKeyId, byte(r.Uint32()))
		}
		if signer != "" && revokes {
			c.CRLDistributionPoints = []string{files + signer + ".crl"}
		}
		if signer != "" && links {
			c.IssuingCertificateURL = []string{files + signer + ".crt"}
		}
		return c
	}
	generation := fmt.Sprint(pick(r, "G", "E", "R", "CA"), 1+r.IntN(4))
	root, issuer, leaf = issuedBy(""), issuedBy(pick(r, "root", "ca", "rootca")), issuedBy(strings.ToLower(generation))
	root.Subject.CommonName = firm + pick(r, " Root CA", " Root", " ECC Root CA", " Root Authority")
	issuer.Subject.CommonName, issuer.MaxPathLenZero = firm+pick(r, " ", " Issuing ", " TLS ", " Server ", " Intermediate ")+generation, true
	leaf.Subject, leaf.IsCA = pkix.Name{CommonName: name}, false
	leaf.KeyUsage, leaf.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}[:1+r.IntN(2)]
	if ip := net.ParseIP(name); ip != nil {
		leaf.IPAddresses = []net.IP{ip}
	} else {
		leaf.DNSNames = []string{name}
	}
	return root, issuer, leaf
}

// leafForSmallHellos leaves the made-up authorities out for a carrier that is short of
// allowance. Its hello is no browser's, so their length would hide nothing.
type leafForSmallHellos struct{ certificates }

func (c leafForSmallHellos) get(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	chain, err := c.certificates.get(hello)
	if err == nil && carrier.IsSmallHello(hello) {
		chain = &tls.Certificate{Certificate: chain.Certificate[:1], PrivateKey: chain.PrivateKey}
	}
	return chain, err
}
