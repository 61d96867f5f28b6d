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

const slowBacklog = "at 30% loss, streams that piled up in an outage can wait over 5 s more on a new tls carrier"

// The main job opens about this many streams a second, and a program waits 30 s for each. A stall's length includes the outage.
func TestStreamsThatPiledUpInAnOutageSoonMoveOverTLS(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, slowBacklog)
	var runs [][]error
	for seed := range uint64(20) {
		runs = append(runs, must(Row{network: "tcp-only", play: func(r *trial) {
			r.warm(settled)()
			r.begin()
			r.every(second/8, r.fetch)
			r.client.censor("blackout", "", 30*second)
			r.After(5*second, r.move)
			r.end(40 * second)
		}}.Try(1+seed, false, Options{})).Broken)
	}
	breaches{clauses: `P4.progress`, runs: 9, each: 3, stall: 2 * minute}.judge(t, runs...)
}

// Few streams wait here, but most of the new carriers freeze or go to burned relays.
func TestStreamsSoonMoveAfterTheLongestOutageOnHostile(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, slowBacklog)
	var runs [][]error
	for seed := range uint64(80) {
		runs = append(runs, must(Row{network: "hostile", play: untilDeadline}.Try(1+seed, false, Options{})).Broken)
	}
	breaches{clauses: `P4.progress`, runs: 8, each: 3, stall: 7 * minute}.judge(t, runs...)
}
