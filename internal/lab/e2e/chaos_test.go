package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/chaos"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// Clock steps need a build of their own, and have TestWrongAndSteppingClocks.
func TestAShortChaosKeepsEveryPromise(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	// Chaos ranks its process far above its clients, and other tests' nodes would inherit that.
	if testkit.RanApart(t) {
		return
	}
	c := chaos.Config{Clients: 10, For: 30 * time.Second, Pace: 6, Log: t.Output()}
	c.Faults = []string{"flows", "weather", "relays", "exits", "partitions", "clients"}
	c.Binary, c.Exits, c.Relays, c.Seed = bedtest.Binary(t), 3, 8, 1
	c.Policy, c.Dir = must(middlebox.Parse("clean,loss=10%,freeze=25%")), filepath.Join(t.ArtifactDir(), "run")
	stalls := bedtest.WatchStalls(t)
	result, err := chaos.Run(t.Context(), c)
	if err != nil {
		t.Error(err)
	}
	if result != nil && stalls.WithoutExcusedStalls(t, result.Report).Err("P1.prefix", "P1.reset", "P1.down", "P3.standby", "P4.abandon", "P5.apart") != nil {
		t.Error("a promise was broken, or not put to the test")
		_ = result.Table(t.Output())
	}
}

// The relays then run TCP themselves, and skip the holes in what their phones send.
func TestNoByteIsWrongInAChaosWithNoUDP(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	if testkit.RanApart(t) {
		return
	}
	c := chaos.Config{Clients: 6, For: 20 * time.Second, Pace: 4, Log: t.Output()}
	c.Faults = []string{"flows", "relays", "exits", "upgrades"}
	c.Binary, c.Exits, c.Relays, c.Seed, c.Phones = bedtest.Binary(t), 3, 6, 1, true
	c.Policy, c.Dir = must(middlebox.Parse("tcp-only,loss=10%")), filepath.Join(t.ArtifactDir(), "run")
	result, err := chaos.Run(t.Context(), c)
	testkit.Check(t, err)
	if helpers := must(filepath.Glob(filepath.Join(c.Dir, "*.helper.log"))); len(helpers) != c.Relays {
		t.Errorf("%d of %d relays had a TCP helper", len(helpers), c.Relays)
	}
	result.Verdicts = slices.DeleteFunc(result.Verdicts, func(v check.Verdict) bool { return !strings.HasPrefix(v.ID, "P1.") })
	testkit.Check(t, result.Err("P1.prefix", "P1.whole"))
}

func TestAHopsUsersComeThroughChaos(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	if testkit.RanApart(t) {
		return
	}
	c := chaos.Config{Clients: 2, HopUsers: 4, For: 30 * time.Second, Pace: 6, Log: t.Output()}
	c.Faults = []string{"flows", "weather", "relays", "exits", "partitions", "clients"}
	c.Binary, c.Exits, c.Relays, c.Seed = bedtest.Binary(t), 3, 9, 1
	c.Policy, c.Dir = must(middlebox.Parse("clean,loss=10%,freeze=25%")), filepath.Join(t.ArtifactDir(), "run")
	stalls := bedtest.WatchStalls(t)
	result, err := chaos.Run(t.Context(), c)
	if err != nil {
		t.Error(err)
	}
	if result != nil && stalls.WithoutExcusedStalls(t, result.Report).Err("P5.apart") != nil {
		t.Error("a promise was broken, or not put to the test")
		_ = result.Table(t.Output())
	}
}
