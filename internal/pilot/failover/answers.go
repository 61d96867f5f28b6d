package failover

import "time"

const (
	// A gap between pongs counts for longestStep at most, and not at all from outageGap.
	longestStep = 800 * time.Millisecond
	outageGap   = 2100 * time.Millisecond
)

// answers measures how much relays have answered. Every patience with an exit
// is counted in it and not in plain time, so an outage of the client's own
// link can never use one up.
type answers struct {
	reading
	last   Time // of the present run of pongs
	ponged Time // of any
}

// A reading is a count of pongs, and the time during which they kept coming.
type reading struct {
	pongs   int // each of which stands for a chance that an exit had to answer
	bunched int // the others; see [Pong]
	time    time.Duration
}

func (a *answers) add(now Time, p Pong) {
	a.ponged = now
	if p.Bunched {
		a.bunched++
	} else {
		a.pongs++
	}
	a.extend(now)
}

// extend takes any other answer from a relay, which counts only for its time.
func (a *answers) extend(now Time) {
	if gap := now - a.last; gap < outageGap {
		a.time += min(gap, longestStep)
	}
	a.last = now
}

// interrupt makes the next pong prove no stretch of time.
func (a *answers) interrupt(now Time) { a.last = now - outageGap }

func (a *answers) since(r reading) reading {
	return reading{a.pongs - r.pongs, a.bunched - r.bunched, a.time - r.time}
}
