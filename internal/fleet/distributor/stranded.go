package distributor

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

// strandedAfter leaves a client two visits to its mirror before its session expires.
const strandedAfter = 100 * time.Second

// strand has lifelines lent to the accounts whose sessions may have been cut off by a burn. That is so after a burn of their
// own cells, while informers burn others, and whenever those who are online are too few to tell. A crowd in an outage has scouts instead.
func (c *core) strand(now Time) {
	if c.config.MirrorDir == "" && !c.hasPages {
		return // nobody could be told
	}
	stranded, few, missing := map[cells.Account]bool{}, c.tooFewToTell(), c.crowd.missing
	if len(missing) >= cells.Crowd { // enough for scouts, which seek those who only might have had a session
		missing = slices.DeleteFunc(slices.Clone(missing), func(a cells.Account) bool { return c.present[a].presumed })
	}
	if c.scouts.since != 0 && (!c.Forgot || len(missing) >= cells.Crowd) {
		c.outageEnded = now
	} else {
		if few {
			c.renewLifelines(now)
		}
		for _, account := range missing {
			p, s := c.present[account], &c.table.State().Accounts[account]
			burned := s.Burns > 0 && s.Since > p.heard || (c.infiltrated() || p.report.Own == fleet.Unlisted) && len(c.burns) > 0 && c.burns[len(c.burns)-1] > p.heard
			if now > max(p.heard, c.outageEnded)+strandedAfter && now < p.heard+cells.StrandedFor && p.swapped < p.heard && (burned || few) {
				stranded[account] = true
				if few && c.swaps.due[account] == 0 {
					c.swaps.due[account] = now + swapAfter
				}
			}
		}
	}
	c.waiting = c.table.Strand(stranded) || c.waiting
}

// tooFewToTell reports whether a burn could go unreported. On a network's first day that is so however many are online,
// if they have no other way than their cells, since newcomers are not asked to check an address.
func (c *core) tooFewToTell() bool {
	return c.crowd.online < cells.Crowd || c.crowd.trusted < checkers && c.mute()
}

// renewLifelines gives up those that may have been blocked between two loans, which nobody is there to check.
func (c *core) renewLifelines(now Time) {
	for _, a := range c.sorted() {
		if c.table.Unanswered(now, a.Number) {
			c.miss(now, c.table.Members(a.Number)[0], false)
			c.table.Drop(a.Number)
			c.lose(now, a, "its account has not come")
		}
	}
}
