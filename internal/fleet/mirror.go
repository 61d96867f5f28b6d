package fleet

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
)

// A mirror is any web server that holds a static file for each account:
//
//	nonce (24) | XChaCha20-Poly1305 of: format (1) | as of (8) | length (2) | relay list | length (2) | sealed CellList | zeros
//
// Its name and key come from the account's MirrorKey, and all have one size.
const (
	// MirrorFileSize leaves room for a handshake in a freeze allowance of 16 KB.
	MirrorFileSize = 4096
	// MaxMirrors is how many an invite names.
	MaxMirrors = 3

	mirrorFormat  = 1
	maxMirrorURL  = 200
	mirrorText    = MirrorFileSize - BoxOverhead
	maxMirrorList = mirrorText - 1 - 8 - 2 - 2
)

// A Mirror says where an account's file is served.
type Mirror struct {
	URL string // of the folder: https, and ending in a slash
	// Addr is the server's. Looking its name up would cost a dial, and tell the censor.
	Addr netip.AddrPort
	Pin  carrier.Pin // zero verifies the certificate in the ordinary way
}

// Validate reports why m cannot be put in an invite.
func (m *Mirror) Validate() error {
	u, err := url.Parse(m.URL)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.ContainsAny(m.URL, "?# ") ||
		!strings.HasSuffix(m.URL, "/") || len(m.URL) > maxMirrorURL {
		return fmt.Errorf("mirror %q: give a folder's URL of at most %d characters, such as https://example.org/files/", m.URL, maxMirrorURL)
	}
	return checkAddr(m.Addr)
}

// A MirrorKey names and opens one account's file.
type MirrorKey [16]byte

// MirrorKeyOf derives an account's key from the one that writers of mirrors hold.
// It changes with the account's link, so that one which was replaced learns nothing new.
func MirrorKeyOf(writerKey [32]byte, a Account) MirrorKey {
	mac := hmac.New(sha256.New, writerKey[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(a.ID)))
	if a.Link != (Link{}) {
		mac.Write(a.Link[:])
	}
	return MirrorKey(mac.Sum(nil))
}

func (k MirrorKey) derive(use string) []byte {
	var seed [32]byte
	copy(seed[:], k[:])
	key := DeriveKey(seed, "mirror "+use)
	return key[:]
}

// Path returns the name of the account's file, in one of 256 folders.
func (k MirrorKey) Path() string {
	name := hex.EncodeToString(k.derive("name")[:16])
	return name[:2] + "/" + name[2:]
}

// AsOf dates records by the last revision before the authority's next, so that it
// does not depend on how far each relay has moved.
func AsOf(records []*Record) (asOf uint64) {
	for _, r := range records {
		asOf = max(asOf, r.Revision-uint64(r.Moves)+RevisionStep-1)
	}
	return asOf
}

// Seal returns a file with as many of a relay list's records as fit. asOf is
// the AsOf of all the nodes' records that its writer knows. cells may be empty.
func (k MirrorKey) Seal(asOf uint64, list, cells []byte) []byte {
	size := 0
	for size+2 <= len(list) {
		next := size + 2 + int(binary.BigEndian.Uint16(list[size:]))
		if next > min(maxMirrorList-len(cells), len(list)) {
			break
		}
		size = next
	}
	text := binary.BigEndian.AppendUint64(append(make([]byte, 0, mirrorText), mirrorFormat), asOf)
	text = append(binary.BigEndian.AppendUint16(text, uint16(size)), list[:size]...)
	text = append(binary.BigEndian.AppendUint16(text, uint16(len(cells))), cells...)
	return BoxKey(k.derive("key")).Seal(text[:mirrorText])
}

// Open undoes Seal. The records in the list are still to be verified.
func (k MirrorKey) Open(file []byte) (asOf uint64, list, cells []byte, err error) {
	if len(file) != MirrorFileSize {
		return 0, nil, nil, fmt.Errorf("the mirror's file does not have %d bytes", MirrorFileSize)
	}
	text, ok := BoxKey(k.derive("key")).Open(file)
	if !ok {
		return 0, nil, nil, errors.New("the mirror's file was not written for this account")
	}
	var records, sealed cryptobyte.String
	s := cryptobyte.String(text[1:])
	if text[0] != mirrorFormat || !s.ReadUint64(&asOf) || !s.ReadUint16LengthPrefixed(&records) {
		return 0, nil, nil, errors.New("the mirror's file needs a newer release of Larchway")
	}
	_ = s.ReadUint16LengthPrefixed(&sealed) // a file of an earlier release may end here
	return asOf, records, sealed, nil
}

// In an invite: the number of mirrors (1) | each: address, short URL, short pin | key (16), if there are any.

// addMirrors leaves them out of a hop's link, whoever has made it. A mirror may be on a node's machine.
func (inv *Invite) addMirrors(b *cryptobyte.Builder) {
	if inv.IsHop() {
		b.AddUint8(0)
		return
	}
	b.AddUint8(uint8(len(inv.Mirrors)))
	for _, m := range inv.Mirrors {
		addAddr(b, m.Addr)
		addShort(b, m.URL)
		if m.Pin == (carrier.Pin{}) {
			addShort(b, "")
		} else {
			addShort(b, m.Pin[:])
		}
	}
	if len(inv.Mirrors) > 0 {
		b.AddBytes(inv.MirrorKey[:])
	}
}

func (inv *Invite) readMirrors(s *cryptobyte.String) bool {
	var n uint8
	if !s.ReadUint8(&n) || n > MaxMirrors {
		return false
	}
	for range n {
		var m Mirror
		var pin []byte
		if !readAddr(s, &m.Addr) || !readShort(s, &m.URL) || !readShort(s, &pin) || m.Validate() != nil ||
			pin != nil && len(pin) != len(m.Pin) {
			return false
		}
		copy(m.Pin[:], pin)
		inv.Mirrors = append(inv.Mirrors, m)
	}
	return n == 0 || s.CopyBytes(inv.MirrorKey[:])
}
