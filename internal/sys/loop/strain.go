package loop

import (
	"sync/atomic"
	"time"
)

const (
	// The process is behind if over one in lateShare of a review's turns are late,
	// and there are at least manyTurns.
	lateShare   = 8
	manyTurns   = 64
	reviewEvery = 50 * time.Millisecond

	// Below minRest a pacer makes up for a rest, so it sheds nothing.
	minRest, maxRest = 3 * time.Millisecond, 100 * time.Millisecond
)

// lateAfter is, by class, a wait that no idle core explains. Bulk may queue for
// a while, since that keeps every core at work and delays nothing else.
var lateAfter = [classes]time.Duration{Urgent: 4 * time.Millisecond, Bulk: 20 * time.Millisecond}

// strain finds how long bulk must rest for the process to keep up. Making it
// wait is not enough, since its sessions have receipts and probes to send too.
type strain struct {
	rest atomic.Int64

	// The Loop's mutex guards these.
	reviewAt    Time
	turns, late int
	latest      time.Duration
}

func (s *strain) note(now Time, waited time.Duration, class Class) {
	if now >= s.reviewAt {
		s.review(now)
	}
	if s.turns++; waited > lateAfter[class] {
		s.late, s.latest = s.late+1, max(s.latest, waited)
	}
}

func (s *strain) review(now Time) {
	rest := time.Duration(s.rest.Load())
	// A few late turns are a hiccup of the machine's, which no rest would cure.
	// A process that is badly starved has only a few, but very late.
	if (s.turns >= manyTurns || s.latest > reviewEvery) && s.late > s.turns/lateShare {
		rest = min(max(rest+rest/4, minRest), maxRest)
	} else if rest -= rest / 8; rest < minRest || now-s.reviewAt > time.Second {
		rest = 0
	}
	s.rest.Store(int64(rest))
	s.reviewAt, s.turns, s.late, s.latest = now+reviewEvery, 0, 0, 0
}

// Rest returns how long bulk should pause after each turn. It is zero unless
// tasks have been running late.
func (l *Loop) Rest() time.Duration { return time.Duration(l.schedule.strain.rest.Load()) }
