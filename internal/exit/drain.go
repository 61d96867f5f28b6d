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
	start := x.now()
	deadline := start + x.node.DrainTime
	x.drainBy.Store(int64(deadline))
	x.publish()
	x.log.Info("draining", "sessions", x.stats.sessions.Load(), "streams", x.stats.streams.Load(), "at_most", x.node.DrainTime)
	x.update((*live).noteDrain)

	lastBusy := start
	finished := func() bool {
		c, now := x.census(), x.now()
		if c.busy > 0 {
			lastBusy = now
		}
		return (x.stats.sessions.Load() == 0 || now-lastBusy > moveTime) && (c.copies == 0 || now-start > handOverTime)
	}
	x.waitUntil(deadline, finished)
	if busy := x.census().busy; busy > 0 && x.pastDrainDeadline(x.now()) {
		x.log.Warn("resetting the streams that outlasted the drain", "sessions", busy)
		x.update(func(s *live, now session.Time) {
			for _, st := range s.streams {
				if st.tcp != nil {
					st.abort(now, session.ReasonDrained)
				}
			}
		})
		x.waitUntil(x.now()+resetTime, finished)
	}
	x.Close()
}

func (x *Exit) waitUntil(deadline session.Time, done func() bool) {
	for x.now() < deadline && !done() && x.sleep(min(100*time.Millisecond, deadline-x.now())) {
	}
}

func (x *Exit) draining() bool { return x.drainBy.Load() != 0 }

func (x *Exit) pastDrainDeadline(now session.Time) bool {
	by := session.Time(x.drainBy.Load())
	return by != 0 && now >= by
}
