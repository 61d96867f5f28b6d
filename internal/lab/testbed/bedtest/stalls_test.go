package bedtest

import (
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/lab/check"
)

func TestOnlyAMeasuredStallOfTheMachineExcusesAStream(t *testing.T) {
	t.Setenv("LARCHWAY_KNOWN_ISSUES", "") // these failures are made up
	for _, c := range []struct {
		name         string
		clause       string
		waited, lost time.Duration // the stream, and the machine in 100 s
		want         check.Outcome
	}{
		{"a steady machine", "P4.progress", 6 * time.Second, 0, check.Broken},
		{"a machine that lost little", "P4.progress", 6 * time.Second, 19 * time.Second, check.Broken},
		{"a machine that lost much", "P4.progress", 6 * time.Second, 30 * time.Second, check.Held},
		{"a long wait", "P4.progress", 10 * time.Second, 50 * time.Second, check.Broken},
		{"another clause", "P4.abandon", 4 * time.Second, 50 * time.Second, check.Broken},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &StallMeter{began: time.Now()}
				time.Sleep(100 * time.Second)
				m.note(c.lost)
				broken := check.Verdict{Clause: check.Clause{ID: c.clause}, Outcome: check.Broken, Longest: c.waited, Example: &check.Example{}}
				got := m.WithoutExcusedStalls(t, check.Report{Verdicts: []check.Verdict{broken}}).Verdicts[0].Outcome
				if got != c.want {
					t.Errorf("the outcome is %v, want %v", got, c.want)
				}
			})
		})
	}
}
