package distributor

import (
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/cells"
)

// In a small network, relays may have no room for a lifeline, and no two cells may be fit to merge. If nobody is online to
// report a burn either, it would never be mended. So a stranded account's whole cell swaps its address for a new one.
// The account may only have left, so that is done in one spell of each probation at most. See journal/lifelines.md.

// swapAfter leaves time to find a lifeline first.
const swapAfter = 20 * time.Second

type swaps struct {
	due   map[cells.Account]Time // of those that were stranded while too few could tell, and have not come back
	began Time                   // the last spell
	cells [][]cells.Account      // whose new addresses have yet to open
}

// swapAddresses gives up an address of each account whose swap is due.
func (c *core) swapAddresses(now Time) {
	s := &c.swaps
	for _, account := range slices.Sorted(maps.Keys(s.due)) {
		due, waits := s.due[account]
		inSpell := now < s.began+cells.StrandedFor
		worked := func(a cells.Address) bool { return c.table.State().Cells[a].Reached > due-swapAfter }
		switch p := c.present[account]; {
		case p != nil && p.online(now) || c.table.HasLifeline(account) || slices.ContainsFunc(c.table.Addresses(account), worked):
			delete(s.due, account)
		case waits && now >= due && (inSpell || now > s.began+c.config.Cells.Probation):
			if c.swap(now, account) && !inSpell {
				s.began = now
			}
		}
	}
}

// swap reports whether an account had an address that nobody uses, and that could be replaced.
func (c *core) swap(now Time, account cells.Account) bool {
	if supply, _ := c.supply(now); supply.Budget <= len(c.swaps.cells) || supply.Room > len(c.swaps.cells) {
		return false // where there is room, a lifeline is on its way
	}
	for _, number := range c.table.Addresses(account) {
		if a := c.numbered[number]; a.reach() == 0 && c.relays[a.Entry.ID].replaces(now) {
			members := slices.Clone(c.table.Members(number))
			for _, member := range members {
				delete(c.swaps.due, member)
				if c.present[member] != nil {
					c.present[member].swapped = now
				}
			}
			c.swaps.cells = append(c.swaps.cells, members)
			c.table.Drop(number)
			c.lose(now, a, "its accounts are silent, and there is no room for a lifeline")
			return true
		}
	}
	return false
}

// finishSwap gives a new address to the cell that has waited longest.
func (c *core) finishSwap(now Time, a *address) {
	c.enlist(a)
	c.table.Reunite(now, a.Number, c.swaps.cells[0])
	c.swaps.cells = c.swaps.cells[1:]
}
