package dial

import (
	"slices"
	"time"
)

// A Count is a gate's saved form.
type Count struct {
	// Ages are the gate's.
	Ages []time.Duration
	// Doubts are those of the ages that may be no flows at all.
	Doubts []time.Duration
	// Hearsay are more of them, left by a process that had a carrier. No outage excused
	// them, so they hold back even a promised dial until one does.
	Hearsay []time.Duration
}

// Count returns g's saved form.
func (g *Gate) Count(now Time) Count {
	c := Count{Ages: g.Ages(now)}
	for _, d := range g.recent(now) {
		if d.doubt() {
			c.Doubts = append(c.Doubts, now-d.date)
		} else if d.hearsay {
			c.Hearsay = append(c.Hearsay, now-d.date)
		}
	}
	return c
}

// Restore rebuilds the gate of an earlier process, which took c at least elapsed ago.
func (c Count) Restore(now Time, elapsed time.Duration) Gate {
	var g Gate
	doubts, hearsay := slices.Clone(c.Doubts), slices.Clone(c.Hearsay)
	for _, age := range c.Ages {
		// That process is gone, so even its unsettled dials have ended by now.
		date := now - min(max(age+elapsed, 0), Window)
		d := counted{date: date, since: date - longestDial}
		if i := slices.Index(doubts, age); i >= 0 {
			doubts, d.since = slices.Delete(doubts, i, i+1), never
		} else if i := slices.Index(hearsay, age); i >= 0 {
			hearsay, d.hearsay = slices.Delete(hearsay, i, i+1), true
		}
		g.add(date, d)
	}
	return g
}

// RestoreGate is [Count.Restore] for flows that are all certain.
func RestoreGate(now Time, ages []time.Duration, elapsed time.Duration) Gate {
	return Count{Ages: ages}.Restore(now, elapsed)
}

// SpentGate is the safe guess when an earlier process left no usable count:
// that it spent the whole budget just now.
func SpentGate(now Time) Gate {
	return RestoreGate(now, make([]time.Duration, Limit), 0)
}
