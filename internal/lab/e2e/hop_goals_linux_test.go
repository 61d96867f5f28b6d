package e2e

import (
	"io"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/chaos"
	"larchway.example/larchway/internal/lab/domestic"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// missesHopGoal begins a test of a goal that the hop is known to miss.
func missesHopGoal(t *testing.T, issue string) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	testkit.KnownIssue(t, testkit.MissedGoal, issue)
}

func fetchesThroughHop(t *testing.T, border string, c domestic.Config) load.Waits {
	c.Binary, c.Seed, c.Policy = bedtest.Binary(t), 1, must(middlebox.Parse(border))
	result := must(domestic.Run(t.Context(), c))
	testkit.Check(t, result.Corruption())
	testkit.Remark(t, "fetches: %+v", result.Waits[load.Fetch])
	return result.Waits[load.Fetch]
}

func TestALoneUsersFetchesCrossAHopInTime(t *testing.T) {
	missesHopGoal(t, "a lone user's slowest fetches through a hop take over 0.4 s")
	testbed.RankFirst() // or other tests' crowded networks, which rank above it, would starve it
	fetches := fetchesThroughHop(t, "lossy", domestic.Config{Users: 1, For: time.Minute})
	testkit.Ceiling(t, "the p99 in ms", fetches.P99.Milliseconds(), 400, 5000)
}

func TestAGreedyUserOfUDPDoesNotDelayAHopsOthers(t *testing.T) {
	missesHopGoal(t, "the datagrams of one user of a hop take half of its session")
	c := domestic.Config{Users: 5, For: 40 * time.Second, Greedy: load.Mix{Downloads: 8, Uploads: 2}, GreedyUDP: true}
	testkit.Ceiling(t, "the p99 in ms", fetchesThroughHop(t, "lossy", c).P99.Milliseconds(), 1000, 15000)
}

// The border has room for two thirds of these users, so over half of the fetches could be quick.
func TestAnOverloadedHopServesSomeUsersWell(t *testing.T) {
	missesHopGoal(t, "an overloaded hop turns nobody away")
	fetches := fetchesThroughHop(t, "clean,rate-down=1200k", domestic.Config{Users: 9, For: 40 * time.Second})
	testkit.Ceiling(t, "the median in ms", fetches.P50.Milliseconds(), 1000, 25000)
}

func TestAHopSendsAbroadLittleMoreThanItsUsersSendIt(t *testing.T) {
	missesHopGoal(t, "a hop sends abroad several times what its users send it")
	bed := bedtest.Fleet(t, "lossy", testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 5, Phones: true}, Gates: 4})
	hop := must(bed.DefineHop(t.Context()))
	testkit.Check(t, hop.Start())
	testkit.Check(t, hop.Ready(t.Context()))
	for range 5 {
		client := must(bed.AddHopUser(t.Context(), false))
		testkit.Check(t, client.User().Fetch(t.Context()))
	}
	received, sent := receivedOn(hop.Node, testbed.DomesticDevice), sentOn(hop.Node, "eth0")
	var users sync.WaitGroup
	for i, client := range bed.HopUsers {
		users.Go(func() { client.User().Run(t.Context(), domestic.Browsing, 30*time.Second, uint64(i)) })
	}
	users.Wait()
	ratio := float64(sentOn(hop.Node, "eth0")-sent) / float64(receivedOn(hop.Node, testbed.DomesticDevice)-received)
	testkit.Remark(t, "bytes sent for each received: %.2f", ratio)
	testkit.Ceiling(t, "the ratio", ratio, 2, 10)
}

// Each user's share of the way up is then about 3 KB/s, and three of them want much more.
func TestEveryUserOfASaturatedHopCanStillFetch(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	testkit.KnownIssue(t, "clients could fetch nothing", "a busy user of a saturated hop keeps abandoning its tls carriers")
	c := chaos.Config{Clients: 2, HopUsers: 6, For: time.Minute, Pace: 1, Faults: []string{"flows"}, Log: io.Discard}
	c.Binary, c.Exits, c.Relays, c.Seed = bedtest.Binary(t), 3, 12, 95130
	c.Policy = must(middlebox.Parse("tcp-only,loss=10%,rate-up=400k,rate-down=1500k"))
	c.Dir = filepath.Join(t.ArtifactDir(), "run")
	_, err := chaos.Run(t.Context(), c)
	testkit.Check(t, err)
}
