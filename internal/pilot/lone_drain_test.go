package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// drainAlone has the only exit begin to stop, with a stream that outlasts its minute.
func (w *world) drainAlone() (restart func()) {
	x := w.alone()
	w.fetch(quiet)
	w.Run(2 * second)
	x.Drain()
	w.until(5*second, "the notice", func() bool { return w.Pilot.Sessions() == 2 })
	return x.Restart
}

func TestNewStreamsDoNotWaitOutTheDrainOfTheOnlyExit(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "while the only exit drains for a restart, new streams wait until it is back")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.After(time.Minute, w.drainAlone())
		if w.fetchLate(7*second, 68*second) > 7*second { // the dead exits are asked first
			return 0
		}
		w.Run(40 * second)
		return w.mustFetch(1000, second)
	})
}

func TestNoStreamIsSentToTheOnlyExitOnceItHasStopped(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		restart := w.drainAlone()
		w.Run(20 * second)
		restart()
		return w.mustFetch(1000, 10*second)
	})
}

func TestAStreamAtTheEndOfTheOnlyExitsDrainWaitsForItsReturn(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		restart := w.drainAlone()
		w.Run(59 * second)
		f := w.fetch(endless)
		w.Run(9 * second)
		restart()
		if w.Run(10 * second); f.done() || f.got() == 0 {
			w.t.Errorf("it got %d bytes, and ended with %v", f.got(), f.err())
		}
		return 0
	})
}

func TestANewClientIsServedWhileTheOnlyExitDrains(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "a client that starts while the only exit is stopping waits until that has restarted")
	w := newWorld(t, "clean", 1)
	w.After(time.Minute, w.drainAlone())
	w.Restart()
	w.fetchLate(10*second, 68*second)
}
