package fleet

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
)

// A short address is a web address of one account: a base URL, and then a Ticket in base32. A browser that opens it
// gets the account's page. A client never sends the secret. It asks for a file that is named after the secret,
//
//	BASE/TICKET           the page
//	BASE/LOCATOR/ab/cd…   a sealed AddressReply, or the account's mirror file
//
// so it need not trust the server's certificate, or a CDN. See journal/the-short-address.md.
const (
	// MaxAddress is the length of the longest short address.
	MaxAddress = 99
	// MaxAddressBase is what that leaves for the base URL.
	MaxAddressBase = MaxAddress - ticketChars
	// MaxAddressReply bounds a sealed AddressReply.
	MaxAddressReply = 4 * MirrorFileSize

	locatorTag   = 3
	locatorSize  = locatorTag + 8
	secretSize   = 13
	checksumSize = 2
	ticketChars  = ((locatorSize+secretSize+checksumSize)*8 + 4) / 5
)

// A Locator names an account to the accounts service, and opens nothing. It is a keyed tag of the account's id, and then
// the id under a mask that derives from the tag. So the service turns a made-up one away without reading its database.
type Locator [locatorSize]byte

// LocatorOf returns an account's, under the network's key for addresses.
func LocatorOf(key [32]byte, id AccountID) (l Locator) {
	tag := DeriveKey(key, "address tag "+id.String())
	copy(l[:locatorTag], tag[:])
	binary.BigEndian.PutUint64(l[locatorTag:], uint64(id)^l.mask(key))
	return l
}

func (l Locator) mask(key [32]byte) uint64 {
	mask := DeriveKey(key, "address mask "+string(l[:locatorTag]))
	return binary.BigEndian.Uint64(mask[:])
}

// Account undoes LocatorOf, and reports whether l was made under the key.
func (l Locator) Account(key [32]byte) (id AccountID, ok bool) {
	id = AccountID(binary.BigEndian.Uint64(l[locatorTag:]) ^ l.mask(key))
	return id, LocatorOf(key, id) == l
}

func (l Locator) String() string { return encodeSegment(l[:]) }

// ParseLocator reads one segment of a path.
func ParseLocator(segment string) (l Locator, ok bool) {
	ok = decodeSegment(l[:], segment)
	return l, ok
}

// A Ticket is the end of a short address:
//
//	locator (11) | secret (13) | the end of their CRC-32 (2)
type Ticket struct {
	Locator Locator
	secret  [secretSize]byte
}

// TicketOf returns an account's. It changes with the account's link.
func TicketOf(key [32]byte, a Account) Ticket {
	secret := DeriveKey(key, "address secret "+a.ID.String()+string(a.Link[:]))
	return Ticket{LocatorOf(key, a.ID), [secretSize]byte(secret[:])}
}

func (t Ticket) String() string {
	raw := slices.Concat(t.Locator[:], t.secret[:])
	return encodeSegment(binary.BigEndian.AppendUint16(raw, uint16(crc32.ChecksumIEEE(raw))))
}

// ParseTicket reads one segment of a path, in either case.
func ParseTicket(segment string) (t Ticket, ok bool) {
	var raw [locatorSize + secretSize + checksumSize]byte
	if !decodeSegment(raw[:], segment) {
		return t, false
	}
	t = Ticket{Locator(raw[:]), [secretSize]byte(raw[locatorSize:])}
	return t, strings.EqualFold(t.String(), segment)
}

// Equal takes as long wherever the secrets differ.
func (t Ticket) Equal(other Ticket) bool {
	return subtle.ConstantTimeCompare(t.secret[:], other.secret[:]) == 1 && t.Locator == other.Locator
}

func encodeSegment(raw []byte) string { return strings.ToLower(inviteEncoding.EncodeToString(raw)) }

func decodeSegment(into []byte, segment string) bool {
	raw, err := inviteEncoding.DecodeString(strings.ToUpper(segment))
	copy(into, raw)
	return err == nil && len(raw) == len(into)
}

// replyKey names and seals a reply, which is thus like a mirror's file to anyone who sees it pass.
func (t Ticket) replyKey() MirrorKey {
	var seed [32]byte
	copy(seed[:], t.secret[:])
	key := DeriveKey(seed, "address reply")
	return MirrorKey(key[:])
}

// ReplyPath returns the name of the account's AddressReply, below its locator.
func (t Ticket) ReplyPath() string { return t.replyKey().Path() }

// An AddressReply is what a client gets for a short address. It has a link, or else the reason why it has none.
type AddressReply struct {
	Link  string `json:"link,omitempty"`
	Lapse Lapse  `json:"lapse,omitempty"`
}

// SealReply pads a reply to a whole number of mirror files, and seals it.
func (t Ticket) SealReply(reply AddressReply) []byte {
	text, _ := json.Marshal(reply) // it has no field that could fail
	padding := MirrorFileSize - 1 - (len(text)+BoxOverhead-1)%MirrorFileSize
	return BoxKey(t.replyKey().derive("key")).Seal(append(text, bytes.Repeat([]byte(" "), padding)...))
}

// OpenReply undoes SealReply.
func (t Ticket) OpenReply(sealed []byte) (reply AddressReply, err error) {
	text, ok := BoxKey(t.replyKey().derive("key")).Open(sealed)
	if !ok {
		return reply, errors.New("the server answered with some other page")
	}
	err = json.Unmarshal(text, &reply)
	return reply, err
}

// An Address is a short address. It is as secret as the link that it leads to.
type Address struct {
	Base   string // a URL that ends in a slash
	Ticket Ticket
}

func (a Address) String() string { return a.Base + a.Ticket.String() }

// Folder returns the URL below which the account's sealed files are.
func (a Address) Folder() string { return a.Base + a.Ticket.Locator.String() + "/" }

// These say why an address has given a client no link.
var (
	ErrAddressUnreachable = errors.New("the address cannot be fetched just now")
	ErrAddressUnknown     = errors.New("a server answers with no account; unless a Wi-Fi log-in page or a block is in the way, the address has been replaced, so ask for the new one")
)

// IsAddressError reports whether err is one of those, or a LapseError.
func IsAddressError(err error) bool {
	return errors.Is(err, ErrAddressUnreachable) || errors.Is(err, ErrAddressUnknown) || errors.As(err, new(LapseError))
}

// A LapseError is the reason in an AddressReply.
type LapseError Lapse

func (e LapseError) Error() string {
	reason := "has been closed"
	switch Lapse(e) {
	case LapseSuspended:
		reason = "is suspended"
	case LapseExpired:
		reason = "has expired"
	}
	return "the account " + reason + "; open its address in a browser to see whom to ask"
}
