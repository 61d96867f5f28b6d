package cover

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/cover/identity"
)

var localSite = Config{Seed: identity.Seed{1}, Name: "Own.test", LocalAuthority: true}

func serveLocal(t *testing.T) (addr string) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(testkit.Must(testkit.Must(Open(localSite)).Serve(listener, nil, nil)).Close)
	return listener.Addr().String()
}

func chainAt(addr, name string) []*x509.Certificate {
	conn := testkit.Must(tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, ServerName: name}))
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates
}

func checkPin(pin carrier.Pin, chain ...[]byte) error {
	return login.Verifier(carrier.Target{Pin: pin}, nil)(chain, nil)
}

// The values are those of Caddy 2.11 with "tls internal { on_demand }".
func TestALocalAuthorityIssuesWhatCaddysDoes(t *testing.T) {
	addr, keys := serveLocal(t), map[carrier.Pin]bool{}
	for _, name := range []string{"127.0.0.1", "own.test", "a.test", "b.test"} {
		chain := chainAt(addr, name)
		leaf, issuer := chain[0], chain[1]
		roots := x509.NewCertPool()
		roots.AddCert(issuer)
		if _, err := leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: roots}); err != nil || len(chain) != 2 {
			t.Errorf("%s has %d certificates: %v", name, len(chain), err)
		}
		shape := fmt.Sprintf("%s|%s|%s|%s|%s", leaf.Subject, leaf.NotAfter.Sub(leaf.NotBefore), issuer.Subject, issuer.NotAfter.Sub(issuer.NotBefore), issuer.Issuer)
		if !regexp.MustCompile(`^\|12h0m0s\|CN=Caddy Local Authority - ECC Intermediate\|168h0m0s\|CN=Caddy Local Authority - \d{4} ECC Root$`).MatchString(shape) {
			t.Errorf("%s has %s", name, shape)
		}
		if !chainAt(addr, name)[0].Equal(leaf) {
			t.Errorf("%s gets a new certificate at each visit", name)
		}
		key := carrier.PinOf(leaf.RawSubjectPublicKeyInfo)
		if key == localSite.Seed.Pin() || keys[key] {
			t.Errorf("%s has the wrong key", name)
		}
		keys[key] = true
		if err := checkPin(localSite.Seed.Pin(), leaf.Raw, issuer.Raw); err != nil {
			t.Errorf("a client refuses %s: %v", name, err)
		}
	}
}

func TestALocalLeafNeverOutlivesItsIssuer(t *testing.T) {
	a := newLocalAuthority(localSite)
	for hour := range 200 {
		now := time.Unix(1.8e9, 0).Add(time.Duration(hour) * time.Hour)
		cert := testkit.Must(a.issue("a.test", now))
		if issuer := testkit.Must(x509.ParseCertificate(cert.Certificate[1])); issuer.NotBefore.After(now) || issuer.NotAfter.Before(cert.Leaf.NotAfter) {
			t.Fatalf("at %v the issuer lasts from %v to %v", now, issuer.NotBefore, issuer.NotAfter)
		}
	}
}

func TestASiteWithALocalAuthorityGreetsAsCaddyDoes(t *testing.T) {
	addr := serveLocal(t)
	_, port, _ := net.SplitHostPort(addr)
	request := testkit.Must(http.NewRequest(http.MethodGet, "https://"+addr+"/", nil))
	request.Host = "other.test"
	r := testkit.Must((&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}).RoundTrip(request))
	r.Body.Close()
	if r.StatusCode != http.StatusOK || r.Header.Get("Server") != "Caddy" || r.Header.Get("Alt-Svc") != `h3=":`+port+`"; ma=2592000` {
		t.Errorf("%s %v", r.Status, r.Header)
	}

	conn := testkit.Must(tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}))
	defer conn.Close()
	testkit.Must(io.WriteString(conn, http2.ClientPreface))
	settings := testkit.Must(http2.NewFramer(conn, conn).ReadFrame()).(*http2.SettingsFrame)
	for _, id := range []http2.SettingID{http2.SettingMaxFrameSize, http2.SettingInitialWindowSize, http2.SettingMaxHeaderListSize} {
		if value, _ := settings.Value(id); value>>20 != 1 {
			t.Errorf("%v is %d", id, value)
		}
	}
	if value, _ := settings.Value(http2.SettingNoRFC7540Priorities); value != 1 {
		t.Error("it does not decline the old priorities")
	}
}

func TestARenewedLocalCertificateHasANewKey(t *testing.T) {
	a, now := newLocalAuthority(localSite), time.Now()
	keyAt := func(at time.Time) []byte {
		return testkit.Must(x509.ParseCertificate(testkit.Must(a.issue("192.0.2.1", at)).Certificate[0])).RawSubjectPublicKeyInfo
	}
	if bytes.Equal(keyAt(now), keyAt(now.Add(localLeafRenewal))) {
		t.Error("the key is the same")
	}
}

func TestThePinOfALocalRootAdmitsOnlyItsOwnChains(t *testing.T) {
	own, other := newLocalAuthority(localSite), newLocalAuthority(Config{Seed: identity.Seed{2}})
	pin := localSite.Seed.Pin()
	for week := range 20 {
		now := time.Unix(1.8e9, 0).Add(time.Duration(week) * 30 * 7 * day)
		good, bad := testkit.Must(own.issue("a.test", now)).Certificate, testkit.Must(other.issue("a.test", now)).Certificate
		if err := checkPin(pin, good...); err != nil {
			t.Errorf("at %v: %v", now, err)
		}
		damaged := bytes.Clone(good[1])
		damaged[len(damaged)-1-3*week] ^= 1
		for name, chain := range map[string][][]byte{
			"another root": bad, "another's leaf": {bad[0], good[1]}, "no issuer": good[:1], "a damaged signature": {good[0], damaged},
		} {
			if checkPin(pin, chain...) == nil {
				t.Errorf("at %v a chain with %s passes", now, name)
			}
		}
	}
}
