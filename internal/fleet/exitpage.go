package fleet

import (
	"encoding/binary"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/carrier"
)

// A client learns exits from a relay a page at a time:
//
//	carrier.ExitsQuery   after (2)
//	carrier.Exits        after (2) | more (1) | cards, by rising id
const (
	pageHeaderSize = 3
	cardsPerPage   = (carrier.MaxPayload - pageHeaderSize) / CertificateSize
)

// An ExitPage is a relay's answer to an ExitsQuery.
type ExitPage struct {
	After NodeID        // the query that it answers
	Exits []Certificate // with ids above After
	More  bool          // ask again, after the last of Exits
}

// ExitsQuery asks for the exits with ids above after. The first page is after 0.
func ExitsQuery(after NodeID) []byte { return binary.BigEndian.AppendUint16(nil, after) }

// AnswerExitsQuery returns the page for a query, or nil for a malformed one.
// exits must be in order of id.
func AnswerExitsQuery(query []byte, exits []Exit) []byte {
	if len(query) < 2 {
		return nil
	}
	after := binary.BigEndian.Uint16(query)
	for len(exits) > 0 && exits[0].ID <= after {
		exits = exits[1:]
	}
	page := append(ExitsQuery(after), 0)
	if len(exits) > cardsPerPage {
		page[2], exits = 1, exits[:cardsPerPage]
	}
	for _, e := range exits {
		page = append(page, e.Card...)
	}
	return page
}

// VerifyExitPage decodes a page and checks every card on it.
func (k PublicKey) VerifyExitPage(p []byte) (ExitPage, error) {
	if len(p) < pageHeaderSize {
		return ExitPage{}, fmt.Errorf("page of exits: %w", errMalformed)
	}
	page := ExitPage{After: binary.BigEndian.Uint16(p)}
	last := page.After
	for card := range slices.Chunk(p[pageHeaderSize:], CertificateSize) {
		c, err := k.VerifyCertificate(card, RoleExit)
		if err != nil {
			return ExitPage{}, err
		}
		// Ids must rise, or a relay could keep a client paging for ever.
		if c.ID <= last {
			return ExitPage{}, fmt.Errorf("page of exits: %w", errMalformed)
		}
		page.Exits, last = append(page.Exits, c), c.ID
	}
	page.More = p[2] != 0 && len(page.Exits) > 0
	return page, nil
}
