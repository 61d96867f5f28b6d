package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/cover"
	"larchway.example/larchway/internal/fleet/service/pages"
)

// pagesFlags defines those of "accounts serve" for the public port. Once they are parsed, the function that it returns opens that.
func pagesFlags(cmd *cobra.Command) func(*pages.Server, *slog.Logger) (stop func(), err error) {
	var site cover.Config
	f := cmd.Flags()
	listen := f.String("pages-listen", "", "also serve the accounts' short addresses, and no API, at this `address`; by default with a self-signed certificate")
	f.StringVar(&site.CertFile, "pages-cert", "", "a PEM `file` with the pages' certificate chain")
	f.StringVar(&site.KeyFile, "pages-key", "", "a PEM `file` with its private key")
	acmeName := f.String("pages-acme", "", "get the pages a certificate for this `name` from Let's Encrypt, and accept its terms; that needs port 443")
	f.BoolVar(&site.BehindProxy, "pages-behind-proxy", false, "serve the pages as plain HTTP on loopback, for a proxy that ends TLS")
	f.StringVar(&site.Dir, "pages-site-dir", "", "a `folder` to serve for every other path, in place of an empty site")
	f.StringVar(&site.Proxy, "pages-site-proxy", "", "the `URL` of a site to serve for every other path")
	f.StringVar(&site.StateDir, "pages-state", "", "the `folder` for the certificate of --pages-acme (default: \"pages\" beside the key, or in NET)")
	return func(addresses *pages.Server, log *slog.Logger) (func(), error) {
		others := []string{"pages-cert", "pages-key", "pages-acme", "pages-behind-proxy", "pages-site-dir", "pages-site-proxy"}
		if *listen == "" && slices.ContainsFunc(others, f.Changed) {
			return nil, errors.New("the flags for pages need --pages-listen")
		} else if *listen == "" {
			return func() {}, nil
		}
		at, err := net.ResolveTCPAddr("tcp", *listen)
		if err != nil {
			return nil, fmt.Errorf("--pages-listen: %w", err)
		} else if site.BehindProxy && !at.IP.IsLoopback() {
			return nil, fmt.Errorf("%s is not on loopback, so --pages-behind-proxy would send accounts' secrets in the clear", *listen)
		}
		site.Name, site.ACME, site.Log = *acmeName, *acmeName != "", log
		if info, err := os.Stat(f.Arg(0)); site.StateDir == "" && err == nil && info.IsDir() {
			site.StateDir = filepath.Join(f.Arg(0), "pages")
		} else if site.StateDir == "" {
			site.StateDir = filepath.Join(filepath.Dir(f.Arg(0)), "pages")
		}
		server, err := addresses.Listen(at.String(), site)
		if err != nil {
			return nil, fmt.Errorf("the pages: %w", err)
		}
		log.Info("serving pages", "addr", at)
		return server.Close, nil
	}
}
