package join

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// The kinds of session note. They are untyped so that they convert to the
// session core's type. A receiver ignores kinds that it does not know.
const (
	NoteStandby    = 0 // exit to client: a Standby
	NoteEcho       = 1 // client to exit: a Number, the newest generation it knows
	NoteDrain      = 2 // exit to client: a Drain
	NoteRevoked    = 3 // exit to client: the reason, as text
	NoteGoodbye    = 4 // client to exit, any body: end the session now
	NoteHaveRelays = 5 // client to exit: a Number, the digest of its relay list; invites a newer one
	NoteReports    = 6 // client to exit: how its relays behaved, in the fleet's encoding

	// NoteRelays is the first of RelayPages kinds, exit to client, that
	// together carry one signed relay list. See SplitRelays.
	NoteRelays = 8
	RelayPages = 8

	NoteHaveRetired = 16 // client to exit: the retired exits that it knows, in the fleet's encoding
	NoteRetired     = 17 // exit to client: the signed records of some others
	NoteAdvice      = 18 // exit to client: a newer Welcome.Advice
	NoteWarning     = 19 // exit to client: that the account will soon run out, as text; empty if it no longer will
	NoteHaveOthers  = 20 // client to exit: the relays that it keeps though a list left them out, in the fleet's encoding
	NoteEvicted     = 21 // exit to client: an Evicted
	NoteWoken       = 22 // exit to client, any body: the exit was paused, and needs only this note's receipt

	NotePledge   = 24 // exit to client: a Pledge
	NoteReleased = 25 // client to exit: a Number, the Serial of the release that it knows
	NoteMandate  = 26 // client to exit: the Mandate for this epoch
	NoteToken    = 27 // client to exit: a Credential, with new terms for the same account

	NoteBallot     = 30 // client to exit: a newer Hello.Ballot
	NoteCellList   = 40 // exit to client: the accounts service's sealed list of addresses; if empty, only that there is a service
	NoteCellReport = 41 // client to exit: a sealed report for that service
	NoteDNSPass    = 42 // exit to client: what it needs to ask for advice by DNS
)

// maxNote is the session core's limit on a note's body.
const maxNote = 1000

// Number encodes the body of NoteEcho or NoteHaveRelays.
func Number(n uint64) []byte { return binary.AppendUvarint(nil, n) }

// ParseNumber is the inverse of Number.
func ParseNumber(p []byte) (n uint64, err error) {
	if !readUvarint((*cryptobyte.String)(&p), &n) {
		return 0, ErrMalformed
	}
	return n, nil
}

// Evicted lists UDP flows that the exit has closed or refused for want of room.
type Evicted []uint64

// MaxEvicted is how many fit in a note.
const MaxEvicted = maxNote / binary.MaxVarintLen64

// Marshal returns the note's body.
func (e Evicted) Marshal() (p []byte) {
	for _, flow := range e {
		p = binary.AppendUvarint(p, flow)
	}
	return p
}

// ParseEvicted is the inverse of Marshal. It stops at anything malformed.
func ParseEvicted(p cryptobyte.String) (e Evicted) {
	for flow := uint64(0); readUvarint(&p, &flow); {
		e = append(e, flow)
	}
	return e
}

// A Credential is a Hello's Token and Proof.
type Credential struct{ Token, Proof []byte }

// Marshal returns the note's body. Neither part may be longer than MaxToken.
func (c Credential) Marshal() []byte {
	var b cryptobyte.Builder
	addField(&b, c.Token)
	addField(&b, c.Proof)
	return b.BytesOrPanic()
}

// ParseCredential decodes a NoteToken.
func ParseCredential(p []byte) (c Credential, err error) {
	if s := cryptobyte.String(p); !readField(&s, &c.Token) || !readField(&s, &c.Proof) {
		return Credential{}, ErrMalformed
	}
	return c, nil
}

// Standby announces which exit holds the session's copy.
type Standby struct {
	Generation uint32 // 0 if the epoch has had no standby yet
	Card       []byte // that generation's exit; empty for generation 0
	// Missing says that no standby can be had just now, so nothing is being
	// confirmed. The one named is still the best place to try a takeover.
	Missing bool
	// SameMachine says that it runs on the primary's machine, so one loss of power would end both.
	SameMachine bool
}

