package tls

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

func TestEveryHelloWorksWithEachCurveThatItOffers(t *testing.T) {
	for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = &tls.Config{CurvePreferences: []tls.CurveID{curve}}
		server.StartTLS()
		defer server.Close()
		for _, fingerprint := range []carrier.Fingerprint{carrier.Chrome, carrier.Firefox} {
			for _, small := range []bool{false, true} {
				socket := testkit.Must(net.Dial("tcp", server.Listener.Addr().String()))
				target := carrier.Target{ServerName: "site.example", Pin: carrier.PinOf(server.Certificate().RawSubjectPublicKeyInfo), Fingerprint: fingerprint, SmallHello: small}
				if _, err := handshake(socket, target, carrier.Options{}, false); err != nil {
					t.Errorf("%v, small %v, with %v: %v", fingerprint, small, curve, err)
				}
				socket.Close()
			}
		}
	}
}
