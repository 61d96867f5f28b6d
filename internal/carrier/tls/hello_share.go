package tls

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"net"

	utls "github.com/refraction-networking/utls"
)

// p256Share begins the key_share extension of a ServerHello that has chosen P-256 (RFC 8446,
// section 4.2.8): its type and length, the group, and the length of an uncompressed point.
var p256Share = []byte{0, 51, 0, 69, 0, 23, 0, 65}

// maxP256Hello is longer than such a ServerHello.
const maxP256Hello = 256

// A shareWatch gives the library the P-256 key of a hello if the server chooses that share. The
// library keeps only the first share's key, and takes it up once it has read the ServerHello.
type shareWatch struct {
	net.Conn
	chosen func() // nil unless the ServerHello is awaited
	read   []byte
}

// keepP256 replaces the P-256 share of c's hello with one whose key it has.
func (w *shareWatch) keepP256(c *utls.UConn) error {
	key, err := ecdh.P256().GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	for _, e := range c.Extensions {
		if e, ok := e.(*utls.KeyShareExtension); ok {
			e.KeyShares[len(e.KeyShares)-1].Data = key.PublicKey().Bytes()
		}
	}
	w.chosen = func() { c.HandshakeState.State13.KeyShareKeys.Ecdhe = key }
	return nil
}

func (w *shareWatch) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if w.chosen != nil && len(w.read) < maxP256Hello {
		w.read = append(w.read, p[:min(n, maxP256Hello-len(w.read))]...)
		if bytes.Contains(w.read, p256Share) {
			w.chosen()
			w.chosen = nil
		}
	}
	return n, err
}
