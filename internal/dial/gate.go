// Package dial decides when the client may open a connection, and to where.
//
// The [Gate] keeps the promise of at most six new connections a minute. The
// [Record] remembers how each relay behaved on this network, and chooses among
// them. Neither does I/O or reads a clock, and neither is safe for concurrent
// use. A [Folder] keeps them on disk.
package dial

import (
	"cmp"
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
	// doubt marks a flow of an earlier process that only a NAT can have made a new one.
	doubt bool
}

// Free returns how many more dials fit in the window.
func (g *Gate) Free(now Time) int {
	return max(0, Limit-len(g.recent(now)))
}

// Opens returns the earliest time, now or later, at which a dial can pass and
// leave room for reserve more. The reserve must be less than Limit.
func (g *Gate) Opens(now Time, reserve int) Time {
	at := max(now, g.quiet)
	if i := len(g.dials) - (Limit - reserve); i >= 0 {
		at = max(at, g.dials[i].date+Window)
	}
	return at
}

// With returns a copy of the gate in which flows with those dates count as well.
func (g *Gate) With(dates []Time) Gate {
	worst := Gate{dials: slices.Clone(g.dials), quiet: g.quiet}
	for _, date := range dates {
		worst.insert(counted{date: date})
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
func (g *Gate) Take(now, deadline Time) (Pass, bool) {
	if g.Opens(now, 0) > now {
		return 0, false
	}
	g.last++
	g.add(now, counted{pass: g.last, date: deadline})
	return g.last, true
}

// Started restarts the gap, for a dial whose first packet left later than its Take.
func (g *Gate) Started(now Time) { g.quiet = max(g.quiet, now+Gap) }

// Settle dates a dial: it was answered or given up just now. Only the first
// call for a pass counts.
func (g *Gate) Settle(now Time, p Pass) {
	if g.remove(p) {
		g.Charge(now)
	}
}

// SettleAlone is Settle for a flow that the next need not keep a gap from.
func (g *Gate) SettleAlone(now Time, p Pass) {
	if g.remove(p) {
		g.insert(counted{date: now})
	}
}

// Refund forgets an unsettled pass whose flow proved not to be a new one.
func (g *Gate) Refund(p Pass) { g.remove(p) }

// Charge counts a flow that appeared without the gate's leave, as when a NAT
// gives a carrier a new address.
func (g *Gate) Charge(now Time) { g.add(now, counted{date: now}) }

// Ages returns how long ago each dial that still counts is dated, oldest
// first. An unsettled dial has a negative age.
func (g *Gate) Ages(now Time) []time.Duration {
	ages := []time.Duration{}
	for _, d := range g.recent(now) {
		ages = append(ages, now-d.date)
	}
	return ages
}

// RestoreGate rebuilds the gate of an earlier process from its Ages, which were
// taken at least elapsed ago. The doubts are those of the ages that may be no flows at all.
func RestoreGate(now Time, ages []time.Duration, elapsed time.Duration, doubts ...time.Duration) Gate {
	var g Gate
	doubts = slices.Clone(doubts)
	for _, age := range ages {
		i := slices.Index(doubts, age)
		if i >= 0 {
			doubts = slices.Delete(doubts, i, i+1)
		}
		// That process is gone, so even its unsettled dials have ended by now.
		date := now - min(max(age+elapsed, 0), Window)
		g.add(date, counted{date: date, doubt: i >= 0})
	}
	return g
}

// TakeDoubts removes the doubts that were restored, and returns their dates. The caller must now count them.
func (g *Gate) TakeDoubts() (dates []Time) {
	g.dials = slices.DeleteFunc(slices.Clone(g.dials), func(d counted) bool {
		if d.doubt {
			dates = append(dates, d.date)
		}
		return d.doubt
	})
	return dates
}

// SpentGate is the safe guess when an earlier process left no usable count:
// that it spent the whole budget just now.
func SpentGate(now Time) Gate {
	return RestoreGate(now, make([]time.Duration, Limit), 0)
}

func (g *Gate) recent(now Time) []counted {
	i := 0
	for i < len(g.dials) && g.dials[i].date+Window <= now {
		i++
	}
	return g.dials[i:]
}

func (g *Gate) add(now Time, d counted) {
	g.dials = g.recent(now)
	g.insert(d)
	g.Started(now)
}

func (g *Gate) insert(d counted) {
	g.dials = append(g.dials, d)
	slices.SortStableFunc(g.dials, func(a, b counted) int { return cmp.Compare(a.date, b.date) })
}

func (g *Gate) remove(p Pass) bool {
	i := slices.IndexFunc(g.dials, func(d counted) bool { return d.pass == p })
	if p == 0 || i < 0 {
		return false
	}
	g.dials = slices.Delete(g.dials, i, i+1)
	return true
}
