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
