package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

func TestOtherExitsAreAskedOnceTheStandbyFallsSilent(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		w.Run(time.Minute)
		dials := w.count(report.Dial)
		w.primary().Pause(time.Hour)
		w.fetch(quiet)
		w.Run(second) // it still calls the primary alive
		w.standby().Pause(12 * second)
		took := w.until(20*second, "failover", func() bool { return w.count(report.Failover) > 0 })
		w.expect(report.Dial, dials)
		w.mustFetch(1000, 5*second)
		return took
	})
}

func TestAnyExitNamesTheRelaysThatReachThePrimary(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.Run(time.Minute)
		w.standby().PartFromRelays(time.Minute)
		w.cutOffAllButAnUnusedRelay()
		w.Run(2 * second)
		return w.goesOn(f)
	})
}

func TestNewStreamsDoNotWaitForAStandbyOnceThePrimaryHasRestarted(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.standby().Sever(20 * second)
		w.primary().Restart()
		w.Run(2 * second)
		took := w.mustFetch(1000, 5*second)
		if w.until(30*second, "the old stream's end", f.done); f.reason() != "failover" {
			w.t.Errorf("the old stream ended with %v", f.err())
		}
		w.expect(report.SessionLost, 0)
		return took
	})
}
