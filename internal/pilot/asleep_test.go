package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// sleepsInAnOutage has the client sleep through the middle of an outage of length d, and then fetch.
func (w *world) sleepsInAnOutage(d time.Duration) {
	w.fault(fmt.Sprint("blackout for=", d))
	w.Run(d / 10)
	w.Suspend()
	w.Run(d * 8 / 10)
	w.Resume()
	w.Run(d / 10)
	w.mustFetch(1000, time.Minute)
}

func TestASleepInAnOutageCausesNoFailover(t *testing.T) {
	for _, d := range []time.Duration{10 * second, 100 * second, 290 * second} {
		t.Run(d.String(), func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.settle().sleepsInAnOutage(d)
				w.expect(report.Failover, 0)
				return 0
			})
		})
	}
}

// The failover then comes when every exit has been healthy for longer than a session can wait.
func TestACrashThatAnIdleClientMissedIsFoundAfterALongOutage(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		primary := w.settle().primary()
		w.lull()
		primary.Kill()
		primary.Restart()
		crashed := w.Now
		w.Run(10 * second)
		w.sleepsInAnOutage(296 * second)
		w.expect(report.Failover, 1)
		return w.Now - crashed
	})
}
