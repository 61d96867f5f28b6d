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

// Verdict is the exit's answer to a Hello.
type Verdict uint8

// The verdicts. Only Accepted comes with keys.
const (
	Accepted   Verdict = iota // Ticket; for Takeover also Finals and More
	RetryAfter                // Wait: overloaded or still starting; the session's clock stops meanwhile
	Elsewhere                 // Reason; Card of an exit to try, or none if the client should choose
	NotHere                   // no session and no recent enough copy
	Expired                   // Finals and More
	Revoked                   // Reason: the account is finished, at every exit
	Refused                   // Reason: a bad or lapsed account, its session limit, or another version
	Stale                     // the session has moved on to a later epoch
	Answer                    // to Ask: PrimaryAlive and HasCopy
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

	// Ways are, if PrimaryParted, those of the account's relays that still reach the primary.
	Ways []uint16

	PrimaryAlive    bool // the exit has heard Hello.Primary within Silence
	PrimaryIsolated bool // and that one says that no relay reaches it
	PrimaryParted   bool // or that only some do
	PrimaryGone     bool // that exit's port is closed, so it has died and is not merely silent
	StandbyGone     bool // the same of Hello.Standby
	BothDark        bool // the machines of both answer nothing, where a paused exit's would
	IPv6            bool // this exit reaches IPv6 destinations
	HasCopy         bool // it would answer a Takeover with Accepted or Expired
	Overloaded      bool // it is short of CPU
	News            bool // a list of relays has been waiting for the client

	// Untouched is, for a takeover, the first stream that the primary cannot have
	// started if it was under a Pledge. It is zero if the exit cannot say.
	Untouched uint64

	// Finals are in rising order of stream. The exit may list any number; those
	// that do not fit in the packet are left out, and More is set.
	Finals []Final
	More   bool
}

// marshal encodes w in at most room bytes.
func (w *Welcome) marshal(room int) ([]byte, error) {
	const fixed = 3 + 16 + 4 + 8 + 6*2 + 1
	room -= fixed + len(w.Card) + len(w.Reason) + len(w.Advice) + len(w.Substitutes) + 2*len(w.Ways)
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
	b.AddUint8(packFlags(w.PrimaryAlive, w.HasCopy, w.More || len(rest) > 0, w.Overloaded, w.News, w.IPv6, w.PrimaryGone, w.StandbyGone))
	b.AddUint64(w.Ticket.Boot)
	b.AddUint64(w.Ticket.Issued)
	addDuration(&b, w.Wait)
	b.AddUint64(w.Untouched)
	addField(&b, w.Card)
	addField(&b, []byte(w.Reason))
	addField(&b, page)
	addField(&b, w.Advice)
	b.AddUint8(packFlags(w.BothDark, w.PrimaryIsolated, w.PrimaryParted))
	addField(&b, w.Substitutes)
	addField(&b, AppendRelays(nil, w.Ways))
	return b.Bytes()
}

func parseWelcome(p []byte) (Welcome, error) {
	var (
		w                  Welcome
		flags              uint8
		reason, page, ways []byte
	)
	s, err := afterVersion(p)
	if err != nil {
		return w, err
	}
	ok := s.ReadUint8((*uint8)(&w.Verdict)) && s.ReadUint8(&flags) &&
		s.ReadUint64(&w.Ticket.Boot) && s.ReadUint64(&w.Ticket.Issued) && readDuration(&s, &w.Wait) && s.ReadUint64(&w.Untouched) &&
		readField(&s, &w.Card) && readField(&s, &reason) && readField(&s, &page) && readField(&s, &w.Advice)
	if !ok || w.Verdict > Answer {
		return Welcome{}, ErrMalformed
	}
	unpackFlags(flags, &w.PrimaryAlive, &w.HasCopy, &w.More, &w.Overloaded, &w.News, &w.IPv6, &w.PrimaryGone, &w.StandbyGone)
	if s.ReadUint8(&flags) { // an earlier release has padding here, which is zero, or nothing
		unpackFlags(flags, &w.BothDark, &w.PrimaryIsolated, &w.PrimaryParted)
		readField(&s, &w.Substitutes)
		readField(&s, &ways)
	}
	w.Reason, w.Ways = string(reason), ParseRelays(ways)
	if w.Finals, err = ParseFinals(page); err != nil || w.More && len(w.Finals) == 0 {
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
