package exit

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	// cutNoticed is how long an exit takes at most to find that relays do not reach it.
	cutNoticed = 9 * time.Second
	// cutEvery is how often it then puts off the deadlines of their sessions.
	cutEvery = time.Second
)

// pulse returns the chore for every publishEvery. A long gap between two is a pause of the exit.
func (x *Exit) pulse() func() {
	ran := x.now()
	var c cut
	return func() {
		x.publish()
		before := ran
		if ran = x.now(); ran-before >= udpio.StaleAfter {
			x.allowForPause(before)
		}
		x.allowForCut(&c, ran)
	}
}

// allowForPause gives five minutes from now to the sessions that had a carrier as a pause began.
// What they sent during it is lost, so the exit cannot tell for how long they kept one. A client
// that has been away for longer says so itself.
func (x *Exit) allowForPause(began session.Time) {
	x.update(func(s *live, now session.Time) {
		if s.core.Expiry() >= began+session.ResumeWindow {
			s.ledger.Hold(now, now+session.LongestAbsence)
		}
	})
}

// A cut is a time in which some relays, or all, do not reach the exit. The zero value is none.
type cut struct {
	found session.Time
	next  session.Time // when sessions are next looked at
}

// allowForCut does as allowForPause for the sessions that may have a carrier to such a relay, for as long
// as the cut lasts. It stops at a session's own deadline, after which its client has given up too.
func (x *Exit) allowForCut(c *cut, now session.Time) {
	all, ways := x.env.Isolated() || x.trunks != nil && x.trunks.Unreached(), x.env.Ways()
	switch {
	case !all && len(ways) == 0:
		*c = cut{}
		return
	case now < c.next:
		return
	case c.next == 0:
		c.found = now
	}
	c.next = now + cutEvery
	parted := func(b *binding) bool {
		_, reaches := slices.BinarySearch(ways, b.route.Relay)
		return !reaches
	}
	x.sessions.eachLive(func(s *live) {
		now, due := x.now(), s.core.Expiry()
		if due >= c.found-cutNoticed+session.ResumeWindow && now < due && (all || slices.ContainsFunc(s.paths, parted)) {
			s.ledger.Hold(now, now+cutEvery+session.LongestAbsence)
			s.flush(now)
		}
	})
}
