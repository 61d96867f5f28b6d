package sim

import (
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// A seed goes another way once the client does, so these keep only a part of their faults in reach.
func TestSeedsThatOnceFailed(t *testing.T) {
	testkit.Slow(t)
	for scenario, seeds := range map[string][]uint64{
		"weather": {88000892, 88001577, 88001531, 55001695, 92000499},
		"censor":  {501002153, 16000859, 88001819, 88000716, 500371, 601280, 95000431},
		"chaos":   {927002059, 88000101, 88001246, 84000754, 600168},
		"outage":  {500560, 600099, 92000168, 107001693},
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			rerun(t, scenario, seeds...)
		})
	}
}

// The first change is under its first dial, before any relay has told it its address.
func TestAnIdleClientKeepsTheLimitThroughTwoChangesOfAddress(t *testing.T) {
	t.Parallel()
	rerun(t, "censor", 95000443, 95001747)
}

// An unanswered dial has one doubt for its first three seconds, and here both its repeats are moved.
func TestTwoChangesOfAddressUnderOneDialKeepTheLimit(t *testing.T) {
	t.Parallel()
	testkit.KnownLimit(t, testkit.MissedGoal, "two changes of address within 3 s, under a dial that gets no answer, can make a later dial a seventh flow")
	breaches{clauses: `P5.six`, runs: 2, each: 1}.judgeSeeds(t, "censor", 201002870, 911652)
}

// The dial came before any pong, and its second flow owed nothing to a NAT.
func TestASYNThatCrossesAResetKeepsTheLimit(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	testkit.Check(t, run(t, must(Find("weather")), 202000709, Options{}).Err())
}

// Only its relay's word can show that this flow moved, and that must pass before the new allowance is used up.
func TestAChangeOfAddressUnderAFirstCarrierThatFreezesKeepsTheLimit(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	s := story("hostile", nil)
	s.length, s.habits = 8*second, []habit{browsing}
	s.script = func(w *world, _ plan) {
		w.schedule(warmUp+w.between(second/4, second*3/4), w.clients[0].rebind)
	}
	for seed := range uint64(400) {
		if err := run(t, s, seed, Options{}).Err(); err != nil && strings.Contains(err.Error(), "P5.six") {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
