package quic

import (
	"crypto/rand"
	"slices"

	"larchway.example/larchway/internal/carrier"
)

// Caddy's datagrams are too long for a 1280-byte path, on which a carrier must work. So the relay's stack
// makes shorter ones, and a browser's first flight is widened to Caddy's size as it leaves. What a narrow
// path drops is asked for by a nack, or resent by the stack, and a copy then goes as it was made.

const (
	siteDatagram = 1280
	// browserDatagram is the least that browsers put in a hello's datagrams over IPv4. Lean dials and IPv6 have less.
	browserDatagram = 1250
)

// widen returns a full datagram of the stack's at the site's size, and any other as it is. The
// connection's hello was addressed to firstID.
func widen(datagram, firstID []byte) []byte {
	if len(datagram) != carrier.MaxDatagram {
		return datagram
	}
	extra := make([]byte, siteDatagram-len(datagram))
	if rest := withoutInitial(datagram); len(rest) < len(datagram) {
		_, secret := initialSecrets(firstID)
		key := aesKey(secret)
		if p, ok := key.open(datagram[:len(datagram)-len(rest)]); ok {
			p.frames = append(p.frames, extra...)
			return append(key.seal(p), rest...)
		}
	}
	if _, short := cutShort(datagram); len(short) > 0 {
		return datagram // nothing can follow a short header
	}
	// Only the stack has the other keys. So a packet follows that opens under none, which every client ignores.
	rand.Read(extra)
	extra[0] = shortFlags | extra[0]&maskedFlags
	return slices.Concat(datagram, extra)
}
