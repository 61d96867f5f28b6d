package directory

import (
	"context"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/visits"
)

const pathVisits = "/v1/visits"

type visitsQuery struct {
	Account fleet.AccountID `json:"account"`
}

func (s *Server) visits(_ member, q *visitsQuery) (visits.Report, error) {
	return s.host.Visits(q.Account), nil
}

// Visits asks what the exit has seen of an account.
func (c *Client) Visits(ctx context.Context, id fleet.AccountID) (visits.Report, error) {
	return call[visits.Report](ctx, c, callTimeout, pathVisits, visitsQuery{id})
}
