package exit

import (
	"time"

	"larchway.example/larchway/internal/session"
)

// An exit that is short of CPU answers late, and to a client a late answer is a
// lost one, which calls for more packets. So that the load does not feed itself,
// the exit's work is bounded by its sessions and not by their packets, and it
// tells them to wait.

const (
	// strainedRest takes about half a second of late alarms to reach.
	strainedRest = 20 * time.Millisecond
	// turnLateness is more than the longest that a receipt is put off on purpose.
	turnLateness = 25 * time.Millisecond
	// swampedMemory outlasts the gaps between a starved process's turns on a core.
	swampedMemory = 2 * time.Second
	// swampedEase is the gap between a swamped exit's own probes. Its clients' tell it enough.
	swampedEase = 4 * time.Second
)

// strained reports that the cores have been behind for longer than a hiccup.
// Such an exit is named to nobody, so when all are, each keeps its newcomers.
func (x *Exit) strained() bool { return x.bell.Rest() >= strainedRest }

// swamped reports that resting bulk is not enough, and even urgent work has to wait.
func (x *Exit) swamped(now session.Time) bool { return int64(now) < x.swampedTo.Load() }

// inLine reports whether the session's alarm is long overdue, so that it has a
// place in the queue. It then takes input, which is cheap, and answers all of it
// in its turn.
func (s *live) inLine(now session.Time) bool {
	return s.armed < now-turnLateness && (!s.bulk || s.core.OnlyBulk())
}

// noteWait begins the session's turn.
func (s *live) noteWait(now session.Time) {
	if !s.bulk && s.inLine(now) && s.exit.strained() {
		s.exit.swampedTo.Store(int64(now + swampedMemory))
	}
}

// followStrain has the session do less while the exit is short of CPU. What a
// swamped exit misses was dropped at its own socket, so copies would not help.
func (s *live) followStrain(now session.Time) {
	s.core.RestBulk(s.exit.bell.Rest())
	var ease time.Duration
	if s.exit.swamped(now) {
		ease = swampedEase
	}
	s.core.Ease(ease)
}
