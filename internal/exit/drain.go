package exit

import (
	"time"

	"larchway.example/larchway/internal/session"
)

const (
	// moveTime is how long a client with no open stream has to start its next
	// session and say goodbye before the exit leaves.
	moveTime = 3 * time.Second
	// resetTime is how long the resets made at the deadline have to arrive.
	resetTime = 3 * time.Second
	// handOverTime is how long other exits have to find another standby.
	handOverTime = 500 * time.Millisecond
)

// Drain sends new sessions and new streams elsewhere, gives open streams the
// node's drain time to finish, resets the rest, and closes the exit. It returns
// early when nothing is left to wait for.
func (x *Exit) Drain() {
	d := x.beginDrain()
	for wait, over := d.step(); !over && x.sleep(wait); wait, over = d.step() {
	}
	x.Close()
}

// A drain is an exit's leaving, in progress.
type drain struct {
	*Exit
	start, deadline, lastBusy session.Time
	cut                       bool // the streams have been reset, and deadline extended
}

func (x *Exit) beginDrain() *drain {
	now := x.now()
	d := &drain{Exit: x, start: now, deadline: now + x.node.DrainTime, lastBusy: now}
	x.drainBy.Store(int64(d.deadline))
	x.publish()
	x.log.Info("draining", "sessions", x.stats.sessions.Load(), "streams", x.stats.streams.Load(), "at_most", x.node.DrainTime)
	x.update((*live).noteDrain)
	return d
}

// step reports whether the exit may close, or else when to ask again.
func (d *drain) step() (wait time.Duration, over bool) {
	c, now := d.census(), d.now()
	if c.busy > 0 {
		d.lastBusy = now
	}
	if now >= d.deadline && c.busy > 0 && !d.cut {
		d.log.Warn("resetting the streams that outlasted the drain", "sessions", c.busy)
		d.update(func(s *live, now session.Time) {
			for _, st := range s.sortedStreams() {
				if st.tcp != nil {
					st.abort(now, session.ReasonDrained)
				}
			}
		})
		d.cut, d.deadline = true, now+resetTime
	}
	moved := d.stats.sessions.Load() == 0 || now-d.lastBusy > moveTime
	handedOver := c.copies == 0 || now-d.start > handOverTime
	return min(100*time.Millisecond, d.deadline-now), now >= d.deadline || moved && handedOver
}

func (x *Exit) draining() bool { return x.drainBy.Load() != 0 }

func (x *Exit) pastDrainDeadline(now session.Time) bool {
	by := session.Time(x.drainBy.Load())
	return by != 0 && now >= by
}
