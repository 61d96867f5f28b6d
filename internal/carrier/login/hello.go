package login

import (
	"crypto/hmac"

	"larchway.example/larchway/internal/carrier"
)

// A browser's hello for a page offers HTTP/2, in which a WebSocket cannot be opened, and a relay must choose
// HTTP/2 for every stranger. So a client signs its hello, and the relay chooses HTTP/1.1 for it. The
// signature replaces the second half of the hello's session ID, which is noise in TLS 1.3. It admits nobody.

const (
	randomAt    = 5 + 4 + 2 // after the record's header, the message's and the version
	sessionIDAt = randomAt + 32 + 1
	// SignedPrefix is how many of a connection's first bytes show whether its hello is signed.
	SignedPrefix = sessionIDAt + 32
)

func helloSignature(secret carrier.Secret, random []byte) []byte {
	sum := keyedHash(secret, purposeHello, carrier.TLS, Nonce(random))
	return sum[:tagSize]
}

// SignHello changes the session ID of a hello to t, whose random is given. Both have 32 bytes.
func SignHello(t carrier.Target, random, sessionID []byte) {
	copy(sessionID[len(sessionID)-tagSize:], helloSignature(t.Secret, random))
}

// Signed reports whether a connection's first bytes are those of a hello that a client has signed.
func (d *Door) Signed(first *[SignedPrefix]byte) bool {
	return hmac.Equal(first[SignedPrefix-tagSize:], helloSignature(d.secret, first[randomAt:]))
}
