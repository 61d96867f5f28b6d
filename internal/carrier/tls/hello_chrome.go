package tls

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"

	utls "github.com/refraction-networking/utls"
)

// trustAnchors is the body of Chrome 156's trust_anchors extension, which follows its root store.
var trustAnchors, _ = hex.DecodeString("00b8" +
	"0582df1302010582df1302060582df13020d0582df13020e0582df13020f0582df1302120582df1302130582df130214" +
	"08839a648c9b2d010708839a648c9b2d010808839a648c9b2d010908839a648c9b2d010a08839a648c9b2d010b" +
	"08839a648c9b2d010c08839a648c9b2d010d08839a648c9b2d011208839a648c9b2d0113" +
	"04d679090104d679090404d679090504d679090604d679090704d679090804d679090a04d679090b04d679090c04d679090d04d679090f")

// chromeHello turns the library's Chrome 133 into the hello with which Chrome 156 opens a WebSocket.
func chromeHello(lean bool) (utls.ClientHelloSpec, error) {
	const mldsa44, mldsa65, mldsa87, trustAnchorsID = 0x0904, 0x0905, 0x0906, 0xca34
	spec, err := utls.UTLSIdToSpec(utls.HelloChrome_133)
	if err != nil {
		return spec, err
	}
	spec.Extensions = slices.DeleteFunc(spec.Extensions, func(e utls.TLSExtension) bool {
		_, onlyForHTTP2 := e.(*utls.ApplicationSettingsExtensionNew)
		return onlyForHTTP2
	})
	grease := utls.SignatureScheme(0x0a0a + 0x1010*rand.N(16))
	for _, e := range spec.Extensions {
		switch e := e.(type) {
		case *utls.SignatureAlgorithmsExtension:
			e.SupportedSignatureAlgorithms = slices.Insert(e.SupportedSignatureAlgorithms, 0, grease, mldsa44, mldsa65, mldsa87)
		case *utls.RenegotiationInfoExtension:
			e.Renegotiation = utls.RenegotiateNever // it is sent all the same, and keys can be exported
		case *utls.ALPNExtension:
			e.AlpnProtocols = []string{upgradable}
		}
	}
	if !lean {
		at := 1 + rand.N(len(spec.Extensions)-1) // between the two GREASE ones
		spec.Extensions = slices.Insert(spec.Extensions, at, utls.TLSExtension(&utls.GenericExtension{Id: trustAnchorsID, Data: trustAnchors}))
	}
	return spec, nil
}
