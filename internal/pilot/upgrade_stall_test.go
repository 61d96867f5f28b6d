package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// Each seed stands for one of an exit's 4,500 sessions.
func TestNoDownloadStandsForASecondThroughAnUpgrade(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, `a download stood for`, "at 30% loss, a few of an exit's sessions stall for over a second during its upgrade, as they do at other times")
	const ceiling = 5 * second / 2
	rarelyMisses(t, "lossy", 4500, 0.002, func(w *world) {
		w.Run(10 * second)
		w.mustFetch(300_000, 20*second)
		w.Pilot.Upgraded(w.Clock(), w.primary().Card())
		w.Drive()
		for range 4 {
			w.Run(w.between(time.Millisecond, 2*second))
			f, last, stall := w.fetch(600_000), w.Now, time.Duration(0)
			f.App.OnRead = func() { stall, last = max(stall, w.Now-last), w.Now }
			w.finish(f, 30*second)
			if stall > ceiling {
				w.t.Errorf("a stall of %v is over the ceiling", stall)
			} else if stall > second {
				w.t.Errorf("a download stood for %v", stall)
			}
		}
	})
}
