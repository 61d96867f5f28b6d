package sim

import (
	"regexp"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// breaches are the most that a known issue may cost a set of runs. Any change that shifts a packet
// deals the seeds anew, so each figure is about twice what was measured.
type breaches struct {
	clauses string // a pattern; a breach of any other fails the test
	runs    int    // that break one
	each    int    // breaches in one run
	stall   time.Duration
	// sinceCarrier times a stall from when a carrier could have ended it, for runs whose own blackouts are longer than stall.
	sinceCarrier bool
}

var stallLength = regexp.MustCompile(`got nothing for (\S+) from (\S+), though .* untouched from (\S+) for`)

// lengthOf takes a match of stallLength.
func (b breaches) lengthOf(match []string) time.Duration {
	length := must(time.ParseDuration(match[1]))
	if !b.sinceCarrier {
		return length
	}
	began, carrierCame := must(time.Parse(time.TimeOnly, match[2])), must(time.Parse(time.TimeOnly, match[3]))
	return length - carrierCame.Sub(began)
}

// judge takes what each run broke. The test's KnownIssue is testkit.MissedGoal.
func (b breaches) judge(t *testing.T, runs ...[]error) {
	t.Helper()
	known := regexp.MustCompile(b.clauses)
	var failed, most int
	var longest time.Duration
	for _, broken := range runs {
		failed, most = failed+min(len(broken), 1), max(most, len(broken))
		for _, err := range broken {
			if !known.MatchString(err.Error()) {
				t.Error(err)
			} else if match := stallLength.FindStringSubmatch(err.Error()); match != nil {
				longest = max(longest, b.lengthOf(match))
			}
		}
	}
	testkit.Ceiling(t, "the number of runs that broke a promise", failed, 0, b.runs)
	testkit.Ceiling(t, "the most breaches in a run", most, 0, b.each)
	testkit.Ceiling(t, "the longest stall", longest, 0, b.stall)
}

// judgeSweep judges a scenario's first seeds.
func (b breaches) judgeSweep(t *testing.T, scenario string, seeds int, o Options) {
	t.Helper()
	var runs [][]error
	for _, f := range must(Sweep(t.Context(), must(Find(scenario)), 1, seeds, 1, o)).Failures {
		runs = append(runs, f.Broken)
	}
	b.judge(t, runs...)
}

// judgeSeeds judges some seeds of a scenario.
func (b breaches) judgeSeeds(t *testing.T, scenario string, seeds ...uint64) {
	t.Helper()
	var runs [][]error
	for _, seed := range seeds {
		runs = append(runs, run(t, must(Find(scenario)), seed, Options{}).Broken)
	}
	b.judge(t, runs...)
}
