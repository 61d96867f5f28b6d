package pages

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"net"
	"time"

	quicgo "github.com/apernet/quic-go"

	"larchway.example/larchway/internal/cover"
)

// Listen serves the addresses to the public, and a cover site to everyone else. Of config, it sets the Seed.
// If that names no source of certificates, the site has a self-signed one.
func (s *Server) Listen(addr string, config cover.Config) (*cover.Server, error) {
	config.Seed = s.Service.Registrar().PagesSeed()
	if !config.ACME && !config.BehindProxy && config.CertFile == "" {
		cert, err := selfSigned(config, time.Now())
		if err != nil {
			return nil, err
		}
		config.Certificate = cert
	}
	site, err := cover.Open(config)
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		site.Close()
		return nil, err
	}
	if config.BehindProxy {
		return site.Serve(tcp, nil, s.Intercept)
	}
	udp, err := net.ListenPacket("udp", tcp.Addr().String())
	if err != nil {
		site.Close()
		return nil, errors.Join(err, tcp.Close())
	}
	return site.Serve(tcp, &quicgo.Transport{Conn: udp}, s.Intercept)
}

// selfSigned returns a certificate with the names that "openssl req -x509" proposes. The site must answer a visitor
// who names no host, so every scan sees it, and a relay's made-up chain would mark the machine. It is the same all year.
func selfSigned(config cover.Config, now time.Time) (*tls.Certificate, error) {
	const year, life = 365 * 24 * time.Hour, 10
	stream := config.Seed.Stream("self-signed")
	from := now.Truncate(year).Add(-time.Duration(stream.Uint64() % uint64(year)))
	serial := make([]byte, 20)
	_, _ = stream.Read(serial) // it never fails
	serial[0] &= 0x7f
	fields := &x509.Certificate{
		Subject:      pkix.Name{Country: []string{"AU"}, Province: []string{"Some-State"}, Organization: []string{"Internet Widgits Pty Ltd"}},
		SerialNumber: new(big.Int).SetBytes(serial), NotBefore: from, NotAfter: from.Add(life * year), BasicConstraintsValid: true, IsCA: true,
	}
	key := config.Seed.Key()
	der, err := x509.CreateCertificate(nil, fields, fields, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
