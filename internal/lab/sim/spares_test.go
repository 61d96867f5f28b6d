package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/pilot"
)

// idleNewcomer is the start of the failover trials on real processes.
func idleNewcomer(seed uint64) (s *Stage, full func() bool) {
	s = must(NewStageOf("lossy", seed, 6, 3, nil))
	return s, func() bool { return s.w.result.Events[report.CarrierUp] >= pilot.MaxCarriers }
}

func TestAnIdleClientFillsItsPool(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	testkit.Odds{Known: 0.002, Worse: 0.02}.Try(t, "it took over 20 s", 100, func(seed uint64) bool {
		s, full := idleNewcomer(seed)
		late := !s.RunUntil(20*second, full)
		if !s.RunUntil(100*second, full) {
			t.Errorf("seed %d: the pool was not full after two minutes", seed)
		}
		return late
	})
}

func TestAnIdleClientFillsItsPoolOnAMachineThatStalls(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "an idle client takes its machine's stalls for a queue, and dials fewer spares")
	for seed := range uint64(3) {
		s, full := idleNewcomer(seed)
		var stall func()
		stall = func() {
			stop := s.w.between(time.Millisecond, 300*time.Millisecond)
			s.client.stall(stop)
			s.After(stop+s.w.between(time.Millisecond, 300*time.Millisecond), stall)
		}
		stall()
		if !s.RunUntil(2*minute, full) {
			testkit.Floor(t, "the number of carriers that came up in two minutes", s.w.result.Events[report.CarrierUp], 4, 2)
		}
	}
}
