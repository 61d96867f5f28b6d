package distributor

import (
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/directory"
)

const (
	// sightingLife allows for one that is late.
	sightingLife = directory.SightingEvery * 3 / 2
	// missingFor is how long an account whose session fell silent counts as missing.
	missingFor = 15 * time.Minute
)

// A presence is an account that has lately had a session.
type presence struct {
	exit   fleet.NodeID
	heard  Time
	silent bool // its session has not been heard since, and has not said goodbye
	unseen bool // the service has since lost sight of its exit, and so would not have been told of that
	// presumed says that it only might have had a session.
	presumed bool
	report   fleet.CellReport
	swapped  Time // when its cell last swapped its address

	// checking is an address of another cell that the account has been asked to try, or nil.
	checking *address
	// checks is when it has earned back all that it has been asked (the generic cell rate algorithm).
	checks Time
}

func (p *presence) online(now Time) bool  { return !p.silent && now < p.heard+sightingLife }
func (p *presence) missing(now Time) bool { return p.silent && now < p.heard+missingFor }

// setAccounts takes all that are not revoked. Those of the very first call are no newcomers.
// It leaves alone any that was enrolled while they were being read, when there were so many.
func (c *core) setAccounts(now Time, accounts []fleet.Account, enrolled int) {
	class, inService, expired := cells.Newcomer, make([]bool, len(c.IDs)), make([]bool, len(c.IDs))
	if len(c.IDs) == 0 {
		class = cells.Senior
	}
	for _, account := range accounts {
		isExpired := account.Expired(time.Unix(0, int64(now)))
		if a, known := c.numbers[account.ID]; known {
			c.unsaved = c.unsaved || c.accounts[a].Link != account.Link
			c.accounts[a], inService[a], expired[a] = account, !isExpired, isExpired
		} else if !isExpired && !account.IsHop() { // a hop is told of no address but its gates'
			c.enrol(account, class)
		}
	}
	for a, in := range inService[:enrolled] {
		switch {
		case c.table.State().Accounts[a].Out != in:
			continue
		case in || expired[a]:
			c.table.SetOut(cells.Account(a), !in)
		default:
			c.table.Revoke(cells.Account(a))
		}
		c.waiting = true
	}
}

func (c *core) enrol(account fleet.Account, class cells.Class) cells.Account {
	c.numbers[account.ID] = c.table.Enrol(class)
	c.IDs, c.accounts, c.waiting, c.unsaved = append(c.IDs, account.ID), append(c.accounts, account), true, true
	return c.numbers[account.ID]
}

// see takes an exit's word of a session. Only a report that the account's own key has sealed counts.
func (c *core) see(now Time, exit fleet.NodeID, s directory.Sighting) {
	a, known := c.numbers[s.Account]
	if !known || c.table.State().Accounts[a].Out {
		return
	}
	report, err := c.config.Source.AccountKey(c.accounts[a]).OpenReport(s.Report)
	if err != nil {
		return
	}
	if c.present[a] == nil {
		c.present[a] = new(presence)
	}
	p, heard := c.present[a], now-max(s.Silent, 0)
	// An idle session was called heard for a while after it fell silent. Any later word is of another session.
	if s.Silent > 0 && p.heard > heard+sightingLife {
		return
	}
	p.exit, p.heard, p.silent, p.unseen, p.presumed, p.report = exit, heard, s.Silent > 0, false, false, report
	if report.Held != c.listOf(now, a, true).Digest() {
		c.tell(a)
	}
}

// listOf returns an account's addresses, and with checks any that it is only to try.
func (c *core) listOf(now Time, a cells.Account, checks bool) fleet.CellList {
	c.Stamp = max(c.Stamp+1, uint64(now))
	list := fleet.CellList{Stamp: c.Stamp}
	add := func(at *address) {
		list.Addresses = append(list.Addresses, fleet.CellAddress{Relay: at.Entry, Tag: at.tag()})
	}
	for _, number := range c.table.Addresses(a) {
		add(c.numbered[number])
	}
	if p := c.present[a]; checks && p != nil && p.checking != nil && !c.isMember(a, p.checking) {
		add(p.checking)
	}
	return list
}

// filedList is the list for the mirrors, which has no address to try but a scout.
func (c *core) filedList(now Time, id fleet.AccountID) fleet.CellList {
	return c.listOf(now, c.numbers[id], c.scouts.since != 0)
}

// changed has an account's list sent through its session, and written for the mirrors.
func (c *core) changed(a cells.Account) {
	c.tell(a)
	if c.present[a] != nil {
		c.file(a, awaited)
	} else {
		c.file(a, lacking)
	}
}

func (c *core) tell(a cells.Account) {
	if p := c.present[a]; p != nil && !p.presumed {
		if c.untold[p.exit] == nil {
			c.untold[p.exit] = map[cells.Account]bool{}
		}
		c.untold[p.exit][a] = true
	}
}

// takeLists returns some of those that wait for an exit. One that is lost is sent again at its session's next sighting.
func (c *core) takeLists(now Time, exit fleet.NodeID) map[fleet.AccountID][]byte {
	lists := map[fleet.AccountID][]byte{}
	for a := range c.untold[exit] {
		if len(lists) == directory.MaxSightings/2 {
			break
		}
		delete(c.untold[exit], a)
		lists[c.IDs[a]] = c.config.Source.AccountKey(c.accounts[a]).SealList(c.listOf(now, a, true))
	}
	return lists
}
