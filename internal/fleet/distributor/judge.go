package distributor

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

// An address is given up only on the word of accounts that are online by another way, since
// silence may as well be an outage, or users who have left. When a cell's own members cannot
// speak, because all their addresses went at once, a few other accounts are asked to try it.

const (
	// checkers is how many accounts are asked, of which two must agree.
	checkers = 3
	// checkTime lets a client wait for its next dial, and then for that to fail.
	checkTime = 75 * time.Second
	// checksPerProbation bounds the addresses that an informer can learn by being asked.
	checksPerProbation = 8
	// firstQuiet is how long an address must be quiet to be checked. That doubles with each check, and again if it passes with nobody missing.
	firstQuiet = 30 * time.Second
	// settleTime is how long the evidence must stand while the relay is heard, since it may have crashed just before.
	settleTime = 5 * time.Second
	// loneTime is how long too few accusers must go unrefuted where no others can be asked. Each dials again within it.
	loneTime = 3 * time.Minute
	// retryLife is how long members are believed once they have been told to dial again.
	retryLife = 10 * time.Minute
	// frozenLife is how long an address that freezes stays open. Its few kilobytes can bring a client that still has it the next one.
	frozenLife = 90 * time.Second
)

// A tally is what some accounts that are online say of one address.
type tally [fleet.Unlisted + 1][]cells.Account

func (t *tally) count(use fleet.Use) int { return len(t[use]) }

func (t *tally) add(use fleet.Use, a cells.Account) {
	if use != fleet.Untried && int(use) < len(t) {
		t[use] = append(t[use], a)
	}
}

// charge returns the commoner failure.
func (t *tally) charge() fleet.Use {
	if t.count(fleet.Freezing) > t.count(fleet.Unreachable) {
		return fleet.Freezing
	}
	return fleet.Unreachable
}

// evidence is what is known of one address in its present turn.
type evidence struct {
	members, others tally // as of the last count
	missing         int   // members whose sessions have lately fallen silent

	quiet   Time // since when so few have got through that they could all be the censor's own
	accused Time // since when most of those who have tried it have failed, or zero

	asked    []cells.Account // to try it; nil between checks
	checked  Time            // when the last check began
	checks   int             // since it was given out
	troubles int             // the accusers and the missing, at the last check or since if fewer
}

// A crowd is how the accounts fare as a whole.
type crowd struct {
	online  int
	trusted int // of those, to check an address
	missing []cells.Account
	// besieged says that relays' own addresses fail for most, so that those who lose their cells cannot say so.
	besieged   bool
	manyBurned bool // of those addresses, by the relays' own word
	// hidden says that most know no such address, which leaves them as mute.
	hidden bool
	// freezeIsRare says that some addresses do not freeze, so that another is worth trying.
	freezeIsRare bool
	// idle are those that could be asked to check an address.
	idle []cells.Account
}

func (c *core) judge(now Time) {
	c.count(now)
	if c.watchOutage(now) {
		return
	}
	for _, a := range c.sorted() {
		if a.Number == 0 || !c.relays[a.Entry.ID].up(now) {
			continue
		}
		if given := c.table.State().Cells[a.Number].Given; given > a.checked {
			a.quiet, a.checks = max(a.quiet, given), 0
		}
		if !c.convict(now, a) && len(c.table.Members(a.Number)) > 0 && !c.table.Private(now, a.Number) {
			c.check(now, a)
		}
	}
}

