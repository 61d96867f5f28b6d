package fleet

import (
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/crypto/cryptobyte"
)

// An invite is InviteScheme and then, in base32,
//
//	format (1) | length of body (2) | body | CRC-32 of all before it (4)
//
// Base32 has no character that a chat program takes for markup or the end of a
// link, survives a change of case, and packs 5.5 bits a character into a QR
// code. The length tells a link that was cut short from one that was mistyped,
// and tells where a link ends when text follows it.
const (
	InviteScheme = "larchway://"

	// Format 5 is format 4, and says that the link is a hop's where its token cannot.
	// Format 3 has only the usual endpoints, and format 2 also has no cells.
	// Format 1 also has no key, no mirrors, and one revision for all relays.
	inviteFormat  = 5
	inviteHeadLen = 3
	maxPastedLen  = 64 << 10
)

// ErrInviteDamaged marks a link that was changed or cut short on its way.
var ErrInviteDamaged = errors.New("the invite is damaged")

var (
	inviteEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)
	schemePattern  = regexp.MustCompile(`(?i)` + InviteScheme)
	// linkPattern is how a link goes on, and words do not: with a low format, and then a length under 8 KB.
	linkPattern = regexp.MustCompile(`(?i)^A[EIMQU][A-P][A-Z2-7]{40}`)
)

// An Invite is all that a client needs to get online. It is a secret.
type Invite struct {
	Authority PublicKey
	Token     []byte
	Key       *AccountKey   // nil in an invite of format 1
	Account   Account       // what Token says
	Exits     []Certificate // a few exits to try first
	Relays    []Relay
	Cells     CellList // mostly empty; if not, there need be no Relays

	Mirrors   []Mirror  // where to fetch its relays when all are blocked
	MirrorKey MirrorKey // zero without Mirrors

	markedAsHop bool // it was read from a link of format 5
}

// IsHop reports whether the link is a hop's. A logged token has no pool, so the Account of a link that was read may not say.
func (inv *Invite) IsHop() bool { return inv.markedAsHop || inv.Account.IsHop() }

// Addresses returns all at which the holder can reach a relay.
func (inv *Invite) Addresses() []Relay { return slices.Concat(inv.Relays, inv.Cells.Relays()) }

// format is the oldest that will do. That keeps an old link's text as it was, and a client knows its saved state by that.
func (inv *Invite) format() byte {
	switch {
	case inv.Key == nil:
		return 1
	case inv.IsHop() && inv.Account.Link != Link{}:
		return 5
	case slices.ContainsFunc(inv.Addresses(), func(r Relay) bool { return !r.Endpoints.usual() }):
		return 4
	case len(inv.Cells.Addresses) > 0:
		return 3
	}
	return 2
}

// String returns the invite as a link.
func (inv *Invite) String() string {
	b := cryptobyte.NewBuilder(append(make([]byte, 0, 1024), inv.format()))
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
		b.AddBytes(inv.Authority[:])
		addShort(b, inv.Token)
		if inv.Key != nil {
			b.AddBytes(inv.Key[:])
		}
		b.AddUint8(uint8(len(inv.Exits)))
		for _, e := range inv.Exits {
			b.AddUint16(e.ID)
			b.AddBytes(e.Key[:])
		}
		var latest uint64
		for _, r := range inv.Relays {
			latest = max(latest, r.Revision)
		}
		b.AddUint64(latest)
		if inv.format() > 1 {
			inv.addMirrors(b)
		}
		if inv.format() > 2 {
			b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(inv.Cells.marshal()) })
		}
		for i := range inv.Relays {
			if inv.format() > 1 {
				b.AddBytes(binary.AppendUvarint(nil, latest-inv.Relays[i].Revision))
			}
			inv.Relays[i].add(b)
		}
	})
	raw := b.BytesOrPanic()
	raw = binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))
	return InviteScheme + inviteEncoding.EncodeToString(raw)
}

// ParseInvite finds the first link in text as people paste it: in either case,
// wrapped, quoted, indented, and with other words before and after. Its errors
// never repeat the text.
func ParseInvite(text string) (*Invite, error) {
	links, err := findLinks(text)
	if err != nil {
		return nil, err
	}
	return parseLink(links[0])
}

// ParseSoleInvite is ParseInvite for a text that must have no link to a second account.
func ParseSoleInvite(text string) (first *Invite, err error) {
	links, err := findLinks(text)
	for _, link := range links {
		inv, err := parseLink(link)
		if err != nil {
			return nil, err
		}
		if first = cmp.Or(first, inv); inv.Account.ID != first.Account.ID {
			return nil, fmt.Errorf("it has %d links, to more than one account: give each in a file of its own", len(links))
		}
	}
	return first, err
}

