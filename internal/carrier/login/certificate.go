package login

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// Verifier returns the VerifyPeerCertificate function for a dial to t. It does
// the whole check, so the TLS library's own must be turned off.
func Verifier(t carrier.Target, roots *x509.CertPool) func([][]byte, [][]*x509.Certificate) error {
	return func(chain [][]byte, _ [][]*x509.Certificate) error {
		if err := verifyChain(chain, t, roots); err != nil {
			return fmt.Errorf("%w: %w", carrier.ErrCertificate, err)
		}
		return nil
	}
}

func verifyChain(chain [][]byte, t carrier.Target, roots *x509.CertPool) error {
	if t.AnyCertificate {
		return nil
	}
	if len(chain) == 0 {
		return errors.New("it sent none")
	}
	leaf, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return err
	}
	if t.Pin != (carrier.Pin{}) {
		if carrier.PinOf(leaf.RawSubjectPublicKeyInfo) != t.Pin && !hasPinnedRoot(leaf, chain[1:], t.Pin) {
			return errors.New("its key does not match the pin")
		}
		return nil
	}
	// A device that has lost its clock shows a date long past. The relay's record then has a better one.
	now := time.Now()
	if now.Before(leaf.NotBefore) {
		now = time.Unix(0, int64(t.Dated))
	}
	if now.After(leaf.NotAfter) {
		return fmt.Errorf("it expired on %s, and the date seems to be %s", leaf.NotAfter.Format(time.DateOnly), now.Format(time.DateOnly))
	}
	intermediates := x509.NewCertPool()
	for _, der := range chain[1:] {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return err
		}
		intermediates.AddCert(cert)
	}
	// A device whose clock is behind must still get online, though an issuer
	// is younger than its date. So the middle of the leaf's life will do too.
	if now.Before(leaf.NotBefore) {
		now = leaf.NotBefore
	}
	for _, at := range []time.Time{now, leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)} {
		if _, err = leaf.Verify(x509.VerifyOptions{DNSName: ServerName(t), Roots: roots, Intermediates: intermediates, CurrentTime: at}); err == nil {
			break
		}
	}
	return err
}
