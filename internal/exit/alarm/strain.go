package alarm

import (
	"sync/atomic"
	"time"
)

const (
	// An alarm is late after lateAfter, which no idle core explains. The process
	// is behind if over one in lateShare of a review's alarms are.
	lateAfter   = 4 * time.Millisecond
	lateShare   = 8
	reviewEvery = 50 * time.Millisecond

	// Below minRest a pacer makes up for a rest, so it sheds nothing.
	minRest, maxRest = 3 * time.Millisecond, 100 * time.Millisecond
)

// strain finds how long bulk must rest for the process to keep up. Giving way
// among the alarms is not enough when the cores are all busy: requests then
// wait in sockets and in the runtime's queues, which know no priorities.
type strain struct {
	rest atomic.Int64

	// The Bell's mutex guards these.
	reviewAt   Time
	rung, late int
	latest     time.Duration
}

func (s *strain) note(now, due Time) {
	if now >= s.reviewAt {
		s.review(now)
	}
	if s.rung++; now-due > lateAfter {
		s.late, s.latest = s.late+1, max(s.latest, now-due)
	}
}

func (s *strain) review(now Time) {
	rest := time.Duration(s.rest.Load())
	// A few late alarms are a hiccup of the machine's, which no rest would cure.
	// A process that is badly starved rings only a few, but very late.
	if (s.rung >= crowd || s.latest > reviewEvery) && s.late > s.rung/lateShare {
		rest = min(max(rest+rest/4, minRest), maxRest)
	} else if rest -= rest / 8; rest < minRest || now-s.reviewAt > time.Second {
		rest = 0
	}
	s.rest.Store(int64(rest))
	s.reviewAt, s.rung, s.late, s.latest = now+reviewEvery, 0, 0, 0
}

// Rest returns how long bulk should pause after each turn. It is zero unless
// alarms have been ringing late.
func (b *Bell) Rest() time.Duration { return time.Duration(b.strain.rest.Load()) }
