// Package login is how a client and a relay recognise each other. The client
// checks the relay's certificate, and then proves in the cookie of one ordinary
// request that it knows the relay's secret.
// Only the check of a certificate with no pin reads the client's clock.
package login

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
)

// The cookie's value is the unpadded URL-safe base64 of
//
//	nonce (16) | tag (16) | random filler
//
// The version is not sent but goes into the tag, so that the value is all noise.
const (
	version   = 1
	tagSize   = 16
	maxFiller = 64
)

// A Nonce is random, and names one key.
type Nonce [16]byte

// What a keyed hash is for.
const (
	purposeName byte = iota
	purposeTag
	purposeKey
	purposeNack
	purposeAnswer
	purposeHello
)

func keyedHash(secret carrier.Secret, purpose byte, kind carrier.Kind, n Nonce) [sha256.Size]byte {
	h := hmac.New(sha256.New, secret[:])
	h.Write([]byte{version, purpose, byte(kind)})
	h.Write(n[:])
	return [sha256.Size]byte(h.Sum(nil))
}

// cookieName differs between relays, since a reverse proxy can see it.
func cookieName(secret carrier.Secret) string {
	names := [...]string{"sid", "session", "id", "token", "auth", "sess", "uid", "s"}
	return names[int(keyedHash(secret, purposeName, 0, Nonce{})[0])%len(names)]
}

// Header returns the headers of a request that opens one carrier to t, and the
// key that the relay will hold for that carrier if it accepts.
func Header(t carrier.Target) (http.Header, seal.Secret) {
	value := make([]byte, len(Nonce{})+tagSize+mathrand.IntN(maxFiller+1))
	rand.Read(value)
	n := Nonce(value)
	tag := keyedHash(t.Secret, purposeTag, t.Kind, n)
	copy(value[len(n):], tag[:tagSize])
	return http.Header{
		"Cookie":     {cookieName(t.Secret) + "=" + base64.RawURLEncoding.EncodeToString(value)},
		"User-Agent": {"Mozilla/5.0"},
	}, keyedHash(t.Secret, purposeKey, t.Kind, n)
}

// NackKey returns a new key for one message to t that cannot wait for the login.
func NackKey(t carrier.Target) (n Nonce, key seal.Secret) {
	rand.Read(n[:])
	return n, keyedHash(t.Secret, purposeNack, carrier.QUIC, n)
}

// ServerName is the name that t's certificate is for.
func ServerName(t carrier.Target) string {
	if t.ServerName == "" {
		return t.Addr.Addr().Unmap().String()
	}
	return t.ServerName
}

// Host is the authority of the request to t, as a browser would write it.
func Host(t carrier.Target) string {
	return strings.TrimSuffix(net.JoinHostPort(cmp.Or(t.CDNHost, ServerName(t)), strconv.Itoa(int(t.Addr.Port()))), ":443")
}
