package pilot_test

import (
	"testing"
	"time"
)

// drainAlone has the only exit begin to stop, with a stream that outlasts its minute.
func (w *world) drainAlone() (restart func()) {
	x := w.alone()
	w.fetch(quiet)
	w.Run(2 * second)
	x.Drain()
	w.Run(second / 10)
	return x.Restart
}

func TestNewStreamsDoNotWaitOutTheDrainOfTheOnlyExit(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.After(time.Minute, w.drainAlone())
		w.mustFetch(1000, second)
		w.Run(40 * second)
		return w.mustFetch(1000, second)
	})
}

func TestNoStreamIsSentToTheOnlyExitOnceItHasStopped(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		x, last := w.alone(), w.fetch(quiet)
		w.Run(2 * second)
		x.Drain()
		w.After(20*second, last.Abort)
		fetches := w.browse(35 * second)
		x.Restart()
		took := w.mustFetch(1000, 10*second)
		for _, f := range fetches {
			w.finish(f, second)
		}
		return took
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
	w := newWorld(t, "clean", 1)
	w.After(time.Minute, w.drainAlone())
	w.Restart()
	w.mustFetch(1000, 10*second)
}

func TestLaterStreamsDoNotProlongTheDrainOfTheOnlyExit(t *testing.T) {
	w := newWorld(t, "clean", 1)
	x := w.alone()
	first := w.fetch(quiet)
	w.Run(2 * second)
	x.Drain()
	w.Run(2 * second)
	later := w.fetch(endless)
	w.Run(2 * second)
	w.expectFlowing(later)
	first.Abort()
	w.until(7*second, "the later stream's reset", later.done)
}
