package rate

import "time"

// step tells a longer route from a queue. A queue builds up, and falls when the
// sender drains it. A new route's delay comes all at once and then stays level,
// so every cut that it causes is wasted.
type step struct {
	before float64 // the rate as of the last point with no queue
	jumped bool    // since then, the delay has leapt between two points
	// The delay has been about height for packets sent since at.
	at, height time.Duration
}

// rerouted reports whether the delay that the newest point shows is a new
// route's. If so it has undone the cuts.
func (c *Controller) rerouted(now time.Duration) bool {
	s, p, tolerance := &c.step, c.points[0], c.Tolerance()
	s.jumped = s.jumped || p.queue-c.points[1].queue > 2*tolerance
	switch {
	case p.queue <= tolerance:
		*s = step{before: c.rate}
	case c.Loss.Measured() > maxBackground:
		s.jumped = false // a full queue is level too
	case (p.queue - s.height).Abs() > s.height/4+2*c.noise:
		s.at, s.height = p.At, p.queue
	case s.jumped && p.At > s.at+2*(c.round+s.height):
		c.settle(max(c.rate, s.before/2))
		c.gain, c.calm = c.maxGain(), calmRounds
		c.drainTo, c.competition, c.points, *s = now, competition{}, [8]point{}, step{}
		return true
	}
	return false
}
