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

	// Strain grows by each review that finds the process behind, up to maxStrain,
	// and falls by relief at each other.
	maxStrain, relief = time.Second, reviewEvery * 3 / 5
	// It ends once no task has needed a turn for calmAfter.
	calmAfter = time.Second
)

// lateAfter is, by class, a wait that no idle core explains.
var lateAfter = [classes]time.Duration{Urgent: 6 * time.Millisecond, Bulk: 8 * time.Millisecond, Spare: 30 * time.Millisecond}

// strain finds out whether the process keeps up.
type strain struct {
	level, spareWait atomic.Int64

	// The Loop's mutex guards these.
	reviewAt    Time
	turns, late int
	latest      [classes]time.Duration // the longest waits
}

func (s *strain) note(now Time, waited time.Duration, class Class) {
	if now >= s.reviewAt {
		s.review(now)
	}
	s.turns++
	if waited > lateAfter[class] {
		s.late, s.latest[class] = s.late+1, max(s.latest[class], waited)
	}
}

func (s *strain) review(now Time) {
	level := time.Duration(s.level.Load())
	// A few late turns are a hiccup of the machine's. A process that is badly
	// starved has only a few, but very late. One that puts work off has none.
	many := s.turns >= manyTurns || max(s.latest[Urgent], s.latest[Bulk]) > reviewEvery
	if many && s.late > s.turns/lateShare || s.latest[Spare] > 0 {
		level = min(level+reviewEvery, maxStrain)
	} else if level = max(level-relief, 0); now-s.reviewAt > calmAfter {
		level = 0
	}
	s.level.Store(int64(level))
	s.spareWait.Store(int64(s.latest[Spare]))
	s.reviewAt, s.turns, s.late, s.latest = now+reviewEvery, 0, 0, [classes]time.Duration{}
}

// rest is for a loop with no work, in which no turn brings a review. It returns when it must be called again.
func (s *strain) rest(now Time) Time {
	if now >= s.reviewAt+calmAfter {
		s.level.Store(0)
		s.spareWait.Store(0)
		s.latest[Spare] = 0
	}
	if s.level.Load() == 0 {
		return Never
	}
	return s.reviewAt + calmAfter
}

// Strain returns for about how long the process has been behind, up to a second.
// While that is not zero, work that can wait belongs in spare turns.
func (l *Loop) Strain() time.Duration { return time.Duration(l.schedule.strain.level.Load()) }

// SpareWait returns how long spare turns have waited of late, or zero if hardly at all.
func (l *Loop) SpareWait() time.Duration { return time.Duration(l.schedule.strain.spareWait.Load()) }
