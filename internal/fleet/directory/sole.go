package directory

import (
	"context"
	"maps"
	"slices"
	"sync"

	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
)

// If only one exit has a revocation and then dies, the others come back without it and cannot know. So
// an operator who has reached only one exit waits until that has passed the revocation to a relay or a peer.
const pathSole = "/v2/sole"

// soleCopies has the items that relays should carry, that the operator has brought, and that no other node has fetched.
type soleCopies struct {
	mu  sync.Mutex
	ids map[entry.ID]bool
	// An item can be fetched while Add waits for the disk, and so before it is in ids.
	adding int
	passed []entry.ID
}

// addFromOperator is the host's Add, and notes what that gives the relays to carry.
func (s *Server) addFromOperator(items [][]byte) error {
	before, _ := s.ledger.Carried().IDs(entry.AllBuckets())
	s.sole.mu.Lock()
	s.sole.adding++
	s.sole.mu.Unlock()
	err := s.host.Add(items...)
	after, _ := s.ledger.Carried().IDs(entry.AllBuckets())
	s.sole.mu.Lock()
	defer s.sole.mu.Unlock()
	sole := slices.AppendSeq(Without(after, before), maps.Keys(s.sole.ids))
	s.sole.ids = map[entry.ID]bool{}
	for _, id := range Without(Without(sole, Without(sole, after)), s.sole.passed) {
		s.sole.ids[id] = true
	}
	s.sole.adding--
	if s.sole.adding == 0 {
		s.sole.passed = nil
	}
	return err
}

// PassedOn notes that another node has been given some items.
func (s *Server) PassedOn(ids []entry.ID) {
	s.sole.mu.Lock()
	defer s.sole.mu.Unlock()
	for _, id := range ids {
		delete(s.sole.ids, id)
	}
	if s.sole.adding > 0 {
		s.sole.passed = append(s.sole.passed, ids...)
	}
}

// SameAs reports whether another node's items have the sum that a view's have. If so, this exit has no sole copy.
func (s *Server) SameAs(v ledger.View, theirs entry.ID) bool {
	s.sole.mu.Lock()
	ids := slices.Collect(maps.Keys(s.sole.ids)) // first, so that the sum covers them
	s.sole.mu.Unlock()
	same := v.Sum() == theirs
	if same {
		s.PassedOn(ids)
	}
	return same
}

// Sole says whether an exit is the only node with something that bars somebody.
type Sole struct {
	Items int `json:"items"`
	// Heard says that some relay or other exit is in touch, and so will soon have them.
	Heard bool `json:"heard"`
}

func (s *Server) soleItems(member, *struct{}) (Sole, error) {
	heard := len(s.host.Unseen()) < len(s.ledger.Exits())-1 ||
		slices.ContainsFunc(s.Relays(), func(r RelaySeen) bool { return r.Age < NewsTime })
	s.sole.mu.Lock()
	defer s.sole.mu.Unlock()
	return Sole{len(s.sole.ids), heard}, nil
}

// Sole asks the exit.
func (c *Client) Sole(ctx context.Context) (Sole, error) {
	return call[Sole](ctx, c, callTimeout, pathSole, struct{}{})
}
