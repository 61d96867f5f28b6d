package sim

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// About one run in 150 breaks the promise, as a rule on a tls carrier. A stall's length includes the outage.
func TestStreamsSoonMoveAfterAnOutageOnALongAndLossyRoute(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "at 30% loss, a session can take over 5 s to resume on a new carrier")
	outage := story("lossy,rtt=300ms,burst=50ms,jitter=30ms,reorder=2%", func(w *world, c *client) {
		c.censor("blackout", "", 40*second)
		w.schedule(w.between(second, 30*second), c.move)
	})
	var runs [][]error
	for _, f := range must(Sweep(t.Context(), outage, 1, 200, 1, Options{})).Failures {
		runs = append(runs, f.Broken)
	}
	breaches{clauses: `P4.progress`, runs: 6, each: 2, stall: 2 * minute}.judge(t, runs...)
}
