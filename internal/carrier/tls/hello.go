package tls

import (
	"encoding/hex"
	"math/rand/v2"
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
	if id == utls.HelloChrome_Auto {
		updateChrome(&spec, lean)
	}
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

// trustAnchors is the body of Chrome 156's trust_anchors extension, which follows its root store.
var trustAnchors, _ = hex.DecodeString("00b8" +
	"0582df1302010582df1302060582df13020d0582df13020e0582df13020f0582df1302120582df1302130582df130214" +
	"08839a648c9b2d010708839a648c9b2d010808839a648c9b2d010908839a648c9b2d010a08839a648c9b2d010b" +
	"08839a648c9b2d010c08839a648c9b2d010d08839a648c9b2d011208839a648c9b2d0113" +
	"04d679090104d679090404d679090504d679090604d679090704d679090804d679090a04d679090b04d679090c04d679090d04d679090f")

// updateChrome turns the library's Chrome 133 into the 156 that the quic carrier shows.
func updateChrome(spec *utls.ClientHelloSpec, lean bool) {
	const mldsa44, mldsa65, mldsa87, trustAnchorsID = 0x0904, 0x0905, 0x0906, 0xca34
	grease := utls.SignatureScheme(0x0a0a + 0x1010*rand.N(16))
	for _, e := range spec.Extensions {
		if e, ok := e.(*utls.SignatureAlgorithmsExtension); ok {
			e.SupportedSignatureAlgorithms = slices.Insert(e.SupportedSignatureAlgorithms, 0, grease, mldsa44, mldsa65, mldsa87)
		}
	}
	if !lean {
		at := 1 + rand.N(len(spec.Extensions)-1) // between the two GREASE ones
		spec.Extensions = slices.Insert(spec.Extensions, at, utls.TLSExtension(&utls.GenericExtension{Id: trustAnchorsID, Data: trustAnchors}))
	}
}
