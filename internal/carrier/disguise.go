package carrier

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
)

// A Pin is the start of the SHA-256 of a certificate's public key. Finding
// another key for a given pin takes 2^128 tries, and invites stay short.
type Pin = [16]byte

// PinOf returns the pin of a DER-encoded SubjectPublicKeyInfo.
func PinOf(publicKeyInfo []byte) Pin {
	sum := sha256.Sum256(publicKeyInfo)
	return Pin(sum[:len(Pin{})])
}

// A Fingerprint names the browser whose hello a tls carrier sends. A client
// treats one that it does not know as Chrome. The quic carrier has only Chrome's.
type Fingerprint uint8

// The fingerprints. Their numbers are stored in invites and never change.
const (
	Chrome Fingerprint = iota
	Firefox
	Safari
	Edge
	IOS
)

var fingerprintNames = []string{"chrome", "firefox", "safari", "edge", "ios"}

// Current returns the browser whose hello is sent for f. Only Chrome's and Firefox's can
// be checked against captures. Edge is built on Chromium, and an operator who chose
// Safari's hello wanted one that is not Chrome's.
func (f Fingerprint) Current() Fingerprint {
	if f == Firefox || f == Safari || f == IOS {
		return Firefox
	}
	return Chrome
}

func (f Fingerprint) String() string {
	if int(f) < len(fingerprintNames) {
		return fingerprintNames[f]
	}
	return fmt.Sprintf("fingerprint(%d)", uint8(f))
}

// MarshalText writes the fingerprint's name.
func (f Fingerprint) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText reads a fingerprint's name.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	i := slices.Index(fingerprintNames, string(text))
	if i < 0 {
		return fmt.Errorf("unknown fingerprint %q: want one of %s", text, strings.Join(fingerprintNames, ", "))
	}
	*f = Fingerprint(i)
	return nil
}

// A Hello is the form of a handshake's first message.
type Hello struct {
	Fingerprint Fingerprint `json:"fingerprint,omitzero"`
	// Small leaves out the post-quantum key share, so that the hello fits in one
	// segment. Some middleboxes drop any other, but no current browser sends such a one.
	Small bool `json:"small,omitempty"`
}

// IsSmallHello reports whether a hello is of the form that a small or lean one has.
// Like old programs it has no post-quantum share, but over TCP it is otherwise a
// recent browser's, and over QUIC it offers a single group.
func IsSmallHello(h *tls.ClientHelloInfo) bool {
	const encryptedHello, trustAnchors = 0xfe0d, 0xca34
	if slices.Contains(h.SupportedCurves, tls.X25519MLKEM768) {
		return false
	}
	if slices.Contains(h.Extensions, trustAnchors) {
		return true // no browser that sends this lacks the share
	}
	return slices.Equal(h.SupportedProtos, []string{"http/1.1"}) && slices.Contains(h.Extensions, encryptedHello) ||
		slices.Equal(h.SupportedProtos, []string{"h3"}) && len(h.SupportedCurves) == 1
}

// A Disguise is what a censor sees of a carrier at whichever relay. With only its Kind
// set it is plain: it has the server name and the browser of the relay's own record.
type Disguise struct {
	Kind Kind   `json:"kind"`
	Name string `json:"name,omitempty"` // a borrowed server name
	// Swapped says that the hello is that of Browser.
	Swapped bool        `json:"swapped,omitempty"`
	Browser Fingerprint `json:"browser,omitzero"`
}

// Plain reports whether d follows the relay's record.
func (d Disguise) Plain() bool { return d == Disguise{Kind: d.Kind} }

// Usual reports whether d is the plain disguise of the first kind, which a client prefers to all others.
func (d Disguise) Usual() bool { return d == Disguise{} }
