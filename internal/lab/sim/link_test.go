package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestADriftingClientRunsOnItsOwnClock(t *testing.T) {
	for spec, gains := range map[string]time.Duration{"clean,drift=1000ppm": 60 * time.Millisecond, "clean,drift=-1000ppm": -60 * time.Millisecond} {
		s := must(NewStage(spec, 1, 4, nil))
		began := s.Clock()
		if s.Run(time.Minute); s.Clock()-began != time.Minute+gains || s.Faults != nil || len(s.Dials) == 0 {
			t.Errorf("%s: its minute took %v, with %d dials: %v", spec, s.Clock()-began, len(s.Dials), s.Faults)
		}
	}
}

func TestHealthyCarriersAreKeptInTheField(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "on a slow link whose rate varies or is shared, healthy carriers can be abandoned again and again, and a long stall costs a dial")
	known := breaches{clauses: `P4.progress|carriers.(healthy|kept)`, runs: 9, each: 4, stall: 10 * second}
	known.judgeSweep(t, "hour", 12, Options{Network: "field,burn-every=0,rate-down=2M-4M,rate-up=500k-1M,vary=70%", Length: 3 * time.Minute})
}
