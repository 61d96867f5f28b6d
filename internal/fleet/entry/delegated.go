package entry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// These tables only the root key signs. A row of Keys or Admins is ended by a cell in the field Revoked.
const (
	Keys    Table = 6  // by the number of a fleet.Grant
	Denials Table = 7  // by a hash of the rule; see package deny
	Admins  Table = 13 // of the accounts service, by a hash of the secret
)

// ServiceFacts has what the accounts service's databases must agree on. Each row has one cell.
const ServiceFacts Table = 8

// Its keys.
const (
	CastingVote = iota // names the database that may give out names with just half of the exits
	GivesCells         // has no value, and says that some instance gives out cells
)

// Delegable has a bit for each table that a delegated key may sign. Tables 9 and 10 are kept for its later needs.
const Delegable uint64 = 1<<Accounts | 1<<Merges | 0xf<<8

// An entry that a delegated key signs has, in place of the usual kind,
//
//	delegatedKind (1) | the grant's number (2) | length (uvarint) | fleet.Grant
//
// A thief could date an entry as he likes, so exits check a key's expiry when its holder calls them, and not here.
const delegatedKind = 65

// stampRoom is how far past its expiry a key's stamps may go. With no bound it could set a stamp that nothing can follow.
const stampRoom = 10 * 365 * 24 * time.Hour

// Permits reports whether a grant lets its key sign the table. Nil stands for the root key.
func (t Table) Permits(g *fleet.Grant) bool { return g == nil || g.Tables>>t&1 != 0 }

func appendKind(body []byte, g *fleet.Grant) []byte {
	if g == nil {
		return append(body, kind)
	}
	return AppendPrefixed(append(body, KeyMark(g.Number)...), g.Signed)
}

// KeyMark returns what follows the first byte in every entry that a delegated key has signed.
func KeyMark(number uint16) []byte {
	return binary.BigEndian.AppendUint16([]byte{delegatedKind}, number)
}

// cutKind undoes appendKind.
func cutKind(body []byte) (key uint16, grant, rest []byte, ok bool) {
	if len(body) < 3 {
		return 0, nil, nil, false
	} else if body[0] != delegatedKind {
		return 0, nil, body[1:], body[0] == kind
	}
	key = binary.BigEndian.Uint16(body[1:])
	grant, rest, ok = CutPrefixed(body[3:])
	return key, grant, rest, ok && key != 0
}

func (e *Entry) verifyDelegated(authority fleet.PublicKey) error {
	body, _ := fleet.EntryBody(e.Signed) // it has been parsed
	_, signed, _, _ := cutKind(body)
	g, err := authority.VerifyGrant(signed)
	if err != nil {
		return err
	} else if g.Number != e.Key || !e.Table.Permits(g) {
		return fmt.Errorf("log entry: delegated key %d may not sign table %d", e.Key, e.Table)
	}
	latest, keys := e.Stamp, make(map[uint64]bool, len(e.Rows))
	for _, r := range e.Rows {
		keys[r.Key] = true
		for c := range r.Cells.All() {
			latest = max(latest, c.Stamp)
		}
	}
	if len(keys) < len(e.Rows) {
		return errMalformed
	} else if latest > uint64(g.Expires.Add(stampRoom).UnixNano()) {
		return errors.New("log entry: it is dated long after its key's expiry")
	}
	return g.Key.VerifyEntry(e.Signed)
}
