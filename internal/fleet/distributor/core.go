package distributor

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

// Time counts from 1970, so that it means the same to the next process.
type Time = cells.Time

const (
	day = 24 * time.Hour
	// lostMemory is how long an address that was lost is refused, should a relay offer it again.
	lostMemory = 90 * day
)

// state is what outlives the process.
type state struct {
	Table     cells.State
	IDs       []fleet.AccountID // by cells.Account
	Links     []fleet.Link      // likewise, since they name the mirror's files; only a stored state has them
	Addresses map[netip.AddrPort]*address
	Lost      map[netip.AddrPort]Time
	Lapsed    map[netip.AddrPort]lapse // those that their relays have stopped serving
	Stamp     uint64                   // of the last list
	Roll      []cells.Account          // those that had sessions
	// Forgot says that relays serve addresses of which the state had no record, so that its roll cannot be trusted either.
	Forgot bool
}

// An address is one that a relay serves.
type address struct {
	Entry  fleet.Relay
	Number cells.Address // zero for a scout, which belongs to no cell
	Turn   uint8

	witnessed advice.Witnessed
	retried   Time // when its accusers were last told to dial it again
	evidence
}

func (a *address) tag() fleet.CellTag { return fleet.CellTag{Number: uint32(a.Number), Turn: a.Turn} }

// A core makes all the distributor's decisions. It does no I/O and reads no clock.
type core struct {
	state
	config Config
	log    *slog.Logger
	rng    *rand.Rand
	table  *cells.Table

	accounts []fleet.Account // by cells.Account; only the ID and link of one that has not been in service in this run
	numbers  map[fleet.AccountID]cells.Account
	present  map[cells.Account]*presence
	untold   map[fleet.NodeID]map[cells.Account]bool // by exit: the accounts whose lists it is to be given
	hasPages bool                                    // as the Config last said
	unfiled  [urgencies]map[cells.Account]bool       // those whose mirror files are out of date

	numbered map[cells.Address]*address
	relays   map[fleet.NodeID]*relay
	bought   []Time // when each address of the last day was ordered
	burns    []Time // those of the last probation
	crowd    crowd
	scouts   scouting
	swaps    swaps
	sight    sight
	// outageEnded is the last moment of the last outage.
	outageEnded Time

	// waiting says that the table has changed since it last gave out addresses, and unsaved that the state has since it was stored.
	waiting, unsaved bool
	assigned         Time
}

func newCore(config Config, saved state, random rand.Source) *core {
	c := &core{
		state: saved, config: config, log: config.Log, rng: rand.New(random), table: cells.New(config.Cells, saved.Table, random),
		numbers: map[fleet.AccountID]cells.Account{}, present: map[cells.Account]*presence{},
		untold: map[fleet.NodeID]map[cells.Account]bool{}, relays: map[fleet.NodeID]*relay{}, swaps: swaps{due: map[cells.Account]Time{}},
	}
	if c.Addresses == nil {
		c.Addresses = map[netip.AddrPort]*address{}
	}
	if c.Lost == nil {
		c.Lost = map[netip.AddrPort]Time{}
	}
	if c.Lapsed == nil {
		c.Lapsed = map[netip.AddrPort]lapse{}
	}
	c.numbered = map[cells.Address]*address{}
	for _, a := range c.Addresses {
		c.numbered[a.Number] = a
	}
	for a, id := range c.IDs {
		c.accounts, c.numbers[id] = append(c.accounts, fleet.Account{ID: id}), cells.Account(a)
	}
	for a, link := range saved.Links {
		c.accounts[a].Link = link
	}
	c.Links = nil
	c.expect(saved.Roll)
	return c
}

// step judges the addresses, and gives out and orders others.
func (c *core) step(now Time) {
	c.reviewRelays(now)
	c.missUnseen(now)
	c.judge(now)
	c.strand(now)
	c.swapAddresses(now)
	c.missForgotten(now)
	c.reviewRoll(now)
	c.bought = slices.DeleteFunc(c.bought, func(at Time) bool { return at <= now-day })
	c.burns = slices.DeleteFunc(c.burns, func(at Time) bool { return at <= now-c.config.Cells.Probation })
	if c.waiting || now >= c.assigned+min(c.config.Cells.Probation/8, time.Minute) {
		c.waiting, c.assigned = false, now
		supply, coming := c.supply(now)
		c.order(now, max(c.table.Assign(now, supply), len(c.swaps.cells))-coming)
		for _, a := range c.sorted() {
			if a.Number != 0 && !c.table.State().Cells[a.Number].Open {
				c.lose(now, a, "to make room for another")
			}
		}
	}
	left, joined := c.table.TakeChanged()
	c.unsaved = c.unsaved || len(left)+len(joined) > 0
	for _, a := range left {
		c.tell(a)
		c.file(a, outdated)
	}
	for _, a := range joined {
		c.waiting = true // for its next lane
		c.changed(a)
	}
}

// sorted returns the addresses in an order that does not depend on chance.
func (c *core) sorted() []*address {
	all := make([]*address, 0, len(c.Addresses))
	for _, a := range c.Addresses {
		all = append(all, a)
	}
	slices.SortFunc(all, func(a, b *address) int { return a.Entry.Addr.Compare(b.Entry.Addr) })
	return all
}

// forget follows the table's own removal of an address.
func (c *core) forget(a *address) {
	c.dismiss(a)
	delete(c.Addresses, a.Entry.Addr)
	delete(c.numbered, a.Number)
	c.waiting, c.unsaved = true, true
}

// lose is forget for an address that its relay is to close at a time.
func (c *core) lose(when Time, a *address, why string) {
	c.forget(a)
	for addr, at := range c.Lost {
		if at < when-lostMemory {
			delete(c.Lost, addr)
		}
	}
	c.Lost[a.Entry.Addr] = when
	c.log.Info("gave up an address", "addr", a.Entry.Addr, "relay", a.Entry.ID, "why", why)
}