// findLinks returns what follows the scheme in each link, and in one at least.
func findLinks(text string) ([]string, error) {
	if len(text) > maxPastedLen {
		return nil, errors.New("not an invite: it is far too long")
	}
	text = strings.Map(dropLayout, text)
	if text == "" {
		return nil, errors.New("the invite is empty")
	}
	parts := schemePattern.Split(text, -1)[1:]
	if len(parts) == 0 {
		return nil, errors.New("not an invite: it should start with " + InviteScheme)
	}
	// Words may mention the scheme. A damaged link is not passed over, since the next could be another account's.
	if !slices.ContainsFunc(parts, linkPattern.MatchString) {
		return parts[:1], nil
	}
	return slices.DeleteFunc(parts, func(part string) bool { return !linkPattern.MatchString(part) }), nil
}

func parseLink(link string) (*Invite, error) {
	format, body, err := decodeInvite(strings.ToUpper(link))
	if err != nil {
		return nil, err
	}
	inv := new(Invite)
	if !inv.read(format, body) {
		return nil, fmt.Errorf("%w: its parts do not fit together", ErrInviteDamaged)
	}
	inv.Account, err = inv.Authority.VerifyToken(inv.Token)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInviteDamaged, err)
	}
	if len(ByAddress(inv.Addresses())) == 0 {
		return nil, errors.New("the invite's relays take only kinds of carrier that need a newer release of Larchway")
	}
	return inv, nil
}

// dropLayout removes what wrapping and quoting put inside a link: white space,
// invisible marks (a byte-order mark, a soft hyphen), hyphens, a reply's ">"
// and a shell's "\". Dropping NULs also reads the UTF-16 that PowerShell writes.
func dropLayout(r rune) rune {
	if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || strings.ContainsRune("->\\\x00", r) {
		return -1
	}
	return r
}

// decodeInvite returns the format and checked body of the link whose base32 starts text.
func decodeInvite(text string) (byte, cryptobyte.String, error) {
	decode := func(size int) ([]byte, error) {
		need := inviteEncoding.EncodedLen(size)
		if len(text) < need {
			return nil, fmt.Errorf("%w: part of it is missing; copy the whole link again", ErrInviteDamaged)
		}
		raw, err := inviteEncoding.DecodeString(text[:need])
		if err != nil || len(raw) != size {
			return nil, fmt.Errorf("%w: it is cut short or holds a character that no link has; copy it again", ErrInviteDamaged)
		}
		return raw, nil
	}
	head, err := decode(5) // a whole number of base32 characters
	if err != nil {
		return 0, nil, err
	}
	end := inviteHeadLen + int(binary.BigEndian.Uint16(head[1:]))
	raw, err := decode(end + crc32.Size)
	if err != nil {
		return 0, nil, err
	}
	if crc32.ChecksumIEEE(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return 0, nil, fmt.Errorf("%w: its checksum is wrong; copy the whole link again", ErrInviteDamaged)
	}
	if raw[0] == 0 || raw[0] > inviteFormat {
		return 0, nil, fmt.Errorf("the invite has format %d, which needs a newer release of Larchway", raw[0])
	}
	return raw[0], raw[inviteHeadLen:end], nil
}

func (inv *Invite) read(format byte, s cryptobyte.String) bool {
	var exits uint8
	if !s.CopyBytes(inv.Authority[:]) || !readShort(&s, &inv.Token) {
		return false
	}
	if format > 1 {
		inv.Key = new(AccountKey)
	}
	inv.markedAsHop = format == 5
	if inv.Key != nil && !s.CopyBytes(inv.Key[:]) || !s.ReadUint8(&exits) {
		return false
	}
	for range exits {
		e := Certificate{Role: RoleExit}
		if !s.ReadUint16(&e.ID) || !s.CopyBytes(e.Key[:]) {
			return false
		}
		inv.Exits = append(inv.Exits, e)
	}
	var revision uint64
	if !s.ReadUint64(&revision) || format > 1 && !inv.readMirrors(&s) {
		return false
	}
	var cells cryptobyte.String
	if format > 2 && (!s.ReadUint16LengthPrefixed(&cells) || !inv.Cells.read(cells)) {
		return false
	}
	if format == 3 && len(inv.Cells.Addresses) == 0 {
		return false
	}
	for !s.Empty() {
		r := Relay{Revision: revision}
		if format > 1 {
			age, size := binary.Uvarint(s)
			if size <= 0 || age > revision {
				return false
			}
			r.Revision, s = revision-age, s[size:]
		}
		if !r.read(&s) || r.validate() != nil {
			return false
		}
		inv.Relays = append(inv.Relays, r)
	}
	return len(inv.Exits) > 0 && len(inv.Addresses()) > 0
}
