package distributor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/directory"
)

const (
	// echoLife is how old the orders may be that a status quotes. It allows for several lost calls.
	echoLife = 30 * time.Second
	// A relay that has not been heard for awayAfter may have lost its clients, and nothing is then held against its addresses.
	awayAfter = 4 * directory.AnnounceInterval
	// goneAfter is when its cells get other addresses, in time for their sessions to resume.
	goneAfter = 2 * time.Minute
	// closeAfter lets the members of an address that is given up hear of that before its relay closes it.
	closeAfter = 4 * time.Second
	// moveAfter is how long a burned relay is held back, to see whether many others were burned with it.
	moveAfter = 20 * time.Second
)

// A relay is what the distributor knows of one that serves cells.
type relay struct {
	status  directory.CellStatus
	heard   Time // when it last said that it was healthy, or zero
	burned  Time // since when it has said so of its own address, or zero
	tries   int  // that it has been ordered to make in this run
	missed  Time // since when it has been away while most others were not, or zero
	freezes int  // of its addresses in a row
	rested  Time // it gets no order before then
}

func (r *relay) up(now Time) bool { return r != nil && r.status.Healthy && now < r.heard+awayAfter }

// coming is how many addresses it has yet to try to open.
func (r *relay) coming() int { return max(min(r.tries-r.status.Tries, r.status.Room), 0) }

// room is how many it could be asked for, those included.
func (r *relay) room(now Time) int {
	if now < r.rested && r.freezes > 0 {
		return r.coming()
	}
	return r.status.Room
}

// replaces reports whether it could open another address in place of one that it closed.
func (r *relay) replaces(now Time) bool {
	return r.up(now) && (now >= r.rested || r.freezes == 0) && (r.status.Spares > r.status.Room || r.status.Hook)
}

// froze rests a relay whose addresses freeze one after another, since a censor's lists hold whole providers.
func (r *relay) froze(now Time, probation time.Duration) {
	r.freezes++
	if r.freezes >= 2 {
		r.rested = now + probation<<min(2*(r.freezes-2), 5)
	}
}

// setRelays takes the records of all nodes. A retired relay's addresses are dropped at once.
func (c *core) setRelays(nodes []*fleet.Record) {
	c.sight.exits = 0
	for _, n := range nodes {
		switch {
		case n.Exit != nil && n.State != fleet.Retired:
			c.sight.exits++
		case n.Relay == nil:
		case n.State == fleet.Retired && c.relays[n.Relay.ID] != nil:
			delete(c.relays, n.Relay.ID)
		case n.State != fleet.Retired && c.relays[n.Relay.ID] == nil:
			c.relays[n.Relay.ID] = new(relay)
		}
	}
}

// hear takes a relay's sealed status, and returns its sealed orders or nil.
func (c *core) hear(now Time, id fleet.NodeID, sealed []byte) []byte {
	r, key := c.relays[id], fleet.CellKeyOf(c.config.Source.Secret("cells"), id)
	status, ok := directory.OpenCells[directory.CellStatus](key, sealed)
	if !ok || r == nil {
		return nil
	}
	orders := directory.CellOrders{Run: status.Run, Serial: status.Serial, Stamp: int64(now), Stay: c.infiltrated() || r.burned == 0 || now < r.burned+moveAfter}
	// Two exits pass on each relay's statuses, so one from before a restart may come after the first of the next run.
	later := status.Run == r.status.Run && status.Serial > r.status.Serial || status.Run != r.status.Run && status.Echo > r.status.Echo
	if later && now < Time(status.Echo)+echoLife {
		c.takeStatus(now, id, r, status)
	}
	if status.Run == r.status.Run {
		orders.Tries = r.tries
		for _, open := range r.status.Open {
			if a := c.Addresses[open.Entry.Addr]; (a == nil || a.Entry.ID != id) && r.up(now) && now > c.Lost[open.Entry.Addr]+closeAfter {
				orders.Close = append(orders.Close, open.Entry.Addr)
			}
		}
	}
	return directory.SealCells(key, orders)
}

func (c *core) takeStatus(now Time, id fleet.NodeID, r *relay, status directory.CellStatus) {
	back, ordered := !r.up(now) || status.Run != r.status.Run, r.coming()
	if status.Run != r.status.Run || status.Room == 0 {
		r.tries = status.Tries
	}
	if status.Fault != "" && status.Fault != r.status.Fault {
		c.log.Warn("a relay cannot open an address", "relay", id, "error", status.Fault)
	}
	c.waiting = c.waiting || back || status.Room != r.status.Room
	c.refund(r.status, status, ordered)
	r.status = status
	if !status.Healthy {
		return
	}
	first := r.heard == 0
	r.heard, r.missed, r.burned = now, 0, cmp.Or(r.burned, now)
	if !status.Burned {
		r.burned = 0
	}
	for _, open := range status.Open {
		a := c.Addresses[open.Entry.Addr]
		switch _, lost := c.Lost[open.Entry.Addr]; {
		case lost || open.Entry.ID != id || a != nil && a.Entry.ID != id:
		case a != nil && a.Entry == open.Entry && !back:
			a.witnessed = open.Witnessed
		case c.config.Authority.VerifyCellAddress(open.Entry, open.Leave) != nil:
		case a == nil && c.Lapsed[open.Entry.Addr].Told > 0:
			c.restore(now, open.Entry)
		case a == nil:
			if a = c.add(now, open.Entry); first {
				c.Forgot = true
				c.table.Shown(a.Number, 1) // it has had members, and so is no lifeline
			}
		default:
			a.Entry = open.Entry
			c.startOver(now, a)
		}
	}
}

