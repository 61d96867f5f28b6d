package cover

import (
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"testing"

	quicgo "github.com/apernet/quic-go"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/cover/identity"
)

func serveHidden(t *testing.T, name string) (server *Server, tcp, udp string) {
	listener, socket := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	site := testkit.Must(Open(Config{Seed: identity.Seed{1}, Name: name, OtherNames: func(name string) bool { return name == "listed.test" }}))
	server = testkit.Must(site.Serve(listener, &quicgo.Transport{Conn: socket}, nil))
	t.Cleanup(server.Close)
	return server, listener.Addr().String(), socket.LocalAddr().String()
}

func TestAHiddenSiteShowsNoCertificateToAScan(t *testing.T) {
	for own, visits := range map[string]map[string]bool{
		"Own.test":  {"": false, "other.test": false, "www.own.test": false, "own.test": true, "OWN.test": true, "Listed.test": true},
		"192.0.2.1": {"": true, "other.test": false},
	} {
		_, tcp, udp := serveHidden(t, own)
		for name, served := range visits {
			overTCP, errTCP := tls.Dial("tcp", tcp, &tls.Config{InsecureSkipVerify: true, ServerName: name})
			if errTCP == nil {
				overTCP.Close()
			}
			overUDP, errUDP := quicgo.DialAddr(t.Context(), udp, &tls.Config{InsecureSkipVerify: true, ServerName: name, NextProtos: []string{"h3"}}, nil)
			if errUDP == nil {
				_ = overUDP.CloseWithError(0, "")
			}
			for _, err := range []error{errTCP, errUDP} {
				refused := err != nil && strings.Contains(err.Error(), "tls: internal error")
				if served && err != nil || !served && !refused {
					t.Errorf("the site %s, visited as %q: %v", own, name, err)
				}
			}
		}
	}
}

func TestAHiddenSiteRefusesAnOddHelloWithCaddysAlert(t *testing.T) {
	_, tcp, _ := serveHidden(t, "own.test")
	for alert, hello := range map[string]*tls.Config{
		"handshake failure": {CurvePreferences: []tls.CurveID{tls.CurveP384}},
		"internal error":    {NextProtos: []string{"acme-tls/1"}},
	} {
		if _, err := tls.Dial("tcp", tcp, hello); err == nil || !strings.Contains(err.Error(), alert) {
			t.Errorf("in place of %q: %v", alert, err)
		}
	}
}

func TestAHiddenSiteRedirectsPlainHTTP(t *testing.T) {
	server, _, _ := serveHidden(t, "own.test")
	plain := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	server.Redirect(plain)
	for host, want := range map[string]string{"any.test:80": "https://any.test/a?b=c", "[2001:db8::1]": "https://[2001:db8::1]/a?b=c"} {
		request := testkit.Must(http.NewRequest(http.MethodGet, "http://"+plain.Addr().String()+"/a?b=c", nil))
		request.Host = host
		r := testkit.Must(new(http.Transport).RoundTrip(request))
		r.Body.Close()
		if r.StatusCode != http.StatusPermanentRedirect || r.Header.Get("Location") != want || r.Header.Get("Server") != "Caddy" {
			t.Errorf("%s: %s %v", host, r.Status, r.Header)
		}
	}
}
