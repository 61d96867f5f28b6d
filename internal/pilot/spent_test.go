package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// The link becomes too slow for what the exit has read, so it stops with the end of the download undelivered.
func TestADrainThatOutrunsASlowLinkCostsNoFailover(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		old := w.settle().primary()
		long := w.fetch(endless)
		w.Run(second)
		old.Drain()
		w.Run(time.Minute - 3*second)
		long.Origin.Send(1 << 30)
		w.Run(5 * second)
		w.fault("set rate-down=500k")
		w.until(30*second, "end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
		if long.reason() != "drained" {
			t.Errorf("the download ended with %v", long.err())
		}
		w.expect(report.Failover, 0)
		return w.mustFetch(1000, 5*second)
	})
}
