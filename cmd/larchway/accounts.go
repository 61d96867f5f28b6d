package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"

	"larchway.example/larchway/internal/base/spool"
	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/cli"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/logdb/postgres"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/fleet/service/pages"
	"larchway.example/larchway/internal/fleet/service/panel"
	"larchway.example/larchway/internal/fleet/service/watch"
	"larchway.example/larchway/internal/metrics"
)

func init() {
	root.AddCommand(newGroup("accounts", "Run the service through which programs manage accounts", accountsServeCommand(),
		newGroup("admin", "Give out and revoke tokens for the service's API", adminAddCommand(), adminListCommand(), adminRevokeCommand()),
		newGroup("key", "Give out and revoke keys with which the service runs away from the folder", keyAddCommand(), keyListCommand(), keyRevokeCommand())))
}

func accountsServeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve NET",
		Short: "Serve a web panel, and a JSON API for accounts in the manner of Marzban's",
		Long: `Serve the API through which shops and bots issue and change accounts. /openapi.json
describes it, and "larchway accounts admin add" makes a token for it. A browser
finds the web panel at the same address, and logs in with such a token.

In production, give a file from "larchway accounts key add" in place of the folder NET,
so that the root key can stay offline. Several instances can share one PostgreSQL
database. A change is confirmed once half of the exits have stored it too. No session
depends on the service.

It also answers the accounts' short addresses. With --pages-listen it does so on a port
that has no API, which can be open to the public. "larchway pages set" says where that is.`,
		Example: `  larchway accounts serve mynet --listen 127.0.0.1:8000
  larchway accounts serve shop.key --listen :8443 --tls-cert cert.pem --tls-key key.pem --database postgres://shop@db1,db2/shop`,
	}
	f := cmd.Flags()
	listen := f.String("listen", "127.0.0.1:8000", "the `address` to serve on; off loopback it needs --tls-cert")
	database := f.String("database", "", "a postgres:// `URL` or an SQLite file (default: the folder's own log, or accounts.db beside the key)")
	cert, key := f.String("tls-cert", "", "a PEM `file` with the certificate chain"), f.String("tls-key", "", "a PEM `file` with its private key")
	perSecond := f.Int("rate", 1000, "the `number` of requests that each admin may make in a second")
	metricsAddr := f.String("metrics", "off", "the `address` at which Prometheus can read the whole fleet's /metrics, with no password")
	prepareCells, servePages := cellFlags(f), pagesFlags(cmd)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return onFolder(cmd, func(cmd *cobra.Command) error {
		if *perSecond < 1 {
			return errors.New("--rate must be 1 or more")
		}
		spooled := spool.New(cmd.ErrOrStderr())
		defer spooled.Close()
		log := slog.New(slog.NewTextHandler(spooled, nil))
		listener, err := listenForAdmins(*listen, *cert, *key)
		if err != nil {
			return err
		}
		defer listener.Close()
		mandate, err := openMandate(cmd, *database, log)
		if err != nil {
			return err
		}
		defer mandate.Registrar.DB().Pool.Close()
		s, err := service.New(mandate, log)
		if err != nil {
			return err
		}
		addresses := &pages.Server{Service: s}
		runCells, err := prepareCells(addresses, mandate.Identity.Authority, log)
		if err != nil {
			return err
		}
		stopPages, err := servePages(addresses, log)
		if err != nil {
			return err
		}
		defer stopPages()
		watcher := watch.New(mandate, s.Nodes())
		exporter, err := metrics.Serve(metrics.Config{Addr: *metricsAddr, Health: func() error { return api.Discreet(s.Fault()) }}, watcher.Export(s.Fault))
		if err != nil {
			return err
		}
		defer exporter.Close()
		cli.OutliveHangup()
		// The service outlasts the requests that are under way at a signal.
		ctx, stop := context.WithCancel(context.WithoutCancel(cmd.Context()))
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { s.Run(ctx) })
		running.Go(func() { runCells(ctx) })
		running.Go(func() { watcher.Run(ctx) })
		log.Info("listening", "addr", listener.Addr(), "panel", panel.Path, "metrics", exporter)
		return serveAdmins(cmd.Context(), listener, addresses.Before(panel.Before(api.Handler(ctx, s, watcher, addresses.Cells, *perSecond))))
	})
}

// openMandate opens the command's folder or key, and its database.
func openMandate(cmd *cobra.Command, database string, log *slog.Logger) (m *authority.Mandate, err error) {
	path := cmd.Flags().Arg(0)
	if info, statErr := os.Stat(path); statErr != nil {
		return nil, statErr
	} else if info.IsDir() {
		m, err = folderMandate(cmd, log)
	} else {
		database = cmp.Or(database, filepath.Join(filepath.Dir(path), "accounts.db"))
		m, err = authority.OpenServiceKey(path)
	}
	if err != nil {
		return nil, err
	}
	db := m.Registrar.DB()
	db.Log = log
	if db.Grant != nil {
		log.Info("running on a delegated key", "expires", db.Grant.Expires)
	}
	if postgres.Is(database) {
		return m, postgres.Attach(db, database)
	} else if strings.Contains(database, "://") || strings.Contains(database, "=") {
		return nil, errors.New("--database takes a postgres:// URL, or the path of an SQLite file")
	} else if database != "" {
		db.Path = database
		if _, err := db.Mend(); err != nil {
			return nil, err
		}
	}
	db.KeepOpen()
	return m, nil
}

// folderMandate first checks the folder's log, which may be from a backup that was copied while it changed.
func folderMandate(cmd *cobra.Command, log *slog.Logger) (m *authority.Mandate, _ error) {
	mend := func() (string, error) { return authority.Mend(cmd.Flags().Arg(0)) }
	if kept, err := unlessInterrupted(cmd.Context(), mend, func(string) {}); err != nil {
		return nil, err
	} else if kept != "" {
		log.Warn("the folder's log was damaged, and will be filled again from the exits", "kept_as", kept)
	}
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		m, err = a.Mandate()
		return err
	})
	return m, err
}

// listenForAdmins refuses to let tokens and links cross a network in the clear.
func listenForAdmins(addr, certFile, keyFile string) (net.Listener, error) {
	const maxConnections = 4096
	// The files are read at each handshake, so that a renewed certificate needs no restart.
	load := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair, err := textfile.LoadKeyPair(certFile, keyFile)
		return &pair, err
	}
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err == nil && certFile != "" {
		_, err = load(nil)
	} else if err == nil && !at.IP.IsLoopback() {
		err = fmt.Errorf("%s is not on loopback, so it needs --tls-cert and --tls-key", addr)
	}
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", at.String())
	if err != nil {
		return nil, err
	}
	if listener = netutil.LimitListener(listener, maxConnections); certFile == "" {
		return listener, nil
	}
	return tls.NewListener(listener, &tls.Config{GetCertificate: load}), nil
}

func serveAdmins(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: 64 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 3 * time.Minute, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), // port scans
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	_ = server.Shutdown(grace) // whoever is cut off repeats the request
	return nil
}
