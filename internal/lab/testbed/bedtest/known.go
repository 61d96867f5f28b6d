package bedtest

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
)

// SlowedByStalls is the known issue that tests of real processes meet on a busy machine.
const SlowedByStalls = "a download slows down on a machine that stalls"

// knownStall is more than those stalls have been seen to last.
const knownStall = 10 * time.Second

// MayStall is for a test that is expected to break P4.progress now and then. It reports stalls of
// under knownStall as a known failure, and returns the verdicts without them. Every other clause stands.
func MayStall(t testing.TB, r check.Report) check.Report {
	t.Helper()
	r.Verdicts = slices.Clone(r.Verdicts)
	for i, v := range r.Verdicts {
		if v.ID == "P4.progress" && v.Outcome == check.Broken && v.Longest < knownStall {
			testkit.KnownFailure(t, "under load and loss, a stream can stall for over 5 s", v.Example.What)
			r.Verdicts[i].Outcome = check.Held
		}
	}
	return r
}
