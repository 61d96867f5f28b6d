package tls

import (
	"math/rand/v2"
	"net"
	"slices"

	utls "github.com/refraction-networking/utls"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

// A hello for a WebSocket offers only the protocol that can be upgraded.
const upgradable, http2 = "http/1.1", "h2"

func handshake(socket net.Conn, t carrier.Target, o carrier.Options, forPage bool) (*utls.UConn, error) {
	spec, err := helloSpec(t.Fingerprint, o.Lean || t.SmallHello, o.Lean)
	if err != nil {
		return nil, err
	}
	if forPage {
		offerHTTP2(&spec, t.Fingerprint)
	}
	watched := &shareWatch{Conn: socket}
	c := utls.UClient(watched, &utls.Config{
		DynamicRecordSizingDisabled: true, // a browser cuts no request short
		ServerName:                  login.ServerName(t),
		InsecureSkipVerify:          true, // the verifier does it all
		VerifyPeerCertificate:       login.Verifier(t, o.Roots),
	}, utls.HelloCustom)
	if err := c.ApplyPreset(&spec); err != nil {
		return nil, err
	}
	if t.Fingerprint.Current() == carrier.Firefox {
		shareOneKey(c)
		if err := watched.keepP256(c); err != nil {
			return nil, err
		}
	}
	if hello := c.HandshakeState.Hello; t.Secret != (carrier.Secret{}) {
		login.SignHello(t, hello.Random, hello.SessionId)
	}
	return c, c.Handshake()
}

// helloSpec returns the hello with which a browser opens a WebSocket. A small one is
// that of a browser whose post-quantum share is turned off, and a lean one leaves out more.
func helloSpec(f carrier.Fingerprint, small, lean bool) (spec utls.ClientHelloSpec, err error) {
	if f.Current() == carrier.Firefox {
		spec = firefoxHello()
	} else {
		spec, err = chromeHello(lean)
	}
	dropped := func(group utls.CurveID) bool { return small && group == utls.X25519MLKEM768 }
	for _, e := range spec.Extensions {
		switch e := e.(type) {
		case *utls.SupportedCurvesExtension:
			e.Curves = slices.DeleteFunc(e.Curves, dropped)
		case *utls.KeyShareExtension:
			e.KeyShares = slices.DeleteFunc(e.KeyShares, func(s utls.KeyShare) bool { return dropped(s.Group) })
		}
	}
	return spec, err
}

// offerHTTP2 turns such a hello into the one with which the browser fetches a page.
func offerHTTP2(spec *utls.ClientHelloSpec, f carrier.Fingerprint) {
	for _, e := range spec.Extensions {
		if e, ok := e.(*utls.ALPNExtension); ok {
			e.AlpnProtocols = []string{http2, upgradable}
		}
	}
	if f.Current() == carrier.Chrome {
		at := 1 + rand.N(len(spec.Extensions)-1) // between the two GREASE ones
		spec.Extensions = slices.Insert(spec.Extensions, at, utls.TLSExtension(&utls.ApplicationSettingsExtensionNew{SupportedProtocols: []string{http2}}))
	}
}
