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
	// headSilent is how long an older process goes by its head's last word of the trunks.
	headSilent = 6 * tellEvery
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

// A trunkView says which relays reach the exit.
type trunkView struct {
	None bool         `json:"none"`
	Ways []uint16     `json:"ways"` // as a trunk.Listener's
	told session.Time // when an older process heard it
}

func (x *Exit) viewTrunks() trunkView {
	return trunkView{None: x.env.Isolated() || x.trunks != nil && x.trunks.Unreached(), Ways: x.env.Ways()}
}

// familyTrunks is the exit's own view, or in an older process the head's. An older process has no trunks,
// so it counts as cut off while its head is silent, or is too new to have noticed a cut that was under way.
func (x *Exit) familyTrunks(c *cut, now session.Time) trunkView {
	v := x.family.trunks.Load()
	switch {
	case v == nil || now > v.told+headSilent:
		return x.viewTrunks()
	case c.next != 0 && now < session.Time(x.family.followed.Load())+cutNoticed:
		return trunkView{None: true}
	}
	return *v
}

// allowForCut does as allowForPause for the sessions that may have a carrier to such a relay, for as long
// as the cut lasts. It stops at a session's own deadline, after which its client has given up too.
func (x *Exit) allowForCut(c *cut, now session.Time) {
	trunks := x.familyTrunks(c, now)
	all, ways := trunks.None, trunks.Ways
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
