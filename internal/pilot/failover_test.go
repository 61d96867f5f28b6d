package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

func TestAPausedPrimaryOutlastsItsStandbysRestart(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.primary().Pause(12 * second)
		w.standby().Restart()
		w.Run(12 * second)
		took := w.mustFetch(1000, 10*second)
		if w.expect(report.SessionLost, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return took
	})
}

func TestAPausedStandbyOutlastsItsPrimarysRestart(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.standby().Pause(12 * second)
		w.primary().Restart()
		w.Run(12 * second)
		took := w.mustFetch(1000, 10*second)
		w.expect(report.SessionLost, 0)
		w.expect(report.Failover, 1)
		return took
	})
}

func TestBothExitsLosePower(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.standby().Kill()
		w.primary().Kill()
		took := w.until(35*second, "session_lost", func() bool { return w.count(report.SessionLost) > 0 })
		w.mustFetch(1000, 5*second)
		return took
	})
}

func TestAPrimaryThatWakesTooLateLetsGoOfItsDestinations(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		old := w.primary()
		old.Pause(time.Minute)
		w.standby().Restart()
		w.Run(time.Minute)
		w.expect(report.SessionLost, 1)
		return w.until(15*second, "its connections to close", func() bool { return old.Connections() == 0 })
	})
}
