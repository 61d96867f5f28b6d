package advice

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
)

// What a relay and an exit tell each other over their trunk.

// Joined is no outcome, but the Vote by which a relay learns a carrier's Voter.
const Joined = NumOutcomes

// A Vote is an exit's word to a relay of what a client reported. It comes with a
// carrier's id: that of the session's latest through this relay, if it had one.
type Vote struct {
	Voter    Voter
	Outcome  Outcome
	Network  Network // where the session is
	Kind     carrier.Kind
	Juror    bool // this relay is the first in the account's ranking
	Contrast bool // the session has just been heard by this kind of carrier, through another relay
	At       Tag  // of the address that a report is about
}

// Marshal returns
//
//	voter (1) | outcome (1) | kind (1) | flags (1: juror, 2: contrast) | network (4) | tag (4)
func (v Vote) Marshal() []byte {
	var flags byte
	if v.Juror {
		flags |= 1
	}
	if v.Contrast {
		flags |= 2
	}
	p := binary.BigEndian.AppendUint32([]byte{byte(v.Voter), byte(v.Outcome), byte(v.Kind), flags}, uint32(v.Network))
	return binary.BigEndian.AppendUint32(p, uint32(v.At))
}

// ParseVote undoes Marshal.
func ParseVote(p []byte) (Vote, error) {
	if len(p) != 12 || Outcome(p[1]) > Joined || !carrier.Kind(p[2]).Known() {
		return Vote{}, ErrMalformed
	}
	return Vote{
		Voter: Voter(p[0]), Outcome: Outcome(p[1]), Kind: carrier.Kind(p[2]), Juror: p[3]&1 != 0, Contrast: p[3]&2 != 0,
		Network: Network(binary.BigEndian.Uint32(p[4:])), At: Tag(binary.BigEndian.Uint32(p[8:])),
	}, nil
}

// A Finding is a relay's verdicts on one network.
type Finding struct {
	Network Network  `json:"network"`
	Kinds   Verdicts `json:"kinds"`
}

// A Bulletin is a relay's word to every exit of how it fares. Each has the latest
// changes and the next page of all that it knows, so a lost one is made good.
type Bulletin struct {
	At Tag // of its address
	// Load is the carriers in use, in 65,535ths of the most that it may have.
	Load uint16
	// Standing is the chance, in 255ths, that it works on a network with no verdict.
	Standing uint8
	// Fresh says that it has only just started, with no carriers.
	Fresh bool
	// Restarted adds that it knows that it ran there before, which an exit may not.
	Restarted bool

	Changes []Finding
	// Page is every finding from From to To inclusive, in rising order.
	From, To Network
	Page     []Finding
}

// A Bulletin travels as
//
//	tag (4) | load (2) | standing (1) | from (4) | to (4) | number of changes (1) | changes | page
//
// where a finding is a network (4) and its verdicts (1). Fresh is an empty change to network zero, which is none,
// and Restarted is a second.
const (
	maxFindings = (carrier.MaxPayload - 16) / 5
	maxChanges  = maxFindings / 2
)

// Marshal encodes a Bulletin that a Tally made.
func (b *Bulletin) Marshal() []byte {
	var out cryptobyte.Builder
	out.AddUint32(uint32(b.At))
	out.AddUint16(b.Load)
	out.AddUint8(b.Standing)
	out.AddUint32(uint32(b.From))
	out.AddUint32(uint32(b.To))
	changes := append(b.marks(), b.Changes...)
	out.AddUint8(uint8(len(changes)))
	for _, findings := range [][]Finding{changes, b.Page} {
		for _, f := range findings {
			out.AddUint32(uint32(f.Network))
			out.AddUint8(f.Kinds.pack())
		}
	}
	return out.BytesOrPanic()
}

// ParseBulletin undoes Marshal.
func ParseBulletin(p []byte) (*Bulletin, error) {
	var (
		b       Bulletin
		changes uint8
	)
	s := cryptobyte.String(p)
	ok := len(p) <= carrier.MaxPayload && s.ReadUint32((*uint32)(&b.At)) && s.ReadUint16(&b.Load) && s.ReadUint8(&b.Standing) &&
		s.ReadUint32((*uint32)(&b.From)) && s.ReadUint32((*uint32)(&b.To)) && s.ReadUint8(&changes) && b.From <= b.To
	for ok && !s.Empty() {
		var (
			f     Finding
			kinds uint8
		)
		ok = s.ReadUint32((*uint32)(&f.Network)) && s.ReadUint8(&kinds)
		f.Kinds = unpack(kinds)
		if len(b.Changes) < int(changes) {
			b.Changes = append(b.Changes, f)
			continue
		}
		ok = ok && b.From <= f.Network && f.Network <= b.To && (b.Page == nil || b.Page[len(b.Page)-1].Network < f.Network)
		b.Page = append(b.Page, f)
	}
	if !ok || len(b.Changes) < int(changes) {
		return nil, ErrMalformed
	}
	b.Fresh = changes > 0 && b.Changes[0] == (Finding{})
	if b.Fresh {
		b.Restarted = changes > 1 && b.Changes[1] == (Finding{})
		b.Changes = b.Changes[len(b.marks()):]
	}
	return &b, nil
}

// marks returns the changes that stand for Fresh and Restarted.
func (b *Bulletin) marks() []Finding {
	switch {
	case b.Restarted:
		return []Finding{{}, {}}
	case b.Fresh:
		return []Finding{{}}
	}
	return nil
}
