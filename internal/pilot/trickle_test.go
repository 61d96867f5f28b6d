package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// TestAllFreezeTrickles asks the same of real processes, once.
func TestEveryDownloadTricklesInTimeWhereAllFreezes(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, missedGoal, "where every connection freezes, loss can waste several dials in a row")
	rarelyMisses(t, "all-freeze", 300, 0.007, func(w *world) {
		w.missed(4*time.Minute, "the download", w.mustFetch(100_000, 10*time.Minute))
	})
}
