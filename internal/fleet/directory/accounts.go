package directory

import (
	"context"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
)

// A usageQuery asks about some accounts, or else for one part of the whole table.
type usageQuery struct {
	Accounts []fleet.AccountID `json:"accounts,omitempty"`
	Part     uint              `json:"part"`
}

func (s *Server) usage(caller member, in *usageQuery) (usage.Packed, error) {
	switch {
	case s.ledger.Retired(caller.id):
		return nil, errRetired
	case in.Accounts == nil && caller.role == fleet.RoleOperator:
		return s.host.Usage().Part(time.Now(), in.Part), nil
	}
	return s.host.Usage().Select(time.Now(), in.Accounts), nil
}

func (s *Server) quotas(caller member, in *usage.Query) (usage.Report, error) {
	if s.ledger.Retired(caller.id) {
		return nil, errRetired
	}
	return s.host.Usage().Answer(time.Now(), s.self, in), nil
}

type keptQuery struct {
	usage.Keeper
	From uint `json:"from"`
}

func (s *Server) kept(caller member, in *keptQuery) (usage.Page, error) {
	if s.ledger.Retired(caller.id) {
		return usage.Page{}, errRetired
	}
	return s.host.Usage().Kept(time.Now(), in.Keeper, in.From), nil
}

// returnedCounts is a page of what the caller has Held.
type returnedCounts struct {
	Held usage.Packed `json:"held"`
	Last bool         `json:"last"`
}

// InheritCounts says that the exit's last process has lost none. The others have heard
// of some that it has yet to hand over, so to take theirs would count those twice.
func (s *Server) InheritCounts() { s.inherited.Store(true) }

func (s *Server) wantsCounts(from fleet.NodeID) bool {
	_, returned := s.returned.Load(from)
	return !returned && !s.inherited.Load()
}

func (s *Server) counts(caller member, in *returnedCounts) (struct{}, error) {
	if s.ledger.Retired(caller.id) {
		return struct{}{}, errRetired
	}
	if s.wantsCounts(caller.id) {
		s.host.Usage().Regain(time.Now(), caller.id, in.Held)
	}
	if s.ledger.Retired(caller.id) { // meanwhile
		s.host.Usage().Disregard(caller.id)
	}
	if in.Last {
		s.returned.Store(caller.id, true)
	}
	return struct{}{}, nil
}

// ReturnCounts gives the exit what the caller has Held of its counts.
func (c *Client) ReturnCounts(ctx context.Context, held []usage.Packed) error {
	for i, page := range held {
		if _, err := call[struct{}](ctx, c, pageTimeout, pathCounts, returnedCounts{page, i == len(held)-1}); err != nil {
			return err
		}
	}
	return nil
}

// Quotas puts a query to the exit's meter.
func (c *Client) Quotas(ctx context.Context, q usage.Query) (usage.Report, error) {
	return call[usage.Report](ctx, c, pageTimeout, pathQuotas, q)
}

// Kept asks for a page of the exit's counts that a keeper should have.
func (c *Client) Kept(ctx context.Context, keeper usage.Keeper, from uint) (usage.Page, error) {
	return call[usage.Page](ctx, c, pageTimeout, pathKept, keptQuery{keeper, from})
}

// UsageOf asks what some accounts have used at the exit.
func (c *Client) UsageOf(ctx context.Context, ids []fleet.AccountID) (usage.Packed, error) {
	return call[usage.Packed](ctx, c, pageTimeout, pathUsage, usageQuery{Accounts: ids})
}

// UsagePart asks for one of usage.Parts of all accounts' use at the exit.
func (c *Client) UsagePart(ctx context.Context, part uint) (usage.Packed, error) {
	return call[usage.Packed](ctx, c, pageTimeout, pathUsage, usageQuery{Part: part})
}
