package endpoint

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover"
	"larchway.example/larchway/internal/cover/identity"
	"larchway.example/larchway/internal/lab/lease"
)

const realName = "site.example"

func writeFile(t testing.TB, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// certificateFiles writes a certificate for realName and for loopback.
func certificateFiles(t testing.TB) (certFile, keyFile string, roots *x509.CertPool) {
	key := identity.Seed{9}.Key()
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{realName}, IPAddresses: []net.IP{loopback.Addr().AsSlice()},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: testkit.Must(x509.CreateCertificate(nil, template, template, key.Public(), key))})
	roots = x509.NewCertPool()
	roots.AppendCertsFromPEM(cert)
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))})
	return writeFile(t, "cert.pem", cert), writeFile(t, "key.pem", keyPEM), roots
}

// byName is a target whose certificate is checked in the ordinary way.
func byName(addr netip.AddrPort, kind carrier.Kind) carrier.Target {
	return carrier.Target{Addr: addr, Kind: kind, Secret: secret, ServerName: realName}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Since(start) > patience {
			t.Fatal(err)
		}
	}
}

// startServer runs cmd until the test ends, and waits for it to listen on addr.
func startServer(t *testing.T, cmd *exec.Cmd, addr netip.AddrPort) {
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	eventually(t, func() error {
		c, err := net.Dial("tcp", addr.String())
		if err == nil {
			c.Close()
		}
		return err
	})
}

func TestCertificateFromFiles(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		certFile, keyFile, roots := certificateFiles(t)
		relay := startRelay(t, func(c *Config) { c.Site.CertFile, c.Site.KeyFile = certFile, keyFile })
		to := byName(relay.Addr(), kind)
		dial(t, to, carrier.Options{Roots: roots}).echo(t, "trusted")
		if _, err := tryDial(t, to, carrier.Options{}); !errors.Is(err, carrier.ErrCertificate) {
			t.Errorf("with the system's roots: %v", err)
		}
	})
}

func TestTLSCarrierThroughNginx(t *testing.T) {
	nginx := program(t, "nginx")
	certFile, keyFile, roots := certificateFiles(t)
	for _, scheme := range []string{"http", "https"} {
		relay := startRelay(t, func(c *Config) { c.Site.BehindProxy, c.Site.Dir = scheme == "http", onePageSite(t) })
		public := lease.For(t).Local()
		config := writeFile(t, "nginx.conf", fmt.Appendf(nil, `
			daemon off; master_process off; pid nginx.pid; events {}
			http {
				access_log off;
				client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
				map $http_upgrade $connection_upgrade { default upgrade; '' close; }
				server {
					listen %v ssl http2;
					ssl_protocols TLSv1.2 TLSv1.3; ssl_certificate %s; ssl_certificate_key %s;
					location / {
						proxy_pass %s://%v;
						proxy_http_version 1.1;
						proxy_set_header Upgrade $http_upgrade;
						proxy_set_header Connection $connection_upgrade;
						proxy_read_timeout 6m;
					}
				}
			}`, public, certFile, keyFile, scheme, relay.Addr()))
		startServer(t, exec.Command(nginx, "-e", "stderr", "-p", filepath.Dir(config), "-c", config), public)

		to, options := byName(public, carrier.TLS), carrier.Options{Roots: roots}
		c := dial(t, to, options)
		for size := range 100 {
			c.echo(t, strings.Repeat("x", 12*size))
		}
		if got := get(public, carrier.TLS, http.Header{}); !strings.Contains(got, "200 OK") || !strings.Contains(got, "<title>") {
			t.Errorf("a stranger got %s", got)
		}
		to.Secret[0]++
		if _, err := tryDial(t, to, options); !errors.Is(err, carrier.ErrRefused) {
			t.Errorf("with a wrong secret: %v", err)
		}
	}
}

// startDNS answers that every name is on loopback.
func startDNS(t *testing.T) net.Addr {
	c := testkit.Must(net.ListenPacket("udp", loopback.String()))
	t.Cleanup(func() { c.Close() })
	go testkit.ServeDNS(c, func(dnsmessage.Question) netip.Addr { return loopback.Addr() })
	return c.LocalAddr()
}

// An issuer is a running pebble, and a site that it will certify at one address.
type issuer struct {
	cmd     *exec.Cmd
	site    cover.Config
	public  netip.AddrPort
	options carrier.Options // trust it
}

func startIssuer(t *testing.T, validity time.Duration) issuer {
	pebble := program(t, "pebble")
	certFile, keyFile, pebbleRoots := certificateFiles(t)
	api, admin := lease.For(t).Local(), lease.For(t).Local()
	site := cover.Config{
		Seed: seed, Name: realName, StateDir: t.TempDir(),
		ACME: true, ACMEDirectory: fmt.Sprintf("https://%v/dir", api), ACMERoots: certFile,
	}
	public := lease.For(t).Local()
	cmd := exec.Command(pebble, "-dnsserver", startDNS(t).String(), "-config", writeFile(t, "pebble.json", fmt.Appendf(nil,
		`{"pebble": {"listenAddress": %q, "managementListenAddress": %q, "certificate": %q, "privateKey": %q, "httpPort": %[5]d, "tlsPort": %[5]d, "certificateValidityPeriod": %d}}`,
		api, admin, certFile, keyFile, public.Port(), int(validity.Seconds()))))
	cmd.Env = []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0", "PEBBLE_AUTHZREUSE=0"}
	startServer(t, cmd, api)
	options := carrier.Options{Roots: x509.NewCertPool()}
	eventually(t, func() error {
		web := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pebbleRoots}}}
		response, err := web.Get(fmt.Sprintf("https://%v/roots/0", admin))
		if err == nil {
			defer response.Body.Close()
			options.Roots.AppendCertsFromPEM(testkit.Must(io.ReadAll(response.Body)))
		}
		return err
	})
	return issuer{cmd, site, public, options}
}

