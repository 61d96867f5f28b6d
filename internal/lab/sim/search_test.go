package sim

import (
	"errors"
	"math"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/dist"
)

// Alone, a newcomer would need about ten trials, and so minutes.
func TestNewcomersFollowWhatTheCrowdHasFoundOnTheirOwnProvider(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := must(Search{Network: "freeze-25,loss=0,providers=2,allow-names={a},provider.2.allow-names={b}", Names: 9, Clients: 32, Newcomers: 10, Exits: 2}.Run(1))
	testkit.Check(t, errors.Join(r.Broken...))
	if waits := dist.Of(r.FirstFetch); waits.Percentile(100) > 3 {
		t.Errorf("their first fetches took %.1f s", waits)
	}
}

func TestNewcomersFollowWhatWasFoundAtOtherExits(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := must(Search{Network: "freeze-25,loss=0,allow-names={a}", Names: 30, Clients: 6, Newcomers: 12, Exits: 12}.Run(1))
	testkit.Check(t, errors.Join(r.Broken...))
	if waits := dist.Of(r.FirstFetch); waits.Percentile(100) > 10 {
		t.Errorf("their first fetches took %.1f s", waits)
	}
}

// judgeFirstFetches allows so many newcomers to wait for over 20 s, and so many not to be served in the run's last 90 s.
func judgeFirstFetches(t *testing.T, r SearchResult, mostSlow, mostUnserved int) {
	t.Helper()
	testkit.Check(t, errors.Join(r.Broken...))
	var slow, unserved int
	for _, wait := range r.FirstFetch {
		if wait > 20 {
			slow++
		}
		if math.IsInf(wait, 1) {
			unserved++
		}
	}
	testkit.Ceiling(t, "the number that waited for over 20 s", slow, 0, mostSlow)
	testkit.Ceiling(t, "the number that were not served", unserved, 0, mostUnserved)
}

func TestNewcomersGetANameSoonWhereOnlyTLSPasses(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "where only tls passes, and freezes after 25 packets at 30% loss, a new client can wait a minute or more for a name that others have found")
	r := must(Search{Network: "freeze-25,block-udp=true,allow-names={a}", Names: 9, Clients: 30, Newcomers: 20, Exits: 2}.Run(1))
	judgeFirstFetches(t, r, 16, 8)
}

func TestNewcomersGetANameSoonWhereEverySplitHelloIsDropped(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "a censor that drops every hello of two packets leaves only tls, and a new client then often waits over 20 s for a name")
	r := must(Search{Network: "freeze-25,drop-split-hellos=tcp+udp,allow-names={a}", Names: 9, Clients: 30, Newcomers: 20, Exits: 2}.Run(1))
	judgeFirstFetches(t, r, 16, 8)
}

func TestACrowdFindsNamesAgainAfterTheCensorChangesItsList(t *testing.T) {
	testkit.Long(t)
	for _, rule := range []string{"freeze=100%", "freeze-hellos=chrome", "drop-split-hellos=tcp"} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			r := must(Search{Network: "freeze-25,penalty=2m,allow-names={a}," + rule, Change: "allow-names={b}", Names: 30, Clients: 80, Newcomers: 30, Exits: 2}.Run(1))
			testkit.Check(t, errors.Join(r.Broken...))
			found, first, again := dist.Of(r.Served)[0], dist.Of(r.FirstFetch).Percentile(50), dist.Of(r.Again).Percentile(75)
			if found > 60 || first > 8 || again > 120 {
				t.Errorf("a name was found after %.0f s, newcomers waited %.1f s, and three in four were served again after %.0f s", found, first, again)
			}
		})
	}
}
