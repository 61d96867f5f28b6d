package cover

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// A hidden site shows a scan of addresses just what any Caddy server does: an alert for a hello
// with a name that it does not serve, or with none, and a redirect on port 80.

var errUnknownName = errors.New("no certificate for that name")

// certificate returns the one for a hello. An error reaches the visitor as TLS's internal error, as Caddy's does.
func (s *Site) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if s.Hidden() && !s.serves(strings.ToLower(hello.ServerName)) && !s.isChallenge(hello) {
		return nil, errUnknownName
	}
	if s.forAddress != nil && hello.ServerName == "" {
		return s.forAddress.get(hello)
	}
	return s.certificates.get(hello)
}

// isChallenge reports that an authority is checking the site's IP address, for which it sends a name under arpa (RFC 8738).
func (s *Site) isChallenge(hello *tls.ClientHelloInfo) bool {
	if _, asks := s.certificates.(*acmeCertificates); !asks || net.ParseIP(s.name) == nil {
		return false
	}
	return strings.HasSuffix(hello.ServerName, ".arpa") && slices.Equal(hello.SupportedProtos, []string{acmeProtocol})
}

// Hidden reports whether the site answers only to its own names.
func (s *Site) Hidden() bool { return s.otherNames != nil && s.certificates != nil }

func (s *Site) hasLocalAuthority() bool {
	_, has := s.certificates.(*localAuthority)
	return has
}

// posesAsCaddy reports whether the site takes names as that server would, and so can give its name.
func (s *Site) posesAsCaddy() bool { return s.Hidden() || s.hasLocalAuthority() }

// negotiateAsCaddy takes just the protocols, curves and ciphers that Caddy does. Some are judged before a hello's name is.
func negotiateAsCaddy(config *tls.Config) {
	config.NextProtos = append(config.NextProtos, "acme-tls/1")
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}
	config.CipherSuites = []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
		tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
		tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
	}
}

func (s *Site) serves(name string) bool {
	if name == "" {
		return net.ParseIP(s.name) != nil // a hello cannot name an address
	}
	if strings.EqualFold(name, s.name) || s.otherNames(name) {
		return true
	}
	cert := s.Certificate()
	return cert != nil && cert.Leaf != nil && cert.Leaf.VerifyHostname(name) == nil
}

// Redirect sends the visitors of a listener for plain HTTP on to the site, until the server is closed.
func (s *Server) Redirect(plain net.Listener) {
	s.serving.Go(func() { _ = s.redirects.Serve(plain) })
}

func redirectToHTTPS(w http.ResponseWriter, r *http.Request) {
	host := (&url.URL{Host: r.Host}).Hostname()
	if strings.Contains(host, ":") {
		host = "[" + host + "]"
	}
	w.Header().Set("Connection", "close")
	w.Header().Set("Location", "https://"+host+r.URL.RequestURI())
	w.Header().Set("Server", serverName)
	w.WriteHeader(http.StatusPermanentRedirect)
}
