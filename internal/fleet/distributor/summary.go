package distributor

import (
	"maps"
	"slices"

	"larchway.example/larchway/internal/fleet/directory"
)

// maxSuspects bounds those that a summary names.
const maxSuspects = 100

func (c *core) summary() *directory.CellSummary {
	census, troubled := c.table.Census(), c.table.Troubled()
	s := &directory.CellSummary{
		Online: c.crowd.online, Missing: len(c.crowd.missing), Besieged: c.infiltrated(), Outage: c.scouts.since != 0,
		Held: len(c.Addresses), Spent: len(c.bought), PerDay: c.config.PerDay, Troubled: len(troubled), Suspects: []string{},
	}
	for _, n := range census {
		s.Accounts += n
	}
	s.Served, s.Twice = s.Accounts-census[0], s.Accounts-census[0]-census[1]
	for _, a := range troubled[:min(len(troubled), maxSuspects)] {
		s.Suspects = append(s.Suspects, c.IDs[a].String())
	}
	for _, id := range slices.Sorted(maps.Keys(c.relays)) {
		status := c.relays[id].status
		s.Spares += status.Spares
		if status.Hook {
			s.Hooks++
		}
		if status.Fault != "" {
			s.Failing = append(s.Failing, id)
		}
	}
	return s
}
