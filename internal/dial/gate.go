// Package dial decides when the client may open a connection, and to where.
//
// The [Gate] keeps the promise of at most six new connections a minute. The
// [Record] remembers how each relay behaved on this network, and chooses among
// them. Neither does I/O or reads a clock, and neither is safe for concurrent
// use. A [Folder] keeps them on disk.
package dial

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Time is a reading of a monotonic clock that also runs during sleep.
type Time = time.Duration

const (
	// Limit is how many dials may fall in any Window.
	Limit = 6
	// Window is a minute, and a margin for a censor whose clock runs slow.
	Window = time.Minute + 250*time.Millisecond
	// Gap is the least time between two dials: a second, and a margin for making
	// the first one's handshake. A scout's packet leaves with no such delay.
	Gap = time.Second + 50*time.Millisecond

	// An outage's dials are promised while the censor has counted under
	// roomLimit flows in the last 70 s.
	roomLimit, roomWindow = 5, 69 * time.Second
	// longestDial bounds how long after its first packet a dial is dated.
	longestDial = 10 * time.Second
)

// A Pass names one dial's place in the gate. The zero Pass names none.
type Pass uint64

// A Gate counts dials. The zero value has counted none.
//
// A censor may first see any packet of a new flow, since the earlier ones can
// be lost. So a dial is dated by the last moment at which that can happen: its
// first answer, or when it is given up. Until then it is dated by its deadline.
type Gate struct {
	dials []counted // by rising date
	quiet Time      // no dial may start before this
	last  Pass
}

type counted struct {
	pass Pass // zero once the date is final
	date Time
	// since is the earliest that the censor can have counted it, or never for a
	// doubt: a flow that it may well not have counted at all.
	since   Time
	hearsay bool // see Count
	moved   bool // a NAT made it, at some time between since and date
}

const never Time = math.MinInt64 / 2

func (d counted) doubt() bool { return d.since == never }

// Free returns how many more dials fit in the window.
func (g *Gate) Free(now Time) int {
	return max(0, Limit-len(g.recent(now)))
}

// Opens returns the earliest time, now or later, at which a dial can pass and
// leave room for reserve more. The reserve must be less than Limit.
func (g *Gate) Opens(now Time, reserve int) Time {
	return g.leaves(max(now, g.quiet), Limit-reserve-1)
}

// Fits returns the earliest time, now or later, at which the flows that are counted keep the limit.
func (g *Gate) Fits(now Time) Time { return g.leaves(now, Limit) }

// Quiet returns when the gap after the latest flow ends.
func (g *Gate) Quiet() Time { return g.quiet }

// leaves returns when, from then on, at most n flows are left in the window.
func (g *Gate) leaves(from Time, n int) Time {
	if i := len(g.dials) - n - 1; i >= 0 {
		return max(from, g.dials[i].date+Window)
	}
	return from
}

// Room returns the earliest time, from then on, at which an outage's dials may be promised.
func (g *Gate) Room(from Time) Time {
	sure := Gate{dials: slices.DeleteFunc(slices.Clone(g.dials), counted.doubt)}
	from = sure.leaves(from, Limit-1)
	if len(sure.dials) < roomLimit {
		return from
	}
	slices.SortFunc(sure.dials, func(a, b counted) int { return cmp.Compare(b.since, a.since) })
	return max(from, sure.dials[roomLimit-1].since+roomWindow)
}

// Moved reports whether a NAT has made, or may well have made, some flow in the window.
func (g *Gate) Moved(now Time) bool {
	return slices.ContainsFunc(g.recent(now), func(d counted) bool { return d.moved })
}

// LastRoom reports whether one flow besides those that the client has opened would leave it no Room.
func (g *Gate) LastRoom(now Time) bool {
	opened := 0
	for _, d := range g.recent(now) {
		if !d.moved && !d.doubt() {
			opened++
		}
	}
	return opened+1 >= roomLimit
}

