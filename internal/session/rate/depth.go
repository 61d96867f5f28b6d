package rate

import (
	"math"
	"time"
)

// depthMemory is how long a buffer's depth is believed after it last overflowed.
const depthMemory = time.Minute

// depth is the longest queue that the link's buffer holds. A tolerance near that
// would leave loss as the only sign of congestion.
type depth struct {
	queue time.Duration // zero until it has overflowed
	until time.Duration
}

// measureDepth takes the newest point. A buffer is full when its queue is level
// and more is lost than usual.
func (c *Controller) measureDepth(now time.Duration) {
	if now > c.depth.until {
		c.depth.queue = 0
	}
	newest, oldest := c.points[0], c.points[0]
	if newest.queue < c.Time(2*packet)+2*c.noise {
		return
	}
	for _, p := range c.points[1:] {
		if (p.queue-newest.queue).Abs() > newest.queue/3 || paused(p, oldest) {
			break
		}
		oldest = p
	}
	if c.overflowed(oldest, newest) {
		c.depth = depth{newest.queue, now + depthMemory}
	}
}

// overflowed reports more loss between two points than chance explains.
func (c *Controller) overflowed(from, to point) bool {
	missed, usual := float64(to.missed-from.missed), c.policer.usual()
	sent := missed + float64(to.arrived-from.arrived)
	if sent < 4*packet {
		return false
	}
	return missed/sent > usual+2*math.Sqrt(max(usual, 0.02)*(1-usual)*max(c.policer.burst, 1)*packet/sent)
}
