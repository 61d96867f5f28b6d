package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

func TestADeafPrimaryIsLeftThoughItsDownloadTrickles(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.settle().fetch(quiet)
		var play func()
		play = func() {
			f.Origin.Send(500)
			w.After(100*time.Millisecond, play)
		}
		play()
		w.Run(w.between(3*second, 8*second))
		w.primary().Deafen()
		w.primary().Isolate()
		return w.until(8*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	})
}
