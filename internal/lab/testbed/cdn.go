package testbed

import (
	"context"
	"path/filepath"

	"larchway.example/larchway/internal/lab/cdn"
)

// startCDN puts a proxy where a site's relay would listen, and returns the flags of a relay behind it.
func (b *Bed) startCDN(ctx context.Context, s Site) (flags []string, err error) {
	name, behind := s.Name+".cdn", s.Endpoint(8080)
	dir := filepath.Join(b.Dir, name)
	cmd, err := b.config.CDN.Command(dir, s.Listen, behind)
	if err != nil {
		return nil, err
	}
	proxy, err := s.Spawn(name, cmd)
	if err != nil {
		return nil, err
	}
	flags = []string{"--behind-proxy", "--listen", behind.String(), "--server-name", cdn.ServerName, "--pin-cert", filepath.Join(dir, cdn.CertFile)}
	if !b.config.CDN.WebSockets {
		flags = append(flags, "--cdn-host", cdn.Host)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return flags, proxy.Await(ctx, func() error { return s.listens(ctx, s.Listen) })
}
