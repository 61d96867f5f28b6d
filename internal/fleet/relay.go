package fleet

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"regexp"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
)

const (
	flagTLSOnly = 1 << iota
	flagPinned
)

// A Relay is what a client needs to dial one relay.
type Relay struct {
	ID NodeID
	// Revision is that of the record that this entry came from. An invite of
	// format 1 keeps only the latest among its entries, and gives it to them all.
	Revision uint64

	Addr        netip.AddrPort // for both TCP and UDP
	Secret      carrier.Secret
	Pin         carrier.Pin // zero verifies the certificate in the ordinary way
	ServerName  string
	Fingerprint carrier.Fingerprint
	Padding     carrier.Padding
	TLSOnly     bool // behind a reverse proxy, which QUIC cannot cross
}

// Target returns how to open a carrier of one kind to r.
func (r *Relay) Target(kind carrier.Kind) carrier.Target {
	return carrier.Target{
		Addr: r.Addr, Kind: kind, Secret: r.Secret, Pin: r.Pin,
		ServerName: r.ServerName, Fingerprint: r.Fingerprint, Padding: r.Padding,
	}
}

// kinBytes is how much of a relay's secret it keeps in the next. Nothing else in its record
// tells it from another relay that was given its id.
const kinBytes = 2

// NextSecret returns a secret for a relay that must not be known by its old one.
func NextSecret(old carrier.Secret) carrier.Secret {
	rand.Read(old[kinBytes:])
	return old
}

// Akin reports whether one secret may have come from the other by NextSecret.
func Akin(a, b carrier.Secret) bool { return bytes.Equal(a[:kinBytes], b[:kinBytes]) }

var hostPattern = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)*[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

// maxServerName keeps an account's list of relays within the notes that carry it.
const maxServerName = 128

func (r *Relay) validate() error {
	var nameErr error
	if len(r.ServerName) > maxServerName || !hostPattern.MatchString(r.ServerName) {
		nameErr = fmt.Errorf("server name %q: it must be a host name of at most %d characters in lower case, such as www.example.org",
			r.ServerName, maxServerName)
	}
	return errors.Join(checkAddr(r.Addr), nameErr)
}

// add leaves out Revision, which the enclosing record or invite holds.
func (r *Relay) add(b *cryptobyte.Builder) {
	var flags uint8
	if r.TLSOnly {
		flags |= flagTLSOnly
	}
	if r.Pin != (carrier.Pin{}) {
		flags |= flagPinned
	}
	b.AddUint16(r.ID)
	b.AddUint8(flags)
	b.AddUint8(uint8(r.Fingerprint))
	b.AddUint8(uint8(r.Padding))
	addAddr(b, r.Addr)
	addShort(b, r.ServerName)
	b.AddBytes(r.Secret[:])
	if flags&flagPinned != 0 {
		b.AddBytes(r.Pin[:])
	}
}

func (r *Relay) read(s *cryptobyte.String) bool {
	var flags uint8
	ok := s.ReadUint16(&r.ID) && s.ReadUint8(&flags) && s.ReadUint8((*uint8)(&r.Fingerprint)) &&
		s.ReadUint8((*uint8)(&r.Padding)) && readAddr(s, &r.Addr) && readShort(s, &r.ServerName) && s.CopyBytes(r.Secret[:])
	r.TLSOnly = flags&flagTLSOnly != 0
	return ok && (flags&flagPinned == 0 || s.CopyBytes(r.Pin[:]))
}