// refund gives back the budget for spares that a relay has opened again, having lost its disk, though they were given up before.
func (c *core) refund(was, is directory.CellStatus, ordered int) {
	most := min(was.Spares-is.Spares, is.Tries-was.Tries, ordered, len(c.bought))
	for _, open := range is.Open {
		if _, lost := c.Lost[open.Entry.Addr]; lost && most > 0 && !lists(was, open.Entry) {
			c.bought, most = c.bought[:len(c.bought)-1], most-1
		}
	}
}

func lists(status directory.CellStatus, entry fleet.Relay) bool {
	return slices.ContainsFunc(status.Open, func(open directory.OpenAddress) bool { return open.Entry.Addr == entry.Addr })
}

func (c *core) add(now Time, entry fleet.Relay) *address {
	a := &address{Entry: entry, evidence: evidence{quiet: now}}
	c.Addresses[entry.Addr] = a
	if len(c.swaps.cells) > 0 {
		c.finishSwap(now, a)
	} else if !c.scouts.takes() {
		c.enlist(a)
	}
	return a
}

func (c *core) enlist(a *address) {
	a.Number, c.waiting, c.unsaved = c.table.Add(a.Entry.ID), true, true
	c.numbered[a.Number] = a
}

// startOver voids all that clients have said of an address, and has them try it again.
func (c *core) startOver(now Time, a *address) {
	c.dismiss(a)
	a.evidence = evidence{quiet: now}
	c.nextTurn(a)
}

// nextTurn has an address's members forget how they fared at it.
func (c *core) nextTurn(a *address) {
	a.Turn++
	for _, member := range c.table.Members(a.Number) {
		c.tell(member)
	}
}

// reviewRelays drops, with no blame, the addresses that their relays no longer serve. If most
// relays and half of the exits seem to be gone, it is more likely this machine that is cut off.
func (c *core) reviewRelays(now Time) {
	up := 0
	for _, a := range c.Addresses {
		if c.relays[a.Entry.ID].up(now) {
			up++
		}
	}
	most := 2*up >= len(c.Addresses) || up > 0 && 2*len(c.sight.answered) > c.sight.exits
	for _, a := range c.sorted() {
		r := c.relays[a.Entry.ID]
		if r != nil && (r.missed == 0 || !most) {
			r.missed = now
		}
		if r == nil || r.up(now) && !lists(r.status, a.Entry) || now > r.missed+goneAfter {
			c.lapse(now, a)
		}
	}
}

// supply returns how many addresses could be had, and how many of those have been ordered already.
func (c *core) supply(now Time) (supply cells.Supply, coming int) {
	room, closing := 0, 0
	for _, r := range c.relays {
		if r.up(now) {
			room, coming = room+r.room(now), coming+r.coming()
			for _, open := range r.status.Open {
				if at, lost := c.Lost[open.Entry.Addr]; lost && at <= now && r.replaces(now) {
					closing++
				}
			}
		}
	}
	kept := min(scoutsAtOnce, (room+len(c.Addresses))/8)
	supply = cells.SupplyOf(c.config.PerDay, c.config.PerDay-len(c.bought)+coming, room-kept)
	supply.Room = room + closing
	if len(c.burns) > 0 { // an eighth of the places are then kept from accounts that have an address
		supply.Spare = max(min(supply.Spare, room-(room+len(c.Addresses))/8), 0)
	}
	supply.Replaces = func(relay fleet.NodeID) bool { return c.relays[relay].replaces(now) }
	return supply, coming
}

// order charges the budget for n addresses, as far as it goes. Each is for the relay that holds fewest,
// among those whose addresses have frozen least. A try that fails is charged too, since a hook may have paid all the same.
func (c *core) order(now Time, n int) (ordered int) {
	ids := slices.Sorted(maps.Keys(c.relays))
	for ; ordered < n && len(c.bought) < c.config.PerDay; ordered++ {
		var best *relay
		burden := func(r *relay) int { return r.freezes<<16 + len(r.status.Open) + r.coming() }
		for _, id := range ids {
			if r := c.relays[id]; r.up(now) && r.coming() < r.room(now) && (best == nil || burden(r) < burden(best)) {
				best = r
			}
		}
		if best == nil {
			break
		}
		best.tries, c.bought = best.status.Tries+best.coming()+1, append(c.bought, now)
	}
	return ordered
}
