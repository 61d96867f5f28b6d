package sim

import (
	"fmt"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// A seed goes another way once the client does, so these keep only a part of their faults in reach.
func TestSeedsThatOnceFailed(t *testing.T) {
	for scenario, seeds := range map[string][]uint64{
		"weather": {88000892, 88001577, 88001531, 55001695, 92000499},
		"censor":  {88001819, 88000716, 500371, 601280, 95000431},
		"chaos":   {88000101, 88001246, 84000754, 600168},
		"outage":  {500560, 600099, 92000168, 107001693},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(scenario, " ", seed), func(t *testing.T) {
				t.Parallel()
				if err := run(t, must(Find(scenario)), seed, Options{}).Err(); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// It cannot know whether a NAT has made its silent flows look new, and P5 comes first.
func TestAClientThatRestartsInAnOutageDialsAsPromised(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, "a client that restarts just as an outage begins can go over 30 s without a dial, to be sure of the limit of six")
	testkit.Check(t, run(t, must(Find("censor")), 16000859, Options{}).Err())
}

// The first change is under its first dial, before any relay has told it its address.
func TestAnIdleClientKeepsTheLimitThroughTwoChangesOfAddress(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{95000443, 95001747} {
		if err := run(t, must(Find("censor")), seed, Options{}).Err(); err != nil {
			t.Error(seed, err)
		}
	}
}

// An unanswered dial has one doubt for its first three seconds, and here both its repeats are moved.
func TestTwoChangesOfAddressUnderOneDialKeepTheLimit(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, "two changes of address within 3 s, under a dial that gets no answer, can make a later dial a seventh flow")
	testkit.Check(t, run(t, must(Find("censor")), 201002870, Options{}).Err())
}

// The dial came before any pong, and its second flow owed nothing to a NAT.
func TestASYNThatCrossesAResetKeepsTheLimit(t *testing.T) {
	t.Parallel()
	testkit.Check(t, run(t, must(Find("weather")), 202000709, Options{}).Err())
}

// The answer to its first hello was on the way, and the repeat left from a new address.
func TestAChangeOfAddressUnderTheFirstHandshakeKeepsTheLimit(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, "on a slow link, a change of address under a client's first handshake can go uncounted, and make its sixth dial a seventh flow")
	testkit.Check(t, run(t, must(Find("censor")), 501002153, Options{}).Err())
}
