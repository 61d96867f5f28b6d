package cover

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/textfile"
)

// acmeProtocol is the ALPN name of the TLS-ALPN challenge (RFC 8737).
const acmeProtocol = "acme-tls/1"

// problemPrefix begins the type of each error that an issuer reports (RFC 8555).
const problemPrefix = "urn:ietf:params:acme:error:"

// IssuerFailed begins the fault of a site whose last attempt at its first certificate failed. The cause follows.
const IssuerFailed = "it has no certificate: "

// The waits after an attempt that certmagic does not repeat, as when it cannot write its folder.
const firstRetry, lastRetry = time.Second, 10 * time.Minute

// acmeCertificates gets and renews the site's certificate in the background.
// Until it has the first, handshakes fail.
type acmeCertificates struct {
	config Config
	issuer certmagic.ACMEIssuer
	cache  *certmagic.Cache
	magic  *certmagic.Config
	stop   context.CancelFunc
	closed sync.Once

	has     atomic.Bool            // a certificate
	failure atomic.Pointer[string] // of the last attempt at one
}

func openACME(config Config) (certificates, error) {
	a := &acmeCertificates{config: config, stop: func() {}, issuer: certmagic.ACMEIssuer{
		CA:     cmp.Or(config.ACMEDirectory, certmagic.LetsEncryptProductionCA),
		Email:  config.ACMEEmail,
		Agreed: true,
		Logger: zap.NewNop(),
		// The other challenge needs port 80, which a relay does not open.
		DisableHTTPChallenge: true,
	}}
	a.issuer.Profile = profileFor(config.Name, a.issuer.CA)
	if config.ACMERoots != "" {
		roots, err := textfile.ReadPEM(config.ACMERoots)
		if err != nil {
			return nil, fmt.Errorf("the ACME roots: %w", err)
		}
		a.issuer.TrustedRoots = x509.NewCertPool()
		if !a.issuer.TrustedRoots.AppendCertsFromPEM(roots) {
			return nil, fmt.Errorf("the ACME roots: %s holds no PEM certificate", config.ACMERoots)
		}
	}
	a.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert:   func(certmagic.Certificate) (*certmagic.Config, error) { return a.magic, nil },
		RenewCheckInterval: config.ACMECheck,
		Logger:             zap.NewNop(),
	})
	a.magic = certmagic.New(a.cache, certmagic.Config{
		Storage:            acmeFolder{&certmagic.FileStorage{Path: filepath.Join(config.StateDir, "acme")}, a.failed},
		DefaultServerName:  config.Name,
		FallbackServerName: config.Name,
		OCSP:               certmagic.OCSPConfig{DisableStapling: true}, // to keep the handshake small
		// A key and its certificate are two files, and a crash between them would leave no pair.
		ReusePrivateKeys: true,
		Logger:           zap.NewNop(),
		OnEvent: func(_ context.Context, event string, data map[string]any) error {
			switch event {
			case "cert_obtained":
				config.Log.Info("got a certificate", "name", config.Name)
			case "cert_failed":
				a.failed(data["error"])
			}
			return nil
		},
	})
	return a, nil
}

// profileFor returns the kind of certificate to ask an authority for. Let's Encrypt has only one for IP addresses.
func profileFor(name, directory string) string {
	u, err := url.Parse(directory)
	if err == nil && net.ParseIP(name) != nil && strings.HasSuffix(u.Hostname(), ".api.letsencrypt.org") {
		return "shortlived"
	}
	return ""
}

// acmeFolder reports the writes that fail, for which a renewal raises no event.
type acmeFolder struct {
	*certmagic.FileStorage
	failed func(cause any)
}

func (f acmeFolder) Store(ctx context.Context, key string, value []byte) error {
	return f.report(ctx, f.FileStorage.Store(ctx, key, value))
}

func (f acmeFolder) Lock(ctx context.Context, name string) error {
	return f.report(ctx, f.FileStorage.Lock(ctx, name))
}

func (f acmeFolder) report(ctx context.Context, err error) error {
	if err != nil && ctx.Err() == nil {
		f.failed(err)
	}
	return err
}

// start begins the work, for a server that listens on addr with tlsConfig.
func (a *acmeCertificates) start(addr net.Addr, tlsConfig *tls.Config) error {
	tlsConfig.NextProtos = append(tlsConfig.NextProtos, acmeProtocol)
	// Finding this address taken, certmagic leaves the challenge to its owner.
	tcp := addr.(*net.TCPAddr)
	a.issuer.ListenHost, a.issuer.AltTLSALPNPort = tcp.IP.String(), tcp.Port
	a.magic.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(a.magic, a.issuer)}
	var ctx context.Context
	ctx, a.stop = context.WithCancel(context.Background())
	// ManageAsync would read a stored certificate only after the first clients
	// had come, and would not say why it could not.
	name := a.config.Name
	cert, err := a.magic.CacheManagedCertificate(ctx, name)
	if _, unread := errors.AsType[*fs.PathError](err); unread && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the stored certificate: %w", err)
	}
	a.has.Store(err == nil)
	a.config.AsHead(func() {
		switch {
		case err == nil && cert.NeedsRenewal(a.magic):
			a.cache.Remove([]string{cert.Hash()}) // or its renewal would wait for the next round
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			a.config.Log.Warn("the stored certificate is of no use, so another is asked for", "name", name, "error", err)
			_ = a.magic.Storage.Delete(ctx, certmagic.StorageKeys.CertsSitePrefix(a.magic.Issuers[0].IssuerKey(), name)) // or the next step fails
		}
		if err != nil || a.magic.ManageAsync(ctx, []string{name}) != nil {
			go a.obtain(ctx)
		}
	})
	return nil
}

// obtain gets the first certificate, and leaves its renewal to certmagic.
func (a *acmeCertificates) obtain(ctx context.Context) {
	a.has.Store(false)
	for wait := firstRetry; ; wait = min(wait*3/2, lastRetry) {
		err := a.magic.ObtainCertAsync(ctx, a.config.Name)
		if err == nil {
			err = a.magic.ManageAsync(ctx, []string{a.config.Name})
		}
		a.has.Store(err == nil)
		if err == nil || ctx.Err() != nil {
			return
		}
		a.failed(err)
		if !ctxtime.Sleep(ctx, wait) {
			return
		}
	}
}

func (a *acmeCertificates) failed(cause any) {
	text := fmt.Sprint(cause)
	if _, problem, ok := strings.Cut(text, problemPrefix); ok {
		text = problem // a fault is cut short on its way to the operator, and the issuer's own words come last
	}
	a.failure.Store(&text)
	a.config.Log.Error("cannot get a certificate; will try again", "name", a.config.Name, "error", cause)
}

func (a *acmeCertificates) fault() error {
	switch failure := a.failure.Load(); {
	case a.has.Load():
		return nil
	case failure != nil:
		return errors.New(IssuerFailed + *failure)
	}
	return errors.New("it has no certificate yet")
}

func (a *acmeCertificates) get(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	return a.magic.GetCertificate(hello)
}

func (a *acmeCertificates) shown() (latest *tls.Certificate) {
	for _, cert := range a.cache.AllMatchingCertificates(strings.ToLower(a.config.Name)) {
		if latest == nil || cert.Leaf.NotAfter.After(latest.Leaf.NotAfter) {
			latest = &cert.Certificate
		}
	}
	return latest
}

func (a *acmeCertificates) Close() error {
	a.closed.Do(func() {
		a.stop()
		a.cache.Stop()
	})
	return nil
}
