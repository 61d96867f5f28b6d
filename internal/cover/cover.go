// Package cover is the web site that a relay shows to everyone: an ordinary
// server for HTTP/1.1, HTTP/2 and HTTP/3 with one TLS configuration. It knows
// nothing of carriers, which only get first refusal of each request.
package cover

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/cover/identity"
)

// Config describes a site. Only Seed is required.
type Config struct {
	// Seed makes up whatever the other fields leave out.
	Seed identity.Seed
	// Name is the site's host name.
	Name string

	// OtherNames, if not nil, hides the site from scans. It then answers only to Name, to the names in its
	// certificate, and to those in lower case for which this reports true.
	OtherNames func(name string) bool

	// Dir is a folder to serve, and Proxy the URL of a site to pass requests
	// to. At most one may be set.
	Dir, Proxy string

	// CertFile and KeyFile are PEM files, which are read again when they change.
	CertFile, KeyFile string
	// LocalAuthority is for a site that must answer to its IP address, and so to every scan. In place of a
	// made-up chain it shows those of Caddy's own authority, and it greets visitors as that server does.
	LocalAuthority bool
	// LocalForAddress shows those to visitors who give no name, and the site's other certificate to the rest.
	LocalForAddress bool

	// ACME gets and renews a certificate for Name by the TLS-ALPN challenge,
	// and accepts the authority's terms. It needs StateDir.
	ACME      bool
	ACMEEmail string
	// ACMEDirectory is the authority's URL, by default Let's Encrypt's, and
	// ACMERoots a PEM file of the roots by which to check that URL's certificate.
	ACMEDirectory, ACMERoots string
	StateDir                 string
	// ACMECheck is how often to see whether a renewal is due; by default, 10 minutes.
	ACMECheck time.Duration

	// BehindProxy serves plain HTTP, for a reverse proxy that holds the certificate.
	BehindProxy bool

	// AsHead, if not nil, decides when the work begins that writes in StateDir.
	AsHead func(begin func())

	// Shares, if not nil, gets the tables that visitors share.
	Shares *share.Registry
	// Log gets news of certificates, and nothing about visitors. It may be nil.
	Log *slog.Logger
}

func (c Config) check() error {
	switch {
	case c.Seed == identity.Seed{}:
		return errors.New("the site has no seed")
	case c.Dir != "" && c.Proxy != "":
		return errors.New("a site is either a folder or a proxy, not both")
	case (c.CertFile == "") != (c.KeyFile == ""):
		return errors.New("a certificate file and its key file go together")
	case c.ACME && c.CertFile != "":
		return errors.New("a certificate comes either from ACME or from files, not both")
	case c.BehindProxy && (c.ACME || c.CertFile != ""):
		return errors.New("behind a proxy, the certificate is the proxy's")
	case c.ACME && c.Name == "":
		return errors.New("ACME needs the site's real name")
	case c.ACME && c.StateDir == "":
		return errors.New("ACME needs a state folder")
	}
	return nil
}

// A Site is content and a certificate, ready to be served.
type Site struct {
	name         string
	otherNames   func(string) bool
	content      http.Handler
	certificates certificates    // nil behind a proxy
	forAddress   *localAuthority // nil without LocalForAddress
	shares       *share.Registry
}

// Open checks the configuration and loads what it names.
func Open(config Config) (*Site, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	config.Name = cmp.Or(config.Name, config.Seed.Name())
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.AsHead == nil {
		config.AsHead = func(begin func()) { begin() }
	}
	content, err := openContent(config)
	if err != nil {
		return nil, err
	}
	site := &Site{name: config.Name, otherNames: config.OtherNames, content: content, shares: config.Shares}
	if config.LocalForAddress {
		site.forAddress = newLocalAuthority(config)
	}
	site.certificates, err = openCertificates(config)
	if err != nil {
		site.Close()
		return nil, err
	}
	return site, nil
}

// Fault says why every handshake fails, if the site has yet to get a certificate.
func (s *Site) Fault() error {
	if acme, ok := s.certificates.(*acmeCertificates); ok {
		return acme.fault()
	}
	return nil
}

// Certificate returns the one that visitors are shown, or nil if that is missing or a proxy's. A generated one has no Leaf.
func (s *Site) Certificate() *tls.Certificate {
	if s.certificates == nil {
		return nil
	}
	return s.certificates.shown()
}

// Close frees a site that was never served.
func (s *Site) Close() {
	for _, part := range []any{s.content, s.certificates} {
		if closer, ok := part.(io.Closer); ok {
			closer.Close()
		}
	}
}
