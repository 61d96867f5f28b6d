package sim

import (
	"errors"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// Of its first minute's dials, all but one go to relays that freeze, and that one is burned.
func TestALoneNewcomerOnHostileNeverStandsForLong(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "where half of the relays freeze, about one new client in 20 spends its first minute's dials and, if its one good relay is then blocked, waits out that minute")
	row := Rows[slices.IndexFunc(Rows, func(r Row) bool { return r.Name == "newcomer" })]
	var stood int
	var longest float64
	for seed := uint64(1000); seed < 1100; seed++ {
		score := must(row.Try(seed, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
		stall := slices.Max(score.Samples[Stall])
		longest = max(longest, stall)
		if stall > 10 {
			stood++
		}
	}
	testkit.Ceiling(t, "the number of clients that stood for over 10 s", stood, 0, 16)
	testkit.Ceiling(t, "the longest stall, in seconds,", longest, 10, 70)
}
