package sim

import (
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// Of its first minute's dials, all but one go to relays that freeze, and that one is burned.
func TestALoneNewcomerOnHostileNeverStandsForLong(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, `a stream stood for`, "where half of the relays freeze, about one new client in 20 spends its first minute's dials and, if its one good relay is then blocked, waits out that minute")
	row := Rows[slices.IndexFunc(Rows, func(r Row) bool { return r.Name == "newcomer" })]
	for seed := uint64(1000); seed < 1100; seed++ {
		if stall := slices.Max(must(row.Try(seed, false, Options{})).Samples[Stall]); stall > 10 {
			t.Fatalf("seed %d: a stream stood for %.1f s", seed, stall)
		}
	}
}
