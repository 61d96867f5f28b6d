package cells

import (
	"slices"
	"time"
)

// Smaller and smaller cells free an honest account in the end, but its session has only five minutes. So a stranded
// account, whose session is running out of time, is lent an address of its own: a lifeline. If the account is honest,
// nobody can burn that, and it is given back. If not, the burn convicts it. See journal/lifelines.md.

// StrandedFor is how long after it was last heard even an idle session has expired.
const StrandedFor = 6 * time.Minute

const (
	// lifelineWorth puts a lifeline behind any cell that would serve more accounts than this.
	lifelineWorth = Crowd
	// lifelineCost is how many accounts a merge may be expected to cut off, to free a lifeline. Their sessions have time left.
	lifelineCost = 4
	// lately is for how long an address that was reached counts as working, so that its silent members have only left.
	lately = 20 * time.Second
	// privateFor lets a client reach its mirror twice.
	privateFor = 130 * time.Second
)

// Strand replaces the set of stranded accounts, and reports whether any is new.
func (t *Table) Strand(accounts map[Account]bool) (more bool) {
	for a := range accounts {
		more = more || !t.stranded[a]
	}
	t.stranded = accounts
	return more
}

// Private reports whether an address is the lifeline of an account that may still come, and so must be told to no other.
func (t *Table) Private(now Time, addr Address) bool {
	c := &t.state.Cells[addr]
	return c.lent() && t.stranded[c.Borrower] && now < c.Given+privateFor
}

// Unanswered reports whether a lifeline that its account had been told before has gone unused for a probation.
func (t *Table) Unanswered(now Time, addr Address) bool {
	c := &t.state.Cells[addr]
	return c.lent() && c.Loans > 1 && c.Reached < c.Given && now > c.Given+t.config.Probation
}

// GetsThrough tells that an account uses one of its addresses, and so needs no lifeline beside that.
func (t *Table) GetsThrough(a Account, at Address) {
	if lifeline := t.lifelineOf(a); lifeline != 0 && lifeline != at {
		t.leave(a, lifeline)
		t.state.Cells[lifeline].members = nil
	}
}

// HasLifeline reports whether an account has been lent an address.
func (t *Table) HasLifeline(a Account) bool { return t.lifelineOf(a) != 0 }

// Reunite gives a new address to the members of one that was dropped.
func (t *Table) Reunite(now Time, addr Address, members []Account) {
	for _, a := range members {
		s := &t.state.Accounts[a]
		switch held := len(s.cells()); {
		case s.Out:
			continue
		case held == 0:
			s.Since = now
		case held >= t.config.Lanes: // it has been given another meanwhile
			t.withdraw(a, s.In[0])
		}
		t.join(a, addr)
	}
	t.state.Cells[addr].Given = now
}

// Rejoin gives an address that has come back to those of its members that have met no burn.
// They keep any that they have been given meanwhile, since they know those too.
func (t *Table) Rejoin(now Time, addr Address, members []Account) {
	for _, a := range members {
		if s := &t.state.Accounts[a]; !s.Out && s.Burns == 0 && len(s.cells()) < MaxLanes && t.fits(a, t.state.Cells[addr].Relay) {
			if len(s.cells()) == 0 {
				s.Since = now
			}
			t.join(a, addr)
		}
	}
	t.state.Cells[addr].Given = now
}

func (c *Cell) lent() bool { return c.Loans > 0 && len(c.members) == 1 }

func (t *Table) lifelineOf(a Account) Address {
	for _, addr := range t.Addresses(a) {
		if t.state.Cells[addr].lent() {
			return addr
		}
	}
	return 0
}

func (r *round) needsLifeline(a Account) bool {
	s := &r.state.Accounts[a]
	if !r.stranded[a] || s.Out || r.suspends(s) {
		return false
	}
	return !slices.ContainsFunc(s.cells(), func(addr Address) bool {
		c := &r.state.Cells[addr]
		return r.works(addr) || c.lent() && c.Given > r.now-StrandedFor
	})
}

// rescue finds the first account that is adrift a lifeline, and reports whether that is one to be bought. Where relays have
// no room, an address is closed to make some, since one that others have been told may be the next to burn.
func (r *round) rescue(wanted int, supply Supply) (buys bool) {
	a := r.adrift[0]
	switch r.adrift = r.adrift[1:]; {
	case r.lend(a):
		return false
	case wanted < min(supply.Room, supply.Budget):
		return true
	case wanted >= supply.Budget:
		r.refuse(a)
		return false
	}
	for {
		if r.makeRoom(&r.exposed, wanted, supply) || r.makeRoom(&r.free, wanted, supply) {
			return true
		}
		if len(r.free) > len(r.adrift) || !r.merge(lifelineCost) {
			r.refuse(a)
			for _, other := range r.adrift {
				r.refuse(other)
			}
			r.adrift = nil
			return false
		}
	}
}

// refuse takes an account for which no lifeline can be had.
func (r *round) refuse(a Account) {
	r.share(a)
	if len(r.Addresses(a)) == 0 {
		r.refused = append(r.refused, a)
	}
}

// queueRefused has those accounts wait for a cell, like any other that has no address.
func (r *round) queueRefused() {
	for _, a := range r.refused {
		s := &r.state.Accounts[a]
		r.enqueue(need(s.Class), a, r.hazard(s, r.prior))
	}
	if len(r.refused) > 0 {
		r.sortQueues()
	}
}

// lend gives an account a free address that no other has been told, and reports whether there was one.
func (r *round) lend(a Account) bool {
	cells, s := r.state.Cells, &r.state.Accounts[a]
	i := slices.IndexFunc(r.free, func(addr Address) bool { return cells[addr].Loans > 0 && cells[addr].Borrower == a })
	if i < 0 {
		i = slices.IndexFunc(r.free, func(addr Address) bool { return cells[addr].Told == 0 })
	}
	if i < 0 {
		return false
	}
	if old := r.lifelineOf(a); old != 0 {
		cells[old].Loans = 0 // it has become an ordinary cell
	}
	if len(s.cells()) == MaxLanes {
		r.withdraw(a, s.In[0])
	}
	c := &cells[r.free[i]]
	loans := 0
	if c.Loans > 0 && c.Borrower == a {
		loans, c.Told = c.Loans, c.Told-1
	}
	if len(s.cells()) == 0 {
		s.Since = r.now
	}
	r.join(a, r.free[i])
	c.Loans, c.Borrower, c.Given, r.free = loans+1, a, r.now, slices.Delete(r.free, i, i+1)
	return true
}
