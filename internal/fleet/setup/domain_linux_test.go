package setup_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

const domain = "www.site.example"

// startIssuer runs pebble, to which every name is the first server's. It returns its directory, and a file of the roots to trust.
func (w *world) startIssuer(validity time.Duration) (directory, roots string) {
	write := func(name string, text []byte) string {
		testkit.Check(w, os.WriteFile(filepath.Join(w.folder, name), text, 0o600))
		return filepath.Join(w.folder, name)
	}
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: site}, IPAddresses: []net.IP{net.ParseIP(site)}, NotAfter: time.Now().Add(time.Hour)}
	own := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: testkit.Must(x509.CreateCertificate(nil, template, template, key.Public(), key))})
	certFile := write("issuer.pem", own)
	keyFile := write("issuer.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))}))
	testkit.Check(w, w.desk.Do(func() error {
		resolver := testkit.Must(net.ListenPacket("udp", site+":53"))
		w.Cleanup(func() { resolver.Close() })
		go testkit.ServeDNS(resolver, func(dnsmessage.Question) netip.Addr { return netip.MustParseAddr(first) })
		return nil
	}))
	pebble := exec.Command("pebble", "-dnsserver", site+":53", "-config", write("pebble.json", fmt.Appendf(nil,
		`{"pebble": {"listenAddress": "%[1]s:14000", "managementListenAddress": "%[1]s:15000", "certificate": %q, "privateKey": %q, "httpPort": 80, "tlsPort": 443, "certificateValidityPeriod": %d}}`,
		site, certFile, keyFile, int(validity.Seconds()))))
	pebble.Env = []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0"}
	w.spawn(w.desk, pebble)
	testkit.Eventually(w, "the issuer", func() bool { return w.reaches(site, site+":15000") && w.reaches(site, site+":14000") })
	root, _ := w.must("curl", "-sS", "--noproxy", "*", "--cacert", certFile, "https://"+site+":15000/roots/0")
	return "https://" + site + ":14000/dir", write("roots.pem", append(own, root+"\n"...))
}

// A certifiedWorld has a server and an issuer, which all programs trust.
type certifiedWorld struct {
	*world
	directory, roots string
}

// newCertifiedWorld adds these lines to the server's hosts file, which is all that it resolves.
func newCertifiedWorld(t *testing.T, hosts ...string) certifiedWorld {
	w := newWorld(t)
	bedtest.Need(t, "pebble")
	w.addServer(1, false)
	directory, roots := w.startIssuer(time.Hour)
	w.onServer(first, fmt.Sprintf(`cp %s /etc/ssl/certs/ca-certificates.crt; sed -i "s/^hosts:.*/hosts: files/" /etc/nsswitch.conf; `+
		`echo multi on >/etc/host.conf; echo "%s" >>/etc/hosts`, roots, strings.Join(hosts, "\n")))
	return certifiedWorld{w, directory, roots}
}

// setUpAs returns what a run says, which must end in a login.
func (w certifiedWorld) setUpAs(name string) (said string) {
	w.Helper()
	_, said = w.must("env", "SSL_CERT_FILE="+w.roots, bedtest.Binary(w), "setup", "--domain", name, "--acme-server", w.directory, "ada@"+first)
	if !strings.Contains(said, "has logged in") || strings.Contains(said, "made-up") {
		w.Error("it did not log in, or it offered a domain")
	}
	return said
}

func (w certifiedWorld) visit(name string) {
	w.Helper()
	w.must("curl", "-sS", "--noproxy", "*", "--cacert", w.roots, "--connect-to", "::"+first+":", "https://"+name+"/")
}

func TestARelayTakesADomainAndAPublicCertificate(t *testing.T) {
	w := newCertifiedWorld(t, first+" "+domain, second+" other.example", "10.7.7.7 private.example", "0.0.0.0 sunk.example")
	for args, cause := range map[string]string{
		"--domain a;b.example":                      "must be a host name",
		"--domain=":                                 "must be a host name",
		"--domain localhost":                        "not a name that an issuer certifies",
		"--domain none.example":                     "does not resolve",
		"--domain other.example":                    "points at " + second,
		"--domain private.example":                  "points at 10.7.7.7",
		"--domain sunk.example":                     "points at 0.0.0.0",
		"--domain " + second:                        "is not the relay's address",
		"--port 8444 --domain " + domain:            "needs port 443",
		"--acme-server https://a.example/":          "needs --domain",
		"--acme-server https:// --domain " + domain: "must be an https URL",
	} {
		w.refuses(args+" ada@"+first, cause)
	}

	for range 2 {
		if strings.Contains(w.setUpAs(domain), "Warning") {
			t.Error("it warned")
		}
	}
	w.visit(domain)
	w.refuses("--domain other.example ada@"+first, "node set NET --name r1")
}

func TestARelayTakesACertificateForItsBareAddress(t *testing.T) {
	w := newCertifiedWorld(t)
	for range 2 {
		if strings.Contains(w.setUpAs(first), "Warning") {
			t.Error("it warned")
		}
	}
	w.visit(first)
}

func TestSetupWarnsOfADomainsOtherAddresses(t *testing.T) {
	w := newCertifiedWorld(t, first+" "+domain, second+" "+domain, "2001:db8::7 "+domain)
	if said := w.setUpAs(domain); !strings.Contains(said, "also points at") || !strings.Contains(said, second) || !strings.Contains(said, "2001:db8::7") {
		t.Error("it did not name both")
	}
}

func TestASecondRunGetsTheCertificateThatAFirewallKeptFromTheFirst(t *testing.T) {
	w := newCertifiedWorld(t, first+" "+domain)
	w.must("nft", "table ip closed { chain out { type filter hook output priority 0; tcp dport 443 reject with tcp reset; }; }")
	w.refuses("--domain "+domain+" --acme-server "+w.directory+" ada@"+first, `: "unauthorized - Failed to connect`)
	w.must("nft", "delete table ip closed")
	began := time.Now()
	w.setUpAs(domain)
	if took := time.Since(began); took > 40*time.Second {
		t.Errorf("it took %v, and so may have waited for the relay's own next attempt", took)
	}
	w.visit(domain)
}

func TestAMistypedIssuerIsNamedAndCanBeCorrectedOrDropped(t *testing.T) {
	for _, remedy := range []string{"corrected", "dropped"} {
		t.Run(remedy, func(t *testing.T) {
			w := newCertifiedWorld(t, first+" "+domain)
			set := func(flags ...string) {
				w.must(bedtest.Binary(t), append([]string{"node", "set", filepath.Join(w.folder, "larchway-net"), "--name", "r1", "--out", filepath.Join(w.folder, "r1.toml")}, flags...)...)
			}
			w.refuses("--domain "+domain+" --acme-server https://"+site+":14001/dir ada@"+first, "connection refused")
			if remedy == "dropped" {
				set("--acme=false", "--server-name=")
				link, _ := w.setUp("ada@" + first)
				w.connect(link)
				w.fetch()
				return
			}
			w.refuses("--domain "+domain+" --acme-server "+w.directory+" ada@"+first, "--acme-server "+w.directory)
			set("--server-name", domain, "--acme", "--acme-server", w.directory)
			w.setUpAs(domain)
			w.visit(domain)
		})
	}
}
