package standby

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/join"
)

// Kind is the kind of a message between exits.
type Kind uint8

// The kinds. Full, Delta and End are records, from the primary to its standby.
const (
	Full    Kind = iota // the first record of a generation: every stream
	Delta               // the streams that have changed or gone, and the clock
	End                 // the epoch is over: Cause, and the final offsets
	Ack                 // the standby holds this record
	Refill              // the standby lacks what came before this record
	Fence               // Epoch has opened; all before it are void
	Deposit             // a Full from an exit that is not the primary; see deposit.go
)

// IsRecord reports whether a message of this kind is for the receiver to keep, and so is no answer.
func (k Kind) IsRecord() bool { return k <= End || k == Deposit }

// carriesMandate reports whether a message of this kind can replace what a ledger holds.
func (k Kind) carriesMandate() bool { return k == Full || k == End || k == Fence || k == Deposit }

// A Route is a way to the client: one of its carriers, at one relay.
type Route struct {
	Relay   uint16
	Carrier uint32
}

// MaxRoutes is as many paths as a session has.
const MaxRoutes = 8

// Message is what one exit tells another about a session. No payload is ever
// copied, only how far each upload has got.
type Message struct {
	Kind       Kind
	Cause      Cause
	Session    join.SessionID
	Account    uint64
	Epoch      uint32
	Generation uint32
	Sequence   uint64
	// Boot names the run of the standby for which a record is meant. Otherwise
	// a late repeat could give a restarted standby a copy that looks current,
	// yet lacks what its earlier run had acknowledged.
	Boot uint64
	// Remaining is the time left until expiry. It is relative, so the exits'
	// clocks need not agree.
	Remaining time.Duration
	Started   uint64  // above every stream that the primary may have started
	Routes    []Route // all that the session has
	Streams   []join.Final
	Gone      []uint64 // in a Delta
	// Mandate is the client's for Epoch, in a Full, an End, a Fence or a Deposit. On the wire it takes the place of Gone.
	Mandate *join.Mandate
}

// expiry returns when the copy lapses that a record leaves.
func (m *Message) expiry(now Time) Time { return now + min(m.Remaining, longestLife) + clockSlack }

// Append appends the encoding of m to dst.
func (m *Message) Append(dst []byte) []byte {
	b := cryptobyte.NewBuilder(dst)
	b.AddUint8(uint8(m.Kind))
	b.AddUint8(uint8(m.Cause))
	b.AddBytes(m.Session[:])
	b.AddUint64(m.Account)
	b.AddUint32(m.Epoch)
	b.AddUint32(m.Generation)
	b.AddUint64(m.Sequence)
	b.AddUint64(m.Boot)
	b.AddUint32(uint32(m.Remaining.Milliseconds()))
	b.AddUint64(m.Started)
	b.AddUint8(uint8(len(m.Routes)))
	for _, r := range m.Routes {
		b.AddUint16(r.Relay)
		b.AddUint32(r.Carrier)
	}
	if m.Mandate != nil {
		b.AddUint32(join.MandateSize / 8)
		b.AddBytes(m.Mandate.Marshal())
	} else {
		b.AddUint32(uint32(len(m.Gone)))
		for _, stream := range m.Gone {
			b.AddUint64(stream)
		}
	}
	dst = b.BytesOrPanic() // only a length prefix can fail
	for _, f := range m.Streams {
		dst = join.AppendFinal(dst, f)
	}
	return dst
}

// maxStreams is several times what one record of a session can name.
const maxStreams = 1 << 17

var errMalformed = errors.New("standby: malformed message")

// ParseMessage decodes one whole message. It does not keep p.
func ParseMessage(p []byte) (m Message, err error) {
	var remaining, gone uint32
	s := cryptobyte.String(p)
	ok := s.ReadUint8((*uint8)(&m.Kind)) && s.ReadUint8((*uint8)(&m.Cause)) && s.CopyBytes(m.Session[:]) &&
		s.ReadUint64(&m.Account) && s.ReadUint32(&m.Epoch) && s.ReadUint32(&m.Generation) &&
		s.ReadUint64(&m.Sequence) && s.ReadUint64(&m.Boot) && s.ReadUint32(&remaining) &&
		s.ReadUint64(&m.Started) && readRoutes(&s, &m.Routes) && s.ReadUint32(&gone)
	if !ok || m.Kind > Deposit || m.Cause > Superseded || m.Epoch == 0 || uint64(gone)*8 > uint64(len(s)) {
		return Message{}, errMalformed
	}
	m.Remaining = time.Duration(remaining) * time.Millisecond
	words := s[:gone*8]
	if s = s[len(words):]; gone > 0 && m.Kind.carriesMandate() {
		m.Mandate, err = join.ParseMandate(words)
		if err != nil {
			return Message{}, errMalformed
		}
	} else {
		for stream := range slices.Chunk(words, 8) {
			m.Gone = append(m.Gone, binary.BigEndian.Uint64(stream))
		}
	}
	m.Streams, err = join.ParseFinals(s)
	if err != nil || len(m.Streams)+len(m.Gone) > maxStreams {
		return Message{}, errMalformed
	}
	return m, nil
}

func readRoutes(s *cryptobyte.String, out *[]Route) bool {
	var n uint8
	ok := s.ReadUint8(&n) && n <= MaxRoutes
	for ; ok && n > 0; n-- {
		var r Route
		ok = s.ReadUint16(&r.Relay) && s.ReadUint32(&r.Carrier)
		*out = append(*out, r)
	}
	return ok
}
