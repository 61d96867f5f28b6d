package cover

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/textfile"
)

// certificates is a source of the site's current certificate.
type certificates interface {
	get(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// shown is as Site.Certificate.
	shown() *tls.Certificate
}

func openCertificates(config Config) (certificates, error) {
	switch {
	case config.BehindProxy:
		return nil, nil
	case config.ACME:
		return openACME(config)
	case config.LocalAuthority:
		return newLocalAuthority(config), nil
	case config.CertFile != "":
		return newReloader(config.Log, func() (tls.Certificate, error) {
			cert, err := textfile.LoadKeyPair(config.CertFile, config.KeyFile)
			if err != nil {
				err = fmt.Errorf("the site's certificate %s and key %s: %w", config.CertFile, config.KeyFile, err)
			}
			return cert, err
		})
	}
	chain, err := newReloader(config.Log, func() (tls.Certificate, error) {
		return madeUpChain(config.Seed, config.Name, time.Now())
	})
	return leafForSmallHellos{chain}, err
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

func (r *reloader) shown() *tls.Certificate {
	cert, _ := r.get(nil) // it always has one
	return cert
}
