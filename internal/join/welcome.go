package join

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Silence is how long an exit goes without hearing a peer before it counts
// that peer as dead.
const Silence = 1200 * time.Millisecond

// LongestWait bounds how long full exits can keep a new client from asking again.
const LongestWait = 30 * time.Second

// Verdict is the exit's answer to a Hello.
type Verdict uint8

// The verdicts. Only Accepted comes with keys.
const (
	Accepted   Verdict = iota // Ticket; for Takeover also Finals and More
	RetryAfter                // Wait: overloaded or still starting; the session's clock stops meanwhile
	Elsewhere                 // Reason; Card of an exit to try, or none if the client should choose; Overloaded and Wait if it is full
	NotHere                   // no session and no recent enough copy
	Expired                   // Finals and More
	Revoked                   // Reason: the account is finished, at every exit
	Refused                   // Reason: a bad or lapsed account, its session limit, or another version
	Stale                     // the session has moved on to a later epoch
	Answer                    // to Ask: Primary and HasCopy
)

var verdictNames = [...]string{
	"accepted", "retry_after", "elsewhere", "not_here", "expired", "revoked", "refused", "stale", "answer",
}

func (v Verdict) String() string {
	if int(v) < len(verdictNames) {
		return verdictNames[v]
	}
	return fmt.Sprintf("verdict(%d)", uint8(v))
}

// Welcome is the exit's half of the handshake.
type Welcome struct {
	Verdict Verdict
	Ticket  Ticket
	Wait    time.Duration
	Card    []byte // a signed exit card
	Reason  string // for the user
	Advice  []byte // how the account's relays fare on the client's network; see package advice
	// Substitutes are the signed records of relays that work, for an account whose own do not.
	// A carrier that freezes may bring nothing but its Welcome.
	Substitutes []byte
	// Leads are the server names and hellos to try there, if connections freeze; see package advice.
	// They are left out if they are longer than Room.
	Leads []byte

	// Ways are, if PrimaryParted, those of the account's relays that still reach the primary.
	Ways []uint16

	Primary Condition // of Hello.Primary

	PrimaryParted   bool // the primary says that only some relays reach it
	StandbyGone     bool // Hello.Standby is Gone, and is not expected back with a copy
	StandbyRefusing bool // its port refuses connections, which a firewall can bring about too
	IPv6            bool // this exit reaches IPv6 destinations
	HasCopy         bool // it would answer a Takeover with Accepted, Expired or Uncopied
	Overloaded      bool // it is short of CPU, or with Elsewhere, full
	Lapsed          bool // with Refused: the account is suspended or has run out
	News            bool // a list of relays has been waiting for the client

	// Untouched is, for a takeover, the first stream that the primary cannot have
	// started if it was under a Pledge. It is zero if the exit cannot say.
	Untouched uint64
	// FirstStandby, in a Welcome that opens an epoch, makes a Pledge for all its streams.
	FirstStandby Run
	// Uncopied is that standby's word, with NotHere, that it has recorded nothing of the epoch and never will.
	Uncopied bool

	// Finals come with any verdict that ends the Hello's epoch. They are in rising order of stream. The exit may list any number; those
	// that do not fit in the packet are left out, and More is set.
	Finals []Final
	More   bool
	// Complete says that they are the primary's own, so nothing was delivered of a stream that has none.
	Complete bool
}

// EndsAccount reports whether w refuses the account itself, and not only this session of it.
func (w *Welcome) EndsAccount() bool { return w.Verdict == Revoked || w.Verdict == Refused && w.Lapsed }

// size is that of all but the Finals and the Leads.
func (w *Welcome) size() int {
	const fixed = 3 + 16 + 4 + 8 + 7*2 + 1 + 10
	return fixed + len(w.Card) + len(w.Reason) + len(w.Advice) + len(w.Substitutes) + 2*len(w.Ways)
}

