package pilot_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// An expected failure names the words in which it may fail. These are the words for a wait that
// missed its goal but kept its ceiling. A longer wait, or a set-up that goes wrong, fails in others.
const (
	missedGoal  = `, and its goal is `
	dialInDoubt = `^a dial was late while flows were in doubt: `
)

// untilLate is until for a wait that is known to miss its goal.
func (w *world) untilLate(goal, ceiling time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	return w.missed(goal, "the "+what, w.until(ceiling, what, done))
}

// fetchLate is mustFetch for a small fetch that is known to miss its goal.
func (w *world) fetchLate(goal, ceiling time.Duration) time.Duration {
	w.t.Helper()
	return w.missed(goal, "a fetch", w.mustFetch(1000, ceiling))
}

func (w *world) missed(goal time.Duration, what string, took time.Duration) time.Duration {
	w.t.Helper()
	if took > goal {
		w.t.Errorf("%s took %v%s%v", what, took, missedGoal, goal)
	}
	return took
}

// expectFlowing ends a test whose set-up has brought f nothing.
func (w *world) expectFlowing(f *fetch) {
	w.t.Helper()
	if f.done() || f.got() == 0 {
		w.t.Fatalf("by %v the stream has had %d bytes: %v", w.Now, f.got(), f.err())
	}
}

// expectAtMost is the ceiling on a count of events.
func (w *world) expectAtMost(name report.EventName, most int) {
	w.t.Helper()
	if n := w.count(name); n > most {
		w.t.Errorf("%s was logged %d times, and its ceiling is %d", name, n, most)
	}
}

// An allowance is the ceiling on how often a known issue may break one clause in a story.
type allowance struct {
	clause, issue string
	left          int
}

func (w *world) allow(clause string, most int, issue string) {
	w.allowances = append(w.allowances, allowance{clause: clause, issue: issue, left: most})
}

// spendAllowance reports a broken promise as a known failure and returns true, if an allowance is left for it.
func (w *world) spendAllowance(broken error) bool {
	for i := range w.allowances {
		a := &w.allowances[i]
		if a.left > 0 && strings.Contains(broken.Error(), a.clause) {
			a.left--
			testkit.KnownFailure(w.t, a.issue, a.clause)
			return true
		}
	}
	return false
}

// expectRare is the ceiling on the share of runs that miss a goal. Within it, it logs nothing that an expected failure would have to name.
func expectRare(t *testing.T, missed, runs int, rate float64) {
	t.Helper()
	testkit.Rarely(remarking{t}, "the goal was missed", missed, runs, rate)
}

// rarelyMisses tells a story in every one of so many worlds, and bounds the share of those that fail.
func rarelyMisses(t *testing.T, profile string, runs int, rate float64, story func(*world)) {
	var missed atomic.Int64
	runs = seedCount(runs)
	t.Cleanup(func() { expectRare(t, int(missed.Load()), runs, rate) })
	for seed := range uint64(runs) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() { // it runs after the world's verdict
				if t.Failed() {
					missed.Add(1)
				}
			})
			story(newWorld(t, profile, seed))
		})
	}
}

type remarking struct{ *testing.T }

func (r remarking) Logf(format string, args ...any) { testkit.Remark(r.T, format, args...) }
