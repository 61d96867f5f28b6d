package join

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/cryptobyte"
)

// Version is the version of the messages inside the handshake, and of
// everything that the join then carries.
const Version = 2

// MaxToken is the longest account token that a Hello carries, and the longest proof.
const MaxToken = 400

// MaxClient bounds a Hello's Client.
const MaxClient = 48

var (
	// ErrMalformed reports a message that does not parse.
	ErrMalformed = errors.New("join: malformed message")
	// ErrVersion reports an authentic message of another version.
	ErrVersion = errors.New("join: the peer speaks another protocol version")
)

// SessionID names a session. It is a hash of the session's public key, so to
// know it is not enough to join. Relays never see it.
type SessionID [16]byte

// Session returns the id of the session whose key this is.
func (k *StaticKey) Session() SessionID { return sessionOf(k.Public[:]) }

func sessionOf(public []byte) SessionID {
	sum := sha256.Sum256(public)
	return SessionID(sum[:len(SessionID{})])
}

// Score ranks an exit as a session's standby: the highest is the first choice.
// Both ends use it, so a client that has lost track looks in the right places.
func Score(session SessionID, exit uint16) uint64 {
	var in [len(session) + 2]byte
	binary.BigEndian.PutUint16(in[copy(in[:], session[:]):], exit)
	sum := sha256.Sum256(in[:])
	return binary.BigEndian.Uint64(sum[:])
}

// Ticket is an exit's reminder to itself of which run of its process accepted
// an epoch, and when. The client hands it back unchanged.
type Ticket struct {
	Boot   uint64
	Issued uint64
}

// A Run is one run of an exit's process. The zero value is none.
type Run struct {
	Exit uint16
	Boot uint64 // as in the tickets that it issues
}

func addRun(b *cryptobyte.Builder, r Run) {
	b.AddUint16(r.Exit)
	b.AddUint64(r.Boot)
}

func readRun(s *cryptobyte.String) (r Run) {
	if !s.ReadUint16(&r.Exit) || !s.ReadUint64(&r.Boot) || r.Boot == 0 {
		return Run{}
	}
	return r
}

// Intent is what a Hello asks for.
type Intent uint8

// The intents. See the package comment for when each is sent.
const (
	Start Intent = iota
	Resume
	Takeover
	Ask
)

// Hello is the client's half of the handshake.
type Hello struct {
	Intent Intent
	// The client sets Key, which the handshake proves. The exit gets Session.
	Key     *StaticKey
	Session SessionID
	Token   []byte // the signed account
	Proof   []byte // the account's signature on Session

	// Epoch and Generation are the client's present ones: zero for Start, and
	// those it is leaving for Takeover.
	Epoch      uint32
	Generation uint32
	Primary    uint16 // Ask and Takeover: the exit that serves Epoch
	Standby    uint16 // Ask and Takeover: the exit that holds Generation
	Ticket     Ticket // Resume: from the epoch's first Welcome
	// FirstStandby is from that Welcome too, until the client has heard of a copy or released the pledge.
	FirstStandby Run

	Path        uint32 // the session core's name for this join
	Ordered     bool   // the carrier is a byte stream
	Proven      bool   // the carrier was proven under an earlier join
	Urgent      bool   // the session has no delivering carrier
	Lapsed      bool   // the client has been away too long, and has given Epoch up for good
	Present     bool   // a round trip to the primary has worked within the five minutes
	WasRefused  bool   // the client has had no session since exits last refused it one
	FirstStream uint64 // the first stream id of the epoch being joined
	FinalsFrom  uint64 // list no stream below this id

	Ballot []byte // how its disguises have fared; see package advice
	Place  Place
	Client string // its release and system, of which MaxClient bytes are sent; empty for Resume
}

// JoinEpoch returns the epoch to which an accepted Hello's join belongs.
func (h *Hello) JoinEpoch() uint32 {
	if h.Intent == Resume {
		return h.Epoch
	}
	return h.Epoch + 1
}

// signsMandates is a flag that every Hello must set. Exits would keep no copy of a session without mandates.
const signsMandates = true

func (h *Hello) marshal() ([]byte, error) {
	if max(len(h.Token), len(h.Proof)) > MaxToken {
		return nil, errors.New("join: account token too long")
	}
	var b cryptobyte.Builder
	b.AddUint8(Version)
	b.AddUint8(uint8(h.Intent))
	b.AddUint8(packFlags(h.Ordered, h.Urgent, h.Proven, h.Lapsed, h.Present, signsMandates, h.WasRefused))
	b.AddUint32(h.Epoch)
	b.AddUint32(h.Generation)
	b.AddUint16(h.Primary)
	b.AddUint16(h.Standby)
	b.AddUint64(h.Ticket.Boot)
	b.AddUint64(h.Ticket.Issued)
	b.AddUint32(h.Path)
	b.AddUint64(h.FirstStream)
	b.AddUint64(h.FinalsFrom)
	addField(&b, h.Token)
	addField(&b, h.Proof)
	addRun(&b, h.FirstStandby)
	addField(&b, h.Ballot)
	addPlace(&b, h.Place)
	addField(&b, []byte(h.Client[:min(len(h.Client), MaxClient)]))
	return b.Bytes()
}

// parseHello ignores what follows the last field: padding today, and room for
// additions that need no new version.
func parseHello(p []byte) (Hello, error) {
	var (
		h     Hello
		flags uint8
	)
	s, err := afterVersion(p)
	if err != nil {
		return h, err
	}
	ok := s.ReadUint8((*uint8)(&h.Intent)) && s.ReadUint8(&flags) &&
		s.ReadUint32(&h.Epoch) && s.ReadUint32(&h.Generation) && s.ReadUint16(&h.Primary) && s.ReadUint16(&h.Standby) &&
		s.ReadUint64(&h.Ticket.Boot) && s.ReadUint64(&h.Ticket.Issued) &&
		s.ReadUint32(&h.Path) && s.ReadUint64(&h.FirstStream) && s.ReadUint64(&h.FinalsFrom) &&
		readField(&s, &h.Token) && readField(&s, &h.Proof)
	if !ok || h.Intent > Ask || max(len(h.Token), len(h.Proof)) > MaxToken || h.JoinEpoch() == 0 || h.Intent == Start && h.Epoch != 0 {
		return Hello{}, ErrMalformed
	}
	var signs bool
	unpackFlags(flags, &h.Ordered, &h.Urgent, &h.Proven, &h.Lapsed, &h.Present, &signs, &h.WasRefused)
	if !signs {
		return Hello{}, ErrMalformed
	}
	h.FirstStandby = readRun(&s)
	if readField(&s, &h.Ballot) { // an earlier release has zeros here, or nothing
		h.Place = readPlace(&s)
	}
	var client []byte
	if readField(&s, &client) {
		h.Client = string(client[:min(len(client), MaxClient)])
	}
	return h, nil
}
