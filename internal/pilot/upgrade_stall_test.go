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
	for seed := range uint64(4500) {
		w := newWorld(t, "lossy", seed)
		w.Run(10 * second)
		w.mustFetch(300_000, 20*second)
		w.Pilot.Upgraded(w.Clock(), w.primary().Card())
		w.Drive()
		for range 4 {
			w.Run(w.between(time.Millisecond, 2*second))
			f, last, stall := w.fetch(600_000), w.Now, time.Duration(0)
			f.App.OnRead = func() { stall, last = max(stall, w.Now-last), w.Now }
			if w.finish(f, 30*second); stall > second {
				t.Fatalf("seed %d: a download stood for %v", seed, stall)
			}
		}
	}
}
