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
	x.pulsed.Store(int64(x.now()))
	var c cut
	var r relief
	return func() {
		x.wakefulness.note(x.now())
		x.publish()
		now := x.now()
		last, paused := x.pausedSince(now)
		if paused {
			x.update((*live).allowForPause)
		}
		x.pulsed.CompareAndSwap(int64(last), int64(max(last, now)))
		x.allowForCut(&c, now)
		x.relieve(&r, now)
	}
}

// pausedSince reports whether a pause has ended that the pulse has yet to allow for.
func (x *Exit) pausedSince(now session.Time) (began session.Time, paused bool) {
	began = session.Time(x.pulsed.Load())
	return began, now-began >= udpio.StaleAfter
}

// allowForPause must precede a session's expiry too, since its timer may run before the pulse does.
func (s *live) allowForPause(now session.Time) {
	if began, paused := s.exit.pausedSince(now); paused && now-began < session.LongestSilence { // or the client has given up
		s.allowForDeafness(began, now)
	}
}

// allowForDeafness puts off the expiry of a session that the exit could not hear between two times. It cannot
// tell for how long the client kept a carrier, so the five minutes run from the end of that time, or from the
// session's own deadline. A client that has been away for longer says so itself. One that was absent already
// is treated alike, since it may have come back and left again unheard.
func (s *live) allowForDeafness(from, to session.Time) {
	s.ledger.Hold(from, min(to, s.core.Expiry())+session.LongestAbsence)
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
// as the cut lasts.
func (x *Exit) allowForCut(c *cut, now session.Time) {
	trunks := x.familyTrunks(c, now)
	switch {
	case !trunks.None && len(trunks.Ways) == 0:
		*c = cut{}
		return
	case now < c.next:
		return
	case c.next == 0:
		c.found = now
	}
	c.next = now + cutEvery
	x.sessions.eachLive(func(s *live) {
		found := c.foundFor(s.paths, trunks, now)
		if now := x.now(); found != session.Never && now < s.ledger.Expiry() {
			s.allowForDeafness(found-cutNoticed, now+cutEvery)
			s.flush(now)
		}
	})
}

// foundFor returns when the cut was found to take in the relay of one of these paths, or else Never.
// A relay must be missed at two looks in a row. One whose clients have gone has nothing
// to send, and so is missed until it has been asked.
func (c *cut) foundFor(paths []*binding, trunks trunkView, now session.Time) session.Time {
	found := session.Never
	for _, b := range paths {
		switch _, reaches := slices.BinarySearch(trunks.Ways, b.route.Relay); {
		case reaches && !trunks.None:
			b.missed = 0
		case b.missed < c.found:
			b.missed = now
		default:
			found = min(found, b.missed)
		}
	}
	return found
}