// Room returns how long w's Leads may be.
func (w *Welcome) Room() int {
	return MaxPacket - handshakeOverhead - w.size() - len(w.Finals)*maxFinal
}

// marshal encodes w in at most room bytes.
func (w *Welcome) marshal(room int) ([]byte, error) {
	room -= w.size()
	if room < maxFinal {
		return nil, errors.New("join: card and reason too long for a Welcome")
	}
	var page []byte
	rest := w.Finals
	for ; len(rest) > 0 && len(page)+maxFinal <= room; rest = rest[1:] {
		page = AppendFinal(page, rest[0])
	}

	var b cryptobyte.Builder
	b.AddUint8(Version)
	b.AddUint8(uint8(w.Verdict))
	b.AddUint8(packFlags(w.Primary.Heard(), w.HasCopy, w.More || len(rest) > 0, w.Overloaded, w.News, w.IPv6, w.Primary == Gone, w.StandbyGone))
	b.AddUint64(w.Ticket.Boot)
	b.AddUint64(w.Ticket.Issued)
	addDuration(&b, w.Wait)
	b.AddUint64(w.Untouched)
	addField(&b, w.Card)
	addField(&b, []byte(w.Reason))
	addField(&b, page)
	addField(&b, w.Advice)
	b.AddUint8(packFlags(w.Primary == BothDark, w.Primary == Isolated, w.PrimaryParted, w.Primary == Refusing, w.StandbyRefusing, w.Uncopied, w.Lapsed, w.Complete))
	addField(&b, w.Substitutes)
	addField(&b, AppendRelays(nil, w.Ways))
	addRun(&b, w.FirstStandby)
	if len(page)+len(w.Leads) > room {
		addField(&b, nil)
	} else {
		addField(&b, w.Leads)
	}
	return b.Bytes()
}

func parseWelcome(p []byte) (Welcome, error) {
	var (
		w                  Welcome
		flags, more        uint8
		reason, page, ways []byte

		alive, isolated, gone, refusing, dark bool
	)
	s, err := afterVersion(p)
	if err != nil {
		return w, err
	}
	ok := s.ReadUint8((*uint8)(&w.Verdict)) && s.ReadUint8(&flags) &&
		s.ReadUint64(&w.Ticket.Boot) && s.ReadUint64(&w.Ticket.Issued) && readDuration(&s, &w.Wait) && s.ReadUint64(&w.Untouched) &&
		readField(&s, &w.Card) && readField(&s, &reason) && readField(&s, &page) && readField(&s, &w.Advice) &&
		s.ReadUint8(&more) && readField(&s, &w.Substitutes) && readField(&s, &ways)
	if !ok || w.Verdict > Answer {
		return Welcome{}, ErrMalformed
	}
	unpackFlags(flags, &alive, &w.HasCopy, &w.More, &w.Overloaded, &w.News, &w.IPv6, &gone, &w.StandbyGone)
	unpackFlags(more, &dark, &isolated, &w.PrimaryParted, &refusing, &w.StandbyRefusing, &w.Uncopied, &w.Lapsed, &w.Complete)
	w.Primary = ConditionOf(alive, isolated, gone, refusing, dark)
	w.Reason, w.Ways, w.FirstStandby = string(reason), ParseRelays(ways), readRun(&s)
	readField(&s, &w.Leads) // an earlier release has zeros here, or nothing
	w.Finals, err = ParseFinals(page)
	if err != nil || w.More && len(w.Finals) == 0 {
		return Welcome{}, ErrMalformed
	}
	return w, nil
}

// AppendRelays encodes relays' ids, in two bytes each.
func AppendRelays(dst []byte, ids []uint16) []byte {
	for _, id := range ids {
		dst = binary.BigEndian.AppendUint16(dst, id)
	}
	return dst
}

// ParseRelays undoes AppendRelays.
func ParseRelays(p []byte) (ids []uint16) {
	for ; len(p) >= 2; p = p[2:] {
		ids = append(ids, binary.BigEndian.Uint16(p))
	}
	return ids
}
