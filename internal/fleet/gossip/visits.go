package gossip

import (
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/visits"
)

func (h host) Visits(id fleet.AccountID) visits.Report {
	if h.config.Visits == nil {
		return visits.Report{}
	}
	return h.config.Visits(id)
}
