package distributor

import (
	"maps"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

// A lapse is an address that a relay may serve again, after an absence or the loss of its disk.
// It then has the same secret, which its former cell knows.
type lapse struct {
	At      Time
	Told    int
	Members []cells.Account // never changed
}

// lapse drops an address with no blame.
func (c *core) lapse(now Time, a *address) {
	maps.DeleteFunc(c.Lapsed, func(_ netip.AddrPort, l lapse) bool { return l.At < now-lostMemory })
	c.Lapsed[a.Entry.Addr] = lapse{now, c.table.State().Cells[a.Number].Told, slices.Clone(c.table.Members(a.Number))}
	c.table.Drop(a.Number)
	c.forget(a)
}

// restore gives an address that had lapsed back to its members.
func (c *core) restore(now Time, entry fleet.Relay) {
	was, a := c.Lapsed[entry.Addr], &address{Entry: entry, evidence: evidence{quiet: now}}
	delete(c.Lapsed, entry.Addr)
	c.Addresses[entry.Addr] = a
	c.enlist(a)
	c.table.Rejoin(now, a.Number, was.Members)
	c.table.Shown(a.Number, was.Told-len(c.table.Members(a.Number)))
}
