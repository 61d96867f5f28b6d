package loop

import (
	"sync/atomic"
	"time"
)

// loadOver is long enough that a hiccup of the machine's adds little.
const loadOver = time.Second

// load measures how much of the workers' time goes on turns.
type load struct {
	percent atomic.Int64

	// The Loop's mutex guards these.
	workers int
	since   Time
	worked  time.Duration
}

// note takes a batch of turns that ran from start to now.
func (l *load) note(start, now Time) {
	l.worked += now - start
	if elapsed := now - l.since; elapsed >= loadOver {
		l.percent.Store(int64(100 * l.worked / (elapsed * time.Duration(l.workers))))
		l.since, l.worked = now, 0
	}
}

// Load returns the percentage of all workers' time that turns took in the last second or so that had any.
// A worker that waits for a core in mid-turn counts as working.
func (l *Loop) Load() int { return int(l.load.percent.Load()) }