// count tallies the latest reports.
func (c *core) count(now Time) {
	for _, a := range c.Addresses {
		a.members, a.others, a.missing = tally{}, tally{}, 0
	}
	var own tally
	c.crowd = crowd{besieged: c.crowd.besieged, hidden: c.crowd.hidden, idle: c.crowd.idle[:0], missing: c.crowd.missing[:0]}
	for account, p := range c.present {
		switch {
		case p.online(now):
			c.crowd.online++
			if c.table.Trusts(account) {
				c.crowd.trusted++
			}
			own.add(p.report.Own, account)
			c.countReport(now, account, p)
		case p.missing(now):
			c.crowd.missing = append(c.crowd.missing, account)
			for _, number := range c.table.Addresses(account) {
				c.numbered[number].missing++
			}
		case p.checking == nil && !p.unseen && now > max(p.checks, p.heard+missingFor) && (!p.silent || c.scouts.since == 0):
			delete(c.present, account)
		}
	}
	if works, fails := own.count(fleet.Carrying), own.count(fleet.Unreachable); works+fails > 0 {
		c.crowd.besieged = fails > works
	}
	if c.crowd.online > 0 {
		c.crowd.hidden = 2*own.count(fleet.Unlisted) > c.crowd.online
	}
	serving, burned := 0, 0
	for _, r := range c.relays {
		if r.up(now) {
			serving++
			if r.burned != 0 {
				burned++
			}
		}
	}
	c.crowd.manyBurned = burned > max(2, serving/8)
	working, freezing := 0, 0
	for _, a := range c.Addresses {
		if a.reach() > 0 {
			working++
		} else if a.members.count(fleet.Freezing) > 0 {
			freezing++
		}
	}
	c.crowd.freezeIsRare = 8*working > freezing
	slices.Sort(c.crowd.idle)
}

func (c *core) countReport(now Time, account cells.Account, p *presence) {
	through := c.through(account)
	if through != 0 {
		c.table.GetsThrough(account, through)
	}
	works := p.report.Own == fleet.Carrying || through != 0
	for _, number := range c.table.Addresses(account) {
		a := c.numbered[number]
		a.members.add(p.report.Of(a.tag()), account)
	}
	if a := p.checking; a != nil && !c.isMember(account, a) {
		a.others.add(p.report.Of(a.tag()), account)
	} else if a == nil && works && p.checks < now+c.config.Cells.Probation && c.table.Trusts(account) {
		c.crowd.idle = append(c.crowd.idle, account)
	}
}

// through returns the oldest of its cells' addresses at which an account says that it gets through, or zero.
func (c *core) through(account cells.Account) cells.Address {
	for _, number := range c.table.Addresses(account) {
		if c.present[account].report.Of(c.numbered[number].tag()) == fleet.Carrying {
			return number
		}
	}
	return 0
}

func (c *core) isMember(account cells.Account, a *address) bool {
	return slices.Contains(c.table.Addresses(account), a.Number)
}

// reach is how many members get through. Their word counts only as far as the relay sees carriers.
func (a *address) reach() int { return min(a.members.count(fleet.Carrying), a.witnessed.Working) }

// convict gives an address up if the evidence suffices, and reports whether it did.
func (c *core) convict(now Time, a *address) bool {
	var all tally
	for use := range all {
		all[use] = slices.Concat(a.members[use], a.others[use])
	}
	charge, reach := all.charge(), min(all.count(fleet.Carrying), a.witnessed.Working)
	accusers, r := all[charge], c.relays[a.Entry.ID]
	// In a large cell a third is enough, as where one provider blocks the address and the others do not.
	// In a small one, those who were asked outrank the members, since the censor may let its own through.
	most := len(accusers) > min(2*reach, cells.Crowd+reach/2) || reach < cells.Crowd && a.others.count(charge) >= 2 && a.others.count(fleet.Carrying) == 0
	if !most || charge == fleet.Freezing && (a.witnessed.Stalled == 0 || !c.crowd.freezeIsRare) {
		a.accused = 0
		if reach > 0 {
			r.freezes = 0
			c.table.Used(now, a.Number)
		}
		if reach >= cells.Crowd || reach > 0 && reach == len(c.table.Members(a.Number)) {
			a.quiet = now
			c.table.Reached(now, a.Number)
		}
		return false
	}
	if a.accused == 0 {
		a.accused = now
	}
	quorum := min(cells.Crowd, max(2, len(c.table.Members(a.Number))/2))
	enough := len(accusers) >= quorum && (charge == fleet.Freezing || c.believesMembers(now, a)) ||
		a.others.count(charge) >= 2 || a.others.count(charge) > 0 && len(accusers) >= 2
	if r.heard < a.accused+settleTime || !enough && (reach > 0 || now < a.accused+loneTime) {
		return false
	}
	if charge == fleet.Freezing {
		r.froze(now, c.config.Cells.Probation)
		c.table.Freeze(now, a.Number, a.members[charge])
		c.lose(now+frozenLife, a, "connections freeze")
	} else {
		c.burn(now, a)
	}
	return true
}

