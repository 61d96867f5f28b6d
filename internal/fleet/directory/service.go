package directory

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/usage"
)

// pathStore does in one round trip all that the accounts service needs of an exit before it answers a request.
const pathStore = "/v2/store"

// A Store is entries for an exit to put on its disk, and the accounts whose use it is to tell.
type Store struct {
	Writer  Writer            `json:"writer"`
	Entries [][]byte          `json:"entries,omitempty"`
	Ask     []fleet.AccountID `json:"ask,omitempty"`
	Ends    []Ticket          `json:"ends,omitempty"` // the leases under which the entries were written
}

// Sums has the use of those accounts that the exit keeps, or holds some counts of.
type Sums map[fleet.AccountID]usage.Holding

// Store succeeds once the exit's disk has the entries, or others that cover them.
func (c *Client) Store(ctx context.Context, in Store) (Sums, error) {
	const perCall = 64 // of 32 KiB at most, as a rule
	for ; len(in.Entries) > perCall; in.Entries = in.Entries[perCall:] {
		if _, err := c.Store(ctx, Store{Writer: in.Writer, Entries: in.Entries[:perCall]}); err != nil {
			return nil, err
		}
	}
	return call[Sums](ctx, c, callTimeout, pathStore, in)
}

// Obeys reports whether the exit has taken in some entries, though its disk may lack them.
func (c *Client) Obeys(ctx context.Context, entries [][]byte) bool {
	var ids []entry.ID
	for _, signed := range entries {
		ids = append(ids, entry.IDOf(signed))
	}
	wanted, err := call[list](ctx, c, callTimeout, pathOffer, list{joinIDs(ids)})
	return err == nil && len(wanted.at(0)) == 0
}

func (s *Server) store(_ member, in *Store) (Sums, error) {
	if err := s.host.Add(in.Entries...); err != nil {
		return nil, err
	} else if slices.ContainsFunc(in.Entries, s.wants) {
		return nil, errors.New("the key of one of the entries has been revoked")
	}
	if len(in.Entries) > 0 {
		s.writers.note(in.Writer)
	}
	s.leases.end(time.Now(), in.Ends)
	sums := Sums{}
	for _, id := range in.Ask {
		if sum, tells := s.host.Keeper().SumOf(id); tells {
			sums[id] = sum
		}
	}
	return sums, s.ledger.Saved()
}

// checkService comes before each of its calls, since a connection may outlast the key.
func (s *Server) checkService(key uint16, leaf *x509.Certificate) error {
	switch {
	case s.ledger.KeyRevoked(key):
		return errors.New("the service's key has been revoked")
	case time.Now().After(leaf.NotAfter):
		return errors.New("the service's key has expired")
	case !s.host.Ready():
		return errors.New("the exit is catching up")
	}
	return nil
}
