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
func (w *world) startIssuer() (directory, roots string) {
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
		`{"pebble": {"listenAddress": "%[1]s:14000", "managementListenAddress": "%[1]s:15000", "certificate": %q, "privateKey": %q, "httpPort": 80, "tlsPort": 443}}`,
		site, certFile, keyFile)))
	pebble.Env = []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0"}
	w.spawn(w.desk, pebble)
	testkit.Eventually(w, "the issuer", func() bool { return w.reaches(site, site+":15000") && w.reaches(site, site+":14000") })
	root, _ := w.must("curl", "-sS", "--noproxy", "*", "--cacert", certFile, "https://"+site+":15000/roots/0")
	return "https://" + site + ":14000/dir", write("roots.pem", append(own, root+"\n"...))
}

func TestARelayTakesADomainAndAPublicCertificate(t *testing.T) {
	w := newWorld(t)
	bedtest.Need(t, "pebble")
	w.addServer(1, false)
	directory, roots := w.startIssuer()
	w.onServer(first, fmt.Sprintf("cp %s /etc/ssl/certs/ca-certificates.crt; sed -i \"s/^hosts:.*/hosts: files/\" /etc/nsswitch.conf; "+
		"echo %s %s >>/etc/hosts; echo %s other.example >>/etc/hosts", roots, first, domain, second))
	for args, cause := range map[string]string{
		"--domain a;b.example":             "must be a host name",
		"--domain localhost":               "not a name that an issuer certifies",
		"--domain none.example":            "does not resolve",
		"--domain other.example":           "points at " + second,
		"--port 8444 --domain " + domain:   "needs port 443",
		"--acme-server https://a.example/": "needs --domain",
	} {
		w.refuses(args+" ada@"+first, cause)
	}

	for range 2 {
		_, said := w.must("env", "SSL_CERT_FILE="+roots, bedtest.Binary(t), "setup", "--domain", domain, "--acme-server", directory, "ada@"+first)
		if !strings.Contains(said, "has logged in") || strings.Contains(said, "made-up") || strings.Contains(said, "Warning") {
			t.Error("it did not log in, or it warned")
		}
	}
	w.must("curl", "-sS", "--noproxy", "*", "--cacert", roots, "--resolve", domain+":443:"+first, "https://"+domain+"/")
	w.refuses("--domain other.example ada@"+first, "node set NET --name r1")
}
