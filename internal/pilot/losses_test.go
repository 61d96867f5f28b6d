package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// An exit that has lost power looks like one that is cut off, for which the client must wait.
func TestASessionIsSoonReportedLostWhenItsExitsLosePower(t *testing.T) {
	t.Parallel()
	testkit.KnownLimit(t, missedGoal, "if both of a session's exits die unseen and the primary stays away, open streams hang for up to six minutes")
	lost := func(w *world, limit time.Duration) time.Duration {
		return w.untilLate(limit, 365*second, "end of the session", func() bool {
			return w.count(report.SessionLost)+w.count(report.SessionExpired) > 0
		})
	}
	t.Run("both", func(t *testing.T) {
		seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
			w.busy()
			w.standby().Kill()
			w.primary().Kill()
			return lost(w, 15*second)
		})
	})
	t.Run("every exit", func(t *testing.T) {
		seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
			w.busy()
			for _, x := range w.Exits {
				x.Kill()
			}
			return lost(w, 40*second)
		})
	})
}

// The primary has the only copy, so to give it up would lose a session that can go on.
func TestAPrimaryThatWakesAfterAMinuteKeepsASessionThatItsStandbyHasLost(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		f, old := w.busy(), w.primary()
		old.Pause(time.Minute)
		w.standby().Restart()
		w.Run(time.Minute)
		took := w.goesOn(f)
		f.Abort()
		w.until(15*second, "its connections to close", func() bool { return old.Connections() == 0 })
		return took
	})
}
