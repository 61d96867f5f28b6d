package fleet

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net/netip"
	"time"
)

// In TLS the server shows its certificate first, and an exit's names the product. So a caller must knock: its
// hello offers one protocol (ALPN), whose name only those can work out who know the authority's key. Every
// node's file has that key, and a scanner does not. A knock admits nobody, since the caller's certificate follows.
func (id *Identity) knock(exit NodeID) string {
	mac := hmac.New(sha256.New, id.Authority[:])
	mac.Write(binary.BigEndian.AppendUint16([]byte("larchway knock"), exit))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// WithFamiliar returns a copy of id whose servers ask no knock of callers at some addresses.
// Nodes of release 0.4 do not knock, and a network is upgraded one node at a time.
func (id *Identity) WithFamiliar(familiar func(netip.Addr) bool) *Identity {
	with := *id
	with.familiar = familiar
	return &with
}

// knows reports whether the sender of a hello may see the certificate.
func (id *Identity) knows(hello *tls.ClientHelloInfo) bool {
	isNamed := hello.ServerName == tlsName(id.Role, id.ID)
	if !isNamed && hello.ServerName != "" {
		return false
	}
	protocols := hello.SupportedProtos
	if len(protocols) == 1 && hmac.Equal([]byte(protocols[0]), []byte(id.knock(id.ID))) {
		return true
	}
	// The operator's pass takes the knock's place. A direct call must not depend on the clocks.
	if _, err := id.VerifyPass(protocols, id.ID, time.Now()); err == nil || errors.Is(err, ErrPassTime) {
		return true
	}
	from, err := netip.ParseAddrPort(hello.Conn.RemoteAddr().String())
	return isNamed && err == nil && id.familiar != nil && id.familiar(from.Addr().Unmap())
}

// NamelessTLS is ClientTLS for a caller whom a censor may watch. Its hello has no server
// name, since that names the product. Exits of release 0.5 and earlier refuse it.
func (id *Identity) NamelessTLS(exit NodeID) *tls.Config {
	config := id.ClientTLS(exit)
	name := config.ServerName
	config.ServerName, config.InsecureSkipVerify = "", true // which the next function makes up for
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: id.roots, DNSName: name})
		return err
	}
	return config
}
