package tls

import (
	"net"
	"slices"

	utls "github.com/refraction-networking/utls"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

var hellos = map[carrier.Fingerprint]utls.ClientHelloID{
	carrier.Chrome:  utls.HelloChrome_Auto,
	carrier.Firefox: utls.HelloFirefox_Auto,
	carrier.Safari:  utls.HelloSafari_Auto,
	carrier.Edge:    utls.HelloEdge_Auto,
	carrier.IOS:     utls.HelloIOS_Auto,
}

func handshake(socket net.Conn, t carrier.Target, o carrier.Options) (*utls.UConn, error) {
	spec, err := helloSpec(t.Fingerprint, o.Lean)
	if err != nil {
		return nil, err
	}
	c := utls.UClient(socket, &utls.Config{
		ServerName:            login.ServerName(t),
		InsecureSkipVerify:    true, // the verifier does it all
		VerifyPeerCertificate: login.Verifier(t, o.Roots),
	}, utls.HelloCustom)
	if err := c.ApplyPreset(&spec); err != nil {
		return nil, err
	}
	return c, c.Handshake()
}

// helloSpec returns the hello with which a browser opens a WebSocket.
func helloSpec(f carrier.Fingerprint, lean bool) (utls.ClientHelloSpec, error) {
	id, ok := hellos[f]
	if !ok {
		id = hellos[carrier.Chrome]
	}
	spec, err := utls.UTLSIdToSpec(id)
	// The upgrade needs HTTP/1.1, and application settings exist only for HTTP/2.
	spec.Extensions = slices.DeleteFunc(spec.Extensions, func(e utls.TLSExtension) bool {
		switch e.(type) {
		case *utls.ApplicationSettingsExtension, *utls.ApplicationSettingsExtensionNew:
			return true
		}
		return false
	})
	dropped := func(group utls.CurveID) bool { return lean && group == utls.X25519MLKEM768 }
	for _, e := range spec.Extensions {
		switch e := e.(type) {
		case *utls.RenegotiationInfoExtension:
			e.Renegotiation = utls.RenegotiateNever // it is sent all the same, and keys can be exported
		case *utls.ALPNExtension:
			e.AlpnProtocols = []string{"http/1.1"}
		case *utls.SupportedCurvesExtension:
			e.Curves = slices.DeleteFunc(e.Curves, dropped)
		case *utls.KeyShareExtension:
			e.KeyShares = slices.DeleteFunc(e.KeyShares, func(s utls.KeyShare) bool { return dropped(s.Group) })
		}
	}
	return spec, err
}
