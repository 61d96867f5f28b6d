package pages

import (
	"errors"
	"net"

	quicgo "github.com/apernet/quic-go"

	"larchway.example/larchway/internal/cover"
)

// Listen serves the addresses to the public, and a cover site to everyone else. Of config, it sets the Seed.
// If that names no source of certificates, the site issues its own.
func (s *Server) Listen(addr string, config cover.Config) (*cover.Server, error) {
	config.Seed = s.Service.Registrar().PagesSeed()
	config.LocalAuthority = !config.ACME && !config.BehindProxy && config.CertFile == ""
	// Links from before the pages had a name pin the site's own certificates.
	config.LocalForAddress = config.ACME && net.ParseIP(config.Name) == nil
	site, err := cover.Open(config)
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		site.Close()
		return nil, err
	}
	if config.BehindProxy || config.LocalAuthority {
		return site.Serve(tcp, nil, s.Intercept)
	}
	udp, err := net.ListenPacket("udp", tcp.Addr().String())
	if err != nil {
		site.Close()
		return nil, errors.Join(err, tcp.Close())
	}
	return site.Serve(tcp, &quicgo.Transport{Conn: udp}, s.Intercept)
}