// Latest returns the date of the last flow that is no doubt, if there is one.
func (g *Gate) Latest() (Time, bool) {
	for _, d := range slices.Backward(g.dials) {
		if !d.doubt() {
			return d.date, true
		}
	}
	return 0, false
}

// With returns a copy of the gate that has doubts with those dates as well.
func (g *Gate) With(doubts ...Time) Gate {
	worst := Gate{dials: slices.Clone(g.dials), quiet: g.quiet, last: g.last}
	for _, date := range doubts {
		worst.insert(counted{date: date, since: never})
	}
	return worst
}

// Refills returns when the oldest dial leaves the window, or now if there is none.
func (g *Gate) Refills(now Time) Time {
	if recent := g.recent(now); len(recent) > 0 {
		return recent[0].date + Window
	}
	return now
}

// Take counts a flow that starts now and falls silent by deadline unless it is
// answered. It reports false, and counts nothing, if the gate is shut.
// Doubts cannot shut it while there is [Gate.Room].
func (g *Gate) Take(now, deadline Time) (Pass, bool) {
	if max(g.quiet, min(g.Opens(now, 0), g.Room(now))) > now {
		return 0, false
	}
	g.last++
	g.add(now, counted{pass: g.last, date: deadline, since: now})
	return g.last, true
}

// Started restarts the gap, for a dial whose first packet left later than its Take.
func (g *Gate) Started(now Time) { g.quiet = max(g.quiet, now+Gap) }

// Settle dates a dial: it was answered or given up just now, or else at its
// deadline. Only the first call for a pass counts.
func (g *Gate) Settle(now Time, p Pass) {
	if d, ok := g.remove(p); ok {
		g.insert(counted{date: min(now, d.date), since: d.since})
	}
}

// Refund forgets an unsettled pass whose flow proved not to be a new one.
func (g *Gate) Refund(p Pass) { g.remove(p) }

// Charge counts a flow that appeared without the gate's leave at some time
// since then, as when a NAT gives a carrier a new address.
func (g *Gate) Charge(now, since Time) {
	g.add(now, counted{date: now, since: since, moved: since < now})
}

// MayHaveMoved counts doubts with those dates, of a flow that a NAT is known to have changed the address of.
func (g *Gate) MayHaveMoved(dates ...Time) {
	for _, date := range dates {
		g.insert(counted{date: date, since: never, moved: true})
	}
}

// Doubt takes back the certainty of a flow that was charged at that time.
func (g *Gate) Doubt(charged Time) {
	if i := slices.Index(g.dials, counted{date: charged, since: charged}); i >= 0 {
		g.dials[i].since = never
	}
}

// Ages returns how long ago each flow that still counts is dated, oldest
// first. An unsettled dial has a negative age.
func (g *Gate) Ages(now Time) []time.Duration {
	ages := []time.Duration{}
	for _, d := range g.recent(now) {
		ages = append(ages, now-d.date)
	}
	return ages
}

// Overlook makes doubts of the hearsay, once an outage has begun that excuses it.
func (g *Gate) Overlook() {
	for i := range g.dials {
		if d := &g.dials[i]; d.hearsay {
			d.since, d.hearsay = never, false
		}
	}
}

func (g *Gate) recent(now Time) []counted {
	i := 0
	for i < len(g.dials) && g.dials[i].date+Window <= now {
		i++
	}
	return g.dials[i:]
}

func (g *Gate) add(now Time, d counted) {
	g.dials = g.recent(now - (roomWindow - Window))
	g.insert(d)
	g.Started(now)
}

func (g *Gate) insert(d counted) {
	g.dials = append(g.dials, d)
	slices.SortStableFunc(g.dials, func(a, b counted) int { return cmp.Compare(a.date, b.date) })
}

func (g *Gate) remove(p Pass) (d counted, found bool) {
	i := slices.IndexFunc(g.dials, func(d counted) bool { return d.pass == p })
	if p == 0 || i < 0 {
		return d, false
	}
	d = g.dials[i]
	g.dials = slices.Delete(g.dials, i, i+1)
	return d, true
}
