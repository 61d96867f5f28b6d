package distributor

import (
	"context"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/entry"
)

// linkWait lets a relay hear an order, open an address and say so.
const linkWait = 8 * time.Second

// Complete adds its account's addresses to an invite that has no relay, or whose relays are probably burned. Other links
// stay as they are, so that clients of earlier releases can read them. With wait, a new account gets time for its first address.
func (d *Distributor) Complete(ctx context.Context, invite *fleet.Invite, wait bool) {
	if invite.Account.IsHop() {
		return
	}
	if s := d.Summary(); len(invite.Relays) > 0 && (s == nil || !s.Besieged && !s.Outage) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, linkWait)
	defer cancel()
	for coming := true; coming; coming = coming && wait && ctxtime.Sleep(ctx, callEvery/4) {
		d.with(func(c *core, now Time) {
			if d.version != (entry.ID{}) {
				invite.Cells, coming = c.linkedList(now, invite.Account, wait)
			}
		})
	}
}

// linkedList returns the list for an account's link, and whether its first address is still to come.
// With enrol, it takes on an account that is too new to have been read.
func (c *core) linkedList(now Time, account fleet.Account, enrol bool) (list fleet.CellList, coming bool) {
	a, known := c.numbers[account.ID]
	if !known && !enrol {
		return list, false
	} else if !known {
		a = c.enrol(account, cells.Newcomer)
	}
	s := &c.table.State().Accounts[a]
	return c.listOf(now, a, false), !s.Out && s.Since == 0
}