// awaitCertificate waits until the site shows one other than old.
func (i issuer) awaitCertificate(t *testing.T, old *x509.Certificate) (leaf *x509.Certificate) {
	t.Helper()
	eventually(t, func() error {
		c, err := tls.Dial("tcp", i.public.String(), &tls.Config{ServerName: realName, RootCAs: i.options.Roots})
		if err != nil {
			return err
		}
		defer c.Close()
		if leaf = c.ConnectionState().PeerCertificates[0]; leaf.Equal(old) {
			return errors.New("the certificate has not changed")
		}
		return nil
	})
	return leaf
}

func TestCertificateFromACME(t *testing.T) {
	testkit.Slow(t)
	ca := startIssuer(t, 24*time.Hour)
	relay := startRelay(t, func(c *Config) { c.Addr, c.Site = ca.public, ca.site })
	ca.awaitCertificate(t, nil)
	dial(t, byName(ca.public, carrier.QUIC), ca.options).echo(t, "with an issued certificate")

	// After a restart the stored certificate serves, with no authority to ask.
	relay.Close()
	_ = ca.cmd.Process.Kill()
	relay = startRelay(t, func(c *Config) { c.Site = ca.site })
	dial(t, byName(relay.Addr(), carrier.TLS), ca.options).echo(t, "with the stored one")
}

func TestCertificateIsRenewed(t *testing.T) {
	testkit.Slow(t)
	ca := startIssuer(t, 6*time.Second)
	ca.site.ACMECheck = 200 * time.Millisecond
	relay := startRelay(t, func(c *Config) { c.Addr, c.Site = ca.public, ca.site })
	first := ca.awaitCertificate(t, nil)
	open := dial(t, byName(ca.public, carrier.TLS), ca.options)
	second := ca.awaitCertificate(t, first)
	if !bytes.Equal(first.RawSubjectPublicKeyInfo, second.RawSubjectPublicKeyInfo) {
		t.Error("the key has changed, so a crash could have parted it from its certificate")
	}
	open.echo(t, "a carrier outlives the renewal")
	dial(t, byName(ca.public, carrier.QUIC), ca.options).echo(t, "with the renewed certificate")
	if leaf := relay.Certificate().Leaf; leaf == nil || leaf.NotAfter.Before(second.NotAfter) {
		t.Error("the relay does not know of its renewed certificate")
	}

	// One that ran out while the relay was down is renewed at once.
	relay.Close()
	time.Sleep(time.Until(second.NotAfter))
	ca.site.ACMECheck = time.Hour
	startRelay(t, func(c *Config) { c.Addr, c.Site = ca.public, ca.site })
	ca.awaitCertificate(t, second)
}

// A CDN speaks TLS to both ends, which then share no keys and must keep to the WebSocket.
func TestCarrierThroughAProxyThatSpeaksTLSToTheRelay(t *testing.T) {
	relay := startRelay(t)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: relay.Addr().String()})
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	cdn := httptest.NewTLSServer(proxy)
	defer cdn.Close()
	to := target(cdn.Listener.Addr().(*net.TCPAddr).AddrPort(), carrier.TLS)
	to.Pin = carrier.PinOf(cdn.Certificate().RawSubjectPublicKeyInfo)
	c := dial(t, to, carrier.Options{})
	defer c.Close()
	c.echo(t, strings.Repeat("x", carrier.MaxPayload))
}

func TestAStoredKeyThatFitsNoCertificateIsReplaced(t *testing.T) {
	testkit.Slow(t)
	ca := startIssuer(t, 24*time.Hour)
	configure := func(c *Config) { c.Addr, c.Site = ca.public, ca.site }
	relay := startRelay(t, configure)
	first := ca.awaitCertificate(t, nil)
	relay.Close()
	_, otherKey, _ := certificateFiles(t)
	stored := testkit.Must(filepath.Glob(filepath.Join(ca.site.StateDir, "acme", "certificates", "*", "*", "*.key")))
	testkit.Check(t, os.WriteFile(stored[0], testkit.Must(os.ReadFile(otherKey)), 0o600))
	startRelay(t, configure)
	ca.awaitCertificate(t, first)
}

func TestACertificateIsAskedForAgainOnceItCanBeStored(t *testing.T) {
	testkit.Slow(t)
	if testkit.RanApart(t) {
		return
	}
	ca := startIssuer(t, 24*time.Hour)
	free := testkit.FullDisk(t)
	relay := startRelay(t, func(c *Config) { c.Addr, c.Site = ca.public, ca.site })
	testkit.Eventually(t, "it says why it has none", func() bool { return strings.Contains(fmt.Sprint(relay.Fault()), "storage") })
	free()
	ca.awaitCertificate(t, nil)
	testkit.Eventually(t, "it has no fault", func() bool { return relay.Fault() == nil })
}
