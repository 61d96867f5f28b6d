package distributor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/cells"
)

// When hardly anybody is heard, either the country is cut off or every address is burned. The few who
// are left may all be the censor's, so nothing is judged. Instead some of the missing are drawn by lot, and given a
// fresh address, a scout, by the mirror. If they come and the others still do not, the old addresses are burned.

const (
	// An outage has under one in outageShare of the usual number online, and at least a crowd missing.
	outageShare = 10
	// usualLife is the half-life of the usual number, which must outlast a shutdown.
	usualLife = 7 * day

	scoutsAtOnce, scoutParty = 2, 4
	// A party that is drawn from all accounts is larger, since most have no client running.
	presumedParty = 4 * scoutParty
	// firstScouting lets a client reach a mirror twice. The time doubles with each try, so the first day of an outage costs 20 addresses.
	firstScouting, longestScouting = 150 * time.Second, 6 * time.Hour
	// returnTime is enough for clients to find that an outage is over.
	returnTime = 45 * time.Second
)

// scouting is the state of the search.
type scouting struct {
	usual   float64 // the most accounts that have been online, fading
	counted Time
	since   Time // when the outage began, or zero
	fell    Time // when most of the missing were last heard
	tries   int
	next    Time // the next try
	wanted  int  // scouts that have been ordered, and have yet to open
	arrived Time // when most of a party had come, or zero
}

// takes reports whether a new address is to be a scout.
func (s *scouting) takes() bool {
	takes := s.wanted > 0
	s.wanted = max(s.wanted-1, 0)
	return takes
}

// watchOutage reports whether there is one.
func (c *core) watchOutage(now Time) bool {
	s, online := &c.scouts, float64(c.crowd.online)
	scouts := slices.DeleteFunc(c.sorted(), func(a *address) bool { return a.Number != 0 })
	// Those who were sent to a scout show nothing of the old addresses, and in a small network they are many.
	for _, a := range scouts {
		for _, account := range a.asked {
			if c.present[account].online(now) && c.through(account) == 0 {
				online--
			}
		}
	}
	s.usual, s.counted = max(online, s.usual*math.Exp2(-float64(now-cmp.Or(s.counted, now))/float64(usualLife))), now
	if outageShare*online >= s.usual || s.since == 0 && len(c.crowd.missing) < max(cells.Crowd, c.crowd.online) {
		for _, a := range scouts {
			party := len(a.asked)
			c.dismiss(a)
			c.enlist(a)
			c.table.Shown(a.Number, party)
		}
		*s = scouting{usual: s.usual, counted: now}
		return false
	}
	if s.since == 0 {
		s.since, s.fell, s.next = now, c.medianLastHeard(now), now+returnTime
		c.log.Warn("hardly any client is heard: either there is an outage, or every address is burned")
		c.makeRoom(now)
	}
	switch came := c.enoughCame(scouts); {
	case came && s.arrived == 0:
		s.arrived = now
	case came && now > s.arrived+returnTime:
		c.burnSilent(now)
		s.usual = online
	case !came && now > s.next:
		for _, a := range scouts {
			if !c.Forgot || c.arrivals(a) == 0 {
				c.lose(now, a, "no scout came")
			}
		}
		// A relay may have no room until it has closed the last scout.
		s.wanted, s.arrived = c.order(now, scoutsAtOnce), 0
		if s.wanted > 0 {
			s.tries, s.next = s.tries+1, now+min(firstScouting<<min(s.tries, 16), longestScouting)
		}
	default:
		c.sendParties(now, scouts)
	}
	return true
}

// arrivals counts those of a scout's party who have come, and do not get through at their own addresses.
func (c *core) arrivals(scout *address) (n int) {
	for _, account := range scout.asked {
		if c.present[account].heard > scout.checked && c.through(account) == 0 {
			n++
		}
	}
	return n
}

// enoughCame reports whether half of a party has. With no roll, a party seldom has two clients that run, so all count as one.
func (c *core) enoughCame(scouts []*address) bool {
	most, all := 0, 0
	for _, a := range scouts {
		most, all = max(most, c.arrivals(a)), all+c.arrivals(a)
	}
	return most >= scoutParty/2 || c.Forgot && all >= scoutParty/2
}

// medianLastHeard returns that of the missing, of whom there must be one.
func (c *core) medianLastHeard(now Time) Time {
	var heard []Time
	for _, p := range c.present {
		if p.missing(now) {
			heard = append(heard, p.heard)
		}
	}
	slices.Sort(heard)
	return heard[len(heard)/2]
}

// makeRoom gives up the smallest cell that a relay could replace, if none has room for a scout.
func (c *core) makeRoom(now Time) {
	for _, r := range c.relays {
		if r.up(now) && r.room(now) > r.coming() {
			return
		}
	}
	replaceable := slices.DeleteFunc(c.sorted(), func(a *address) bool { return !c.relays[a.Entry.ID].replaces(now) })
	if len(replaceable) > 0 && len(c.bought) < c.config.PerDay {
		a := slices.MinFunc(replaceable, func(a, b *address) int { return len(c.table.Members(a.Number)) - len(c.table.Members(b.Number)) })
		c.table.Drop(a.Number)
		c.lose(now, a, "to make room for a scout")
	}
}

func (c *core) sendParties(now Time, scouts []*address) {
	for _, a := range scouts {
		if a.asked != nil {
			continue
		}
		var missing []cells.Account
		party := scoutParty
		for account, p := range c.present {
			if p.silent && p.checking == nil && p.heard > c.scouts.fell-sightingLife {
				missing = append(missing, account)
			}
		}
		if c.Forgot {
			party = min(max(len(missing)/(2*scoutsAtOnce), scoutParty), presumedParty)
			if unasked := slices.DeleteFunc(slices.Clone(missing), func(a cells.Account) bool { return c.present[a].checks != 0 }); len(unasked) > 0 {
				missing = unasked
			}
		}
		slices.Sort(missing)
		c.ask(now, a, &missing, party)
	}
}

// burnSilent gives up every address that has lost its users. Those that had none are as likely to be blocked, and go with no blame.
// So do those of one account, which a burn of everything cannot single out.
func (c *core) burnSilent(now Time) {
	for _, a := range c.sorted() {
		silent := func(account cells.Account) bool { return c.present[account] != nil && c.present[account].silent }
		switch {
		case a.Number == 0 || a.reach() > 0 || !c.relays[a.Entry.ID].up(now):
		case len(c.table.Members(a.Number)) > 1 && slices.ContainsFunc(c.table.Members(a.Number), silent):
			c.burn(now, a)
		default:
			c.table.Drop(a.Number)
			c.lose(now, a, "all that were in use are burned")
		}
	}
}
