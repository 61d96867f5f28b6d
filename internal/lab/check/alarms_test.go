package check

import (
	"testing"

	"larchway.example/larchway/internal/lab/history"
)

func TestOnlyAnAlarmThatTheLinkForcedIsExcused(t *testing.T) {
	for name, c := range map[string]struct {
		from, to float64
		address  string
		want     Outcome
	}{
		"late through the alarm":    {217.3, 221, "10.0.0.1", Held},
		"late for the last 2 s":     {218, 220, "10.0.0.1", Held},
		"answered before the alarm": {217, 219.9, "10.0.0.1", Broken},
		"late too long before":      {215, 218.9, "10.0.0.1", Broken},
		"late only just before":     {218.1, 225, "10.0.0.1", Broken},
		"another uplink's lateness": {217.3, 221, "10.0.0.2", Broken},
	} {
		s := honest()
		s.falseAlarms(200, 220, 240)
		s.fault("late", c.from, c.to, history.Fault{Kind: history.LinkLate, Target: c.address})
		s["late"].Client = "u1"
		if got := s.outcome(t, carriersHealthy); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
		if counts := s.check(t).Counts; counts.FalseAlarms != 3 || (counts.ForcedAlarms == 1) != (c.want == Held) {
			t.Errorf("%s: %v", name, counts)
		}
	}
}

func TestALateLinkExcusesNoOtherClause(t *testing.T) {
	s := honest()
	s.replace()
	s.stream("third", "fetch", 196, 203, history.FIN, stall(197, 202.1))
	s.fault("late", 190, 210, history.Fault{Kind: history.LinkLate, Target: "10.0.0.1"})
	s["late"].Client = "u1"
	for _, clause := range []string{carriersKept, p4Progress} {
		if got := s.outcome(t, clause); got != Broken {
			t.Errorf("%s: %s", clause, got)
		}
	}
}
