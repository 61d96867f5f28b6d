package distributor

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

// An exit tells of a session that falls silent, and says nothing of one that ends. That tells the two apart only
// while both the exit and the service run. After any gap, those who were online and do not turn up again count as missing.

const (
	// sightGap is the longest between two answers of an exit that is no gap.
	sightGap = 5 * time.Second
	// rollEvery is how often it is stored who is online, if their number is steady.
	rollEvery = 10 * time.Minute
	// The censor is taken to hold under one account in censorsShare.
	censorsShare = 100
)

// sight is what the service can see of the sessions.
type sight struct {
	answered map[fleet.NodeID]Time // the exits that are in sight
	exits    int                   // in the fleet
	since    Time                  // when it last had none
	presumed bool                  // all accounts have been counted as missing in this run
	// The stored roll has so many accounts, and is of that time.
	rolled   int
	rolledAt Time
}

// called notes that an exit has answered.
func (c *core) called(now Time, exit fleet.NodeID) {
	c.reviewSight(now)
	c.sight.answered[exit] = now
}

func (c *core) reviewSight(now Time) {
	for exit, at := range c.sight.answered {
		if now > at+sightGap {
			c.loseSight(exit)
		}
	}
	if len(c.sight.answered) == 0 {
		c.sight.since = now
	}
}

// loseSight takes an exit that may have restarted, or have forgotten sessions that fell silent.
func (c *core) loseSight(exit fleet.NodeID) {
	if _, inSight := c.sight.answered[exit]; !inSight {
		return
	}
	for _, p := range c.present {
		p.unseen = p.unseen || p.exit == exit && p.online(c.sight.answered[exit])
	}
	delete(c.sight.answered, exit)
}

// missUnseen takes those for silent who have had time to be seen again.
func (c *core) missUnseen(now Time) {
	c.reviewSight(now)
	if now < c.sight.since+sightingLife {
		return
	}
	for _, p := range c.present {
		if p.unseen && !p.online(now) {
			p.heard, p.silent, p.unseen = now-sightingLife, true, false
		}
	}
}

// miss counts an account as missing, unless it is online.
func (c *core) miss(now Time, a cells.Account, presumed bool) {
	if p := c.present[a]; p == nil {
		c.present[a] = &presence{heard: now - sightingLife, silent: true, presumed: presumed}
	} else if !p.online(now) {
		p.heard, p.silent = now-sightingLife, true
	}
}

// missForgotten counts all accounts as missing if the roll is lost, and those who have turned up could all be the censor's.
// The outage that this begins ends once twice as many get through.
func (c *core) missForgotten(now Time) {
	switch online := c.crowd.online; {
	case !c.Forgot || now < c.sight.since+sightingLife || c.scouts.since != 0:
	case c.sight.presumed || online >= max(cells.Crowd, len(c.IDs)/censorsShare):
		c.Forgot, c.unsaved = false, true
	default:
		for a, s := range c.table.State().Accounts {
			if !s.Out {
				c.miss(now, cells.Account(a), true)
			}
		}
		c.sight.presumed, c.scouts.usual = true, float64(outageShare*(2*online+1))
	}
}

// roll returns the accounts that the next process is to expect.
func (c *core) roll() (expected []cells.Account) {
	for a, p := range c.present {
		if !p.presumed && (p.unseen || p.online(c.scouts.counted) || p.missing(c.scouts.counted) || p.silent && c.scouts.since != 0) {
			expected = append(expected, a)
		}
	}
	slices.Sort(expected)
	return expected
}

// expect takes the last process's roll.
func (c *core) expect(roll []cells.Account) {
	for _, a := range roll {
		c.present[a] = &presence{unseen: true}
	}
	c.scouts.usual, c.sight = float64(len(roll)), sight{answered: map[fleet.NodeID]Time{}, rolled: len(roll)}
}

// reviewRoll has the state stored if its roll is out of date.
func (c *core) reviewRoll(now Time) {
	if s, n := &c.sight, c.crowd.online; 4*n > 5*s.rolled || 5*n < 4*s.rolled || now > s.rolledAt+rollEvery {
		s.rolled, s.rolledAt, c.unsaved = n, now, true
	}
}