// believesMembers reports whether their word alone shows a burn. A client also gives an address up when only its flow
// was cut. So others get time to try it first, unless the members have dialled again, or addresses are being burned just now.
func (c *core) believesMembers(now Time, a *address) bool {
	return now < a.retried+retryLife || now > a.accused+checkTime || len(c.burns) > 0 && now < c.burns[len(c.burns)-1]+checkTime
}

func (c *core) burn(now Time, a *address) {
	c.table.Burn(now, a.Number)
	c.lose(now, a, "burned")
	c.burns = append(c.burns, now)
}

// infiltrated reports whether informers are at work, and so may have left some accounts no way to complain.
// They would also burn a relay's own address as soon as it moved.
func (c *core) infiltrated() bool {
	return c.crowd.besieged || c.crowd.manyBurned || len(c.burns) > max(2, len(c.Addresses)/20)
}

// mute reports whether an account that loses its cells has no way to say so.
func (c *core) mute() bool { return c.infiltrated() || c.crowd.hidden }

// troubles counts the members who fail at an address, or may be failing unheard.
func (c *core) troubles(a *address) int {
	troubles := a.members.count(fleet.Unreachable) + a.members.count(fleet.Freezing)
	if c.mute() {
		troubles += a.missing
	}
	return troubles
}

// check asks other accounts to try an address if there is cause, and lets them go when they have.
func (c *core) check(now Time, a *address) {
	troubles := c.troubles(a)
	a.troubles = min(a.troubles, troubles)
	switch quietFor := min(firstQuiet<<min(a.checks, 16), max(c.config.Cells.Probation, firstQuiet)); {
	case a.asked != nil:
		if min(a.others.count(fleet.Carrying), a.witnessed.Working) >= 2 {
			if a.missing == 0 {
				a.checks++
			}
			c.table.Reached(now, a.Number)
			c.dismiss(a)
			if a.members.count(fleet.Unreachable) > 0 && now > a.retried+retryLife {
				a.retried, a.accused = now, 0
				c.nextTurn(a)
			}
		} else if now > a.checked+checkTime {
			c.dismiss(a)
		}
	case troubles > a.troubles && troubles > 2*a.reach() && (a.checks == 0 || now > a.checked+firstQuiet),
		a.accused != 0 && now > a.checked+checkTime,
		c.mute() && now > max(a.quiet, a.checked)+quietFor:
		c.ask(now, a, &c.crowd.idle, checkers)
		if a.asked != nil {
			a.checks, a.troubles = a.checks+1, troubles
		}
	}
}

// ask draws n accounts, and has them try an address.
func (c *core) ask(now Time, a *address, from *[]cells.Account, n int) {
	for tries := 0; len(a.asked) < n && len(*from) > 0 && tries < 4*n; tries++ {
		pool, i := *from, c.rng.IntN(len(*from))
		if account := pool[i]; !c.isMember(account, a) {
			pool[i], *from = pool[len(pool)-1], pool[:len(pool)-1]
			p := c.present[account]
			p.checking, p.checks = a, max(p.checks, now)+c.config.Cells.Probation/checksPerProbation
			a.asked, a.checked = append(a.asked, account), now
			c.announce(account, a)
		}
	}
}

func (c *core) dismiss(a *address) {
	c.table.Shown(a.Number, a.others.count(fleet.Carrying))
	for _, account := range a.asked {
		c.present[account].checking = nil
		c.announce(account, a)
	}
	a.asked = nil
}

// announce tells an account that it is to try an address, or no longer. Those who try a scout have no tunnel.
func (c *core) announce(account cells.Account, a *address) {
	if a.Number == 0 {
		c.changed(account)
	} else {
		c.tell(account)
	}
}