// Marshal returns the note's body.
func (n Standby) Marshal() []byte {
	p := binary.BigEndian.AppendUint32(nil, n.Generation)
	return append(append(p, packFlags(n.Missing, n.SameMachine)), n.Card...)
}

// ParseStandby decodes a NoteStandby. Card points into p.
func ParseStandby(p []byte) (n Standby, err error) {
	var flags uint8
	s := cryptobyte.String(p)
	if !s.ReadUint32(&n.Generation) || !s.ReadUint8(&flags) {
		return Standby{}, ErrMalformed
	}
	unpackFlags(flags, &n.Missing, &n.SameMachine)
	n.Card = s
	return n, nil
}

// Drain announces that the exit is shutting down.
type Drain struct {
	Within time.Duration // streams still open after this long are reset
	Card   []byte        // an exit to go to, or empty
}

// Unhurried reports whether there is no deadline, which is sent as the longest time that fits.
func (n Drain) Unhurried() bool { return n.Within.Milliseconds() >= math.MaxUint32 }

// Marshal returns the note's body.
func (n Drain) Marshal() []byte {
	var b cryptobyte.Builder
	addDuration(&b, n.Within)
	return append(b.BytesOrPanic(), n.Card...)
}

// ParseDrain decodes a NoteDrain. Card points into p.
func ParseDrain(p []byte) (n Drain, err error) {
	s := cryptobyte.String(p)
	if !readDuration(&s, &n.Within) {
		return Drain{}, ErrMalformed
	}
	n.Card = s
	return n, nil
}

// pageHeader is the list's digest and its number of pages.
const pageHeader = 8 + 1

// SplitRelays cuts a signed relay list into note bodies; the i-th is sent as
// kind NoteRelays+i. The digest keeps pages of different lists apart.
func SplitRelays(digest uint64, list []byte) ([][]byte, error) {
	pages := slices.Collect(slices.Chunk(list, maxNote-pageHeader))
	if len(pages) > RelayPages {
		return nil, errors.New("join: relay list too long")
	}
	for i, chunk := range pages {
		header := append(binary.BigEndian.AppendUint64(nil, digest), byte(len(pages)))
		pages[i] = append(header, chunk...)
	}
	return pages, nil
}

// RelayAssembler puts a relay list together again. The zero value is ready.
type RelayAssembler struct {
	pages [RelayPages][]byte
}

// Add takes a note of any kind, and keeps body. It returns the list if this
// note completed it, and otherwise nil.
func (a *RelayAssembler) Add(kind int, body []byte) []byte {
	i := kind - NoteRelays
	if i < 0 || i >= RelayPages || len(body) <= pageHeader {
		return nil
	}
	header, count := body[:pageHeader], int(body[pageHeader-1])
	if i >= count || count > RelayPages {
		return nil
	}
	a.pages[i] = body
	var list []byte
	for _, page := range a.pages[:count] {
		chunk, same := bytes.CutPrefix(page, header)
		if !same {
			return nil
		}
		list = append(list, chunk...)
	}
	return list
}

// A Pledge is the primary's word that it will pass no stream from From upwards to
// its destination until the standby has a record of that. If Made is false it asks
// to be released from the last, and the client answers with NoteReleased.
type Pledge struct {
	Serial uint32 // counts up from 1 in each epoch
	Made   bool
	From   uint64
}

// Marshal returns the note's body.
func (n Pledge) Marshal() []byte {
	return binary.AppendUvarint(append(binary.BigEndian.AppendUint32(nil, n.Serial), packFlags(n.Made)), n.From)
}

// ParsePledge reads a NotePledge.
func ParsePledge(p []byte) (n Pledge, err error) {
	var flags uint8
	if s := cryptobyte.String(p); !s.ReadUint32(&n.Serial) || !s.ReadUint8(&flags) || !readUvarint(&s, &n.From) {
		return Pledge{}, ErrMalformed
	}
	unpackFlags(flags, &n.Made)
	return n, nil
}
