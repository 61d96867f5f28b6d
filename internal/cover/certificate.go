package cover

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/internal/cover/identity"
)

// certificates is a source of the site's current certificate.
type certificates interface {
	get(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// leaf is as Site.Leaf.
	leaf() *x509.Certificate
}

func openCertificates(config Config) (certificates, error) {
	switch {
	case config.BehindProxy:
		return nil, nil
	case config.ACME:
		return openACME(config)
	case config.CertFile != "":
		return newReloader(config.Log, func() (tls.Certificate, error) {
			cert, err := tls.LoadX509KeyPair(config.CertFile, config.KeyFile)
			if err != nil {
				err = fmt.Errorf("the site's certificate %s and key %s: %w", config.CertFile, config.KeyFile, err)
			}
			return cert, err
		})
	}
	return newReloader(config.Log, func() (tls.Certificate, error) {
		return selfSigned(config.Seed, config.Name, time.Now())
	})
}

const reloadPeriod = time.Minute

// A reloader loads a certificate again now and then, so that a renewal needs no
// restart. If that fails, it keeps the one that it has.
type reloader struct {
	load func() (tls.Certificate, error)
	log  *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	loaded  time.Time
}

func newReloader(log *slog.Logger, load func() (tls.Certificate, error)) (certificates, error) {
	cert, err := load()
	if err != nil {
		return nil, err
	}
	return &reloader{load: load, log: log, current: &cert, loaded: time.Now()}, nil
}

func (r *reloader) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.loaded) >= reloadPeriod {
		r.loaded = time.Now()
		if cert, err := r.load(); err != nil {
			r.log.Warn("keeping the old certificate", "error", err)
		} else {
			r.current = &cert
		}
	}
	return r.current, nil
}

func (r *reloader) leaf() *x509.Certificate {
	cert, _ := r.get(nil) // it always has one
	return cert.Leaf
}

// selfSigned returns a small certificate that is valid at now. The seed sets
// its dates, its serial number and which optional fields it has. It is the same
// bytes after a restart, and its successors have the same key.
func selfSigned(seed identity.Seed, name string, now time.Time) (tls.Certificate, error) {
	const day = 24 * time.Hour
	r := rand.New(seed.Stream("certificate"))
	life := day * time.Duration(pick(r, 90, 180, 365, 366, 397, 730, 825, 1095, 1825, 3650))
	// Certificates follow each other at half their life, from a random instant.
	offset := time.Duration(r.Int64N(int64(life/time.Second))) * time.Second
	start := now.Add(-offset - time.Hour).Truncate(life / 2).Add(offset)

	serial := make([]byte, 8+r.IntN(12))
	_, _ = seed.Stream(fmt.Sprint("serial ", start.Unix())).Read(serial)
	template := &x509.Certificate{
		SerialNumber:          new(big.Int).SetBytes(serial),
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             start,
		NotAfter:              start.Add(life),
		KeyUsage:              pick(r, 0, x509.KeyUsageDigitalSignature),
		ExtKeyUsage:           pick(r, nil, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}),
		BasicConstraintsValid: pick(r, true, false),
		SignatureAlgorithm:    pick(r, x509.ECDSAWithSHA256, x509.ECDSAWithSHA256, x509.ECDSAWithSHA384),
	}
	if ip := net.ParseIP(name); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{name}
	}
	key := seed.Key()
	// With no source of randomness, the signature is that of RFC 6979.
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("make a certificate for %q: %w", name, err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}
