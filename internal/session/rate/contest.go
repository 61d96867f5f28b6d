package rate

import "time"

const (
	// failedDrains in a row show a neighbour that keeps the queue full.
	failedDrains = 2
	// A contest is broken off this often, to see whether the neighbour has gone.
	contestLength = 5 * time.Second
	// As CUBIC: what a loss leaves of the window.
	contestCut = 0.7
)

// contest is how the controller holds its own against TCP.
//
// A sender that backs off for delay starves beside one that backs off only for
// loss. When draining does not empty the queue, the queue is not ours to keep
// short, so the controller keeps a window as TCP does until it empties.
type contest struct {
	fails         int
	lowest, hoped time.Duration // the queue since the last cut, and what draining alone would reach

	on     bool
	window float64 // bytes; before a contest, what was in flight at the first failed drain
	until  time.Duration
	lostAt time.Duration
}

// contested is told of each cut, and reports whether to hold on instead.
func (c *Controller) contested(now time.Duration, queue, drained time.Duration) bool {
	k := &c.contest
	recent := now-c.drainTo < 3*c.rtt
	if recent && k.lowest > max(k.hoped, c.Tolerance()) {
		k.fails++
	} else if k.fails = 0; now > k.until+c.rtt {
		k.window = min(c.rate, c.passed(0)) * c.rtt.Seconds()
	}
	k.lowest, k.hoped = queue, queue-min(queue, drained)*3/4
	if k.on = k.fails >= failedDrains; k.on {
		k.fails, k.until = 0, now+max(contestLength, 20*c.rtt)
	}
	return k.on
}

// compete takes the newest point during a contest.
func (c *Controller) compete(now time.Duration, p point) {
	k := &c.contest
	if p.paced {
		// About as fast as CUBIC regains a cut.
		perRound := max(1.5*packet, k.window*c.rtt.Seconds()/15)
		k.window += perRound * min(float64(p.total-min(p.total, c.points[1].total))/k.window, 1)
	}
	c.settle(k.window / c.rtt.Seconds())
	if p.queue < c.Tolerance()/2 || now >= k.until {
		k.on, k.until = false, now
	}
}

func (c *Controller) contestLost(now time.Duration, s Stamp) {
	if k := &c.contest; k.on && s.At > k.lostAt {
		k.window, k.lostAt = max(k.window*contestCut, 4*packet), now
	}
}
