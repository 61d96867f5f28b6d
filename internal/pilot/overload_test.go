package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// overfull is half as much again as an exit has room for.
const overfull = 1.5

func TestASessionLeavesAnExitThatHasRunOutOfMemory(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		held, full := w.busy(), w.primary()
		full.Fill(overfull)
		defer full.Fill(-overfull)
		took := w.until(10*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		w.mustFetch(10_000, 5*second)
		w.expectFlowing(held)
		w.expect(report.StreamReset, 0)
		return took
	})
}

func TestASessionPassesThroughAStandbyThatHasNoRoomForIt(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		held, full := w.busy(), w.standby()
		full.Fill(overfull)
		defer full.Fill(-overfull)
		w.primary().Crash()
		w.until(5*second, "the reset", held.done)
		if held.reason() != "failover" {
			w.t.Errorf("the open stream ended as %s", held.reason())
		}
		w.Run(2 * second)
		return w.mustFetch(10_000, 5*second)
	})
}

func TestAFullSurvivorSaysSoAndItsUsersAreServedOnceThereIsRoom(t *testing.T) {
	for _, room := range []string{"a dead exit returns", "other users leave"} {
		t.Run(room, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "clean", 1).settle()
			dead, full := w.primary(), w.standby()
			full.Fill(overfull)
			for _, x := range w.Exits {
				if x != full {
					x.Crash()
				}
			}
			w.browse(time.Minute)
			w.expect(report.ExitsFull, 1)
			if room == "a dead exit returns" {
				dead.Restart()
				defer full.Fill(-overfull)
			} else {
				full.Fill(-overfull)
			}
			w.Run(15 * second)
			w.mustFetch(10_000, second)
			w.expect(report.SessionLost, 0)
		})
	}
}

func TestNewStreamsDoNotWaitForAStandbyThatPutsOffTheTakeover(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		held, full := w.busy(), w.standby()
		full.Fill(overfull)
		defer full.Fill(-overfull)
		full.AddPassing(100_000)
		w.primary().Crash()
		w.Run(3 * second)
		took := w.mustFetch(10_000, 5*second)
		w.Run(20 * second)
		full.AddPassing(-100_000)
		if w.until(15*second, "the reset", held.done); held.reason() != "failover" {
			w.t.Errorf("the open stream ended as %s", held.reason())
		}
		w.expect(report.SessionLost, 0)
		return took
	})
}

func TestAClientWhoseTakeoverIsPutOffSaysThatTheExitsAreFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "clean", 1)
	w.busy()
	full := w.standby()
	full.Fill(overfull)
	full.AddPassing(100_000)
	for _, x := range w.Exits {
		if x != full {
			x.Crash()
		}
	}
	w.Run(15 * second)
	for range 80 {
		w.Run(5 * second)
		w.expectState(report.Full)
	}
	full.Fill(-overfull)
	w.mustFetch(10_000, 15*second)
	w.until(15*second, "the failover", func() bool { return w.count(report.Failover) == 1 })
	w.expect(report.SessionLost, 0)
}
