package rate

import "time"

const (
	// failedDrains in a row show a neighbour that keeps the queue full.
	failedDrains = 3
	// A competition is broken off this often, to see whether the neighbour has gone.
	competitionLength = 5 * time.Second
	// competitionCut is what a loss leaves of the window. It is milder than TCP's,
	// to make up for the drains.
	competitionCut = 0.88
)

// competition is how the controller holds its own against TCP.
//
// A sender that backs off for delay starves beside one that backs off only for
// loss. When draining does not empty the queue, the queue is not ours to keep
// short, so the controller keeps a window as TCP does until it empties.
type competition struct {
	fails         int
	before        float64       // the rate before the first drain that failed
	lowest, hoped time.Duration // the queue since the last cut, and what draining alone would reach

	on     bool
	window float64 // bytes
	until  time.Duration
	lostAt time.Duration
}

// mustCompete is told of each cut, and reports whether to hold on instead.
func (c *Controller) mustCompete(now time.Duration, queue, drained time.Duration) bool {
	k := &c.competition
	// TCP's own back-off can empty the queue for a moment, so a recent competition
	// is taken up again quickly, and where it left off.
	recent := k.until > 0 && now < k.until+2*competitionLength
	if k.fails++; k.lowest <= max(k.hoped, c.empty()) {
		k.fails = 0
	}
	if k.fails == 0 {
		k.before = c.rate
	}
	k.lowest, k.hoped = queue, queue-min(queue, drained)*3/4
	if k.on = k.fails >= failedDrains || recent && k.fails > 0; k.on {
		if !recent {
			// Half is fair to one newcomer, and a longer route deserves no less.
			k.window = k.before / 2 * (c.round + queue).Seconds()
		}
		k.fails, k.until = -1, now+max(competitionLength, 20*c.rtt)
	}
	return k.on
}

// empty returns the queue delay that is as good as none. It must stay well under
// the tolerance, or every drain would seem to work and no competition begin.
func (c *Controller) empty() time.Duration {
	empty := 8 * time.Millisecond
	if c.depth.queue > 0 {
		empty = min(empty, c.depth.queue/6)
	}
	return empty + 2*c.noise
}

// compete takes the newest point during a competition.
func (c *Controller) compete(now time.Duration, p point) {
	k := &c.competition
	if p.paced {
		// Faster than CUBIC regains a cut, since BBR never makes one.
		perRound := max(2*packet, max(32*packet, k.window/15)*c.rtt.Seconds())
		k.window += perRound * min(float64(p.total-min(p.total, c.points[1].total))/k.window, 1)
	}
	c.settle(k.window / c.rtt.Seconds())
	if p.queue < c.empty() || now >= k.until {
		k.on, k.until = false, now
	}
}

func (c *Controller) lostCompeting(now time.Duration, s Stamp) {
	if k := &c.competition; s.At > k.lostAt {
		k.window, k.lostAt = max(k.window*competitionCut, 4*packet), now
	}
}
