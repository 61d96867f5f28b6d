package sim

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestASecondUplinkCarriesNothingByDefault(t *testing.T) {
	must(Row{network: "clean", play: func(run *trial) {
		run.addUplink(false)
		if run.warm(settled); run.metered > 0 {
			t.Errorf("it carried %d bytes", run.metered)
		}
	}}.Try(1, false, Options{}))
}

func TestTwoUplinks(t *testing.T) {
	testkit.Slow(t)
	for name, limits := range map[string]map[Measure]float64{
		"uplink-lost":      {CallGap: 3, Back: 20, Penalties: 0},
		"uplink-lost-long": {CallGap: 3, Back: 20, Penalties: 0},
		"standby":          {CallGap: 0.4, Back: 20, Penalties: 0},
		"standby-lost":     {CallGap: 0.4, Dials: 0},
		"standby-idle":     {Metered: 0.1, Dials: 0},
		"standby-busy":     {Metered: 1, Dials: 0},
		"both":             {Unused: 15, Fetch: 0.3, Dials: 1},
		"both-lost":        {CallGap: 0.4, Back: 20},
		"uplink-chaos":     {}, // the checker judges it
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "uplink-lost-long" || name == "standby-busy" {
				testkit.Long(t)
			}
			row := Rows[slices.IndexFunc(Rows, func(r Row) bool { return r.Name == name })]
			keepsLimits(t, row.network, limits, row.play)
		})
	}
}

// keepsLimits plays a story on a few seeds.
func keepsLimits(t *testing.T, network string, limits map[Measure]float64, play func(*trial)) {
	t.Helper()
	testkit.Odds{Known: 0.02, Worse: 0.5}.Try(t, "a limit was passed", 4, func(run uint64) bool {
		score := must(Row{network: network, play: play}.Try(1+run, false, Options{}))
		if len(score.Broken) > 0 {
			t.Errorf("seed %d: %v", 1+run, score.Broken)
		}
		bad := false
		for measure, limit := range limits {
			bad = bad || slices.Max(score.Samples[measure]) > limit
		}
		if bad {
			t.Logf("seed %d: gap %v, back %v", 1+run, score.Samples[CallGap], score.Samples[Back])
		}
		return bad
	})
}

// loseRoute takes the preferred route away for a while, and loses that uplink's packets in the given direction.
// No old flow is left to find the return, so it takes a dial.
func loseRoute(standby bool, dir string) func(*trial) {
	return func(run *trial) {
		run.addUplink(standby)
		run.warm(settled)
		run.watchCall()
		run.Run(2 * second)
		run.begin()
		both, d := run.uplinks, run.between(5*second, 20*second)
		run.world.censor("blackout", fmt.Sprintf("subscriber=%v dir=%s", run.working, dir), d)
		run.uplinks, run.route = []netip.Addr{run.second}, run.second
		run.Run(d)
		run.uplinks, run.route = both, run.working
		run.awaitBack()
		run.end(10 * second)
	}
}

func TestTrafficReturnsWithThePreferredRoute(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, standby := range []bool{false, true} {
		keepsLimits(t, "clean", map[Measure]float64{CallGap: 3, Back: 20, Penalties: 0}, loseRoute(standby, "both"))
	}
}

func TestTrafficReturnsToALinkThatLostOnlyItsRoute(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	keepsLimits(t, "clean", map[Measure]float64{CallGap: 2, Back: 20, Penalties: 0}, loseRoute(false, "up"))
}

func TestNoCarrierGoesRoundAVPNThatStartsLater(t *testing.T) {
	must(Row{network: "clean", play: func(run *trial) {
		run.addUplink(true)
		run.warm(early)
		run.route = run.newAddress()
		run.uplinks = []netip.Addr{run.route}
		run.Run(5 * second)
		for _, c := range run.run.wires {
			if !c.closed && c.key.Client.Addr() != run.route {
				t.Errorf("a carrier still leaves from %v", c.key.Client)
			}
		}
	}}.Try(1, false, Options{}))
}

func TestAnUplinkThatFailsAgainAtOnceCostsNoDial(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	keepsLimits(t, "clean", map[Measure]float64{CallGap: 1}, func(run *trial) {
		run.addUplink(false)
		run.warm(settled)
		run.watchStall()
		run.cutUplink(run.working, 15*second)
		run.Run(17 * second)
		run.watchCall()
		run.Run(second)
		run.begin()
		run.cutUplink(run.working, 10*second)
		run.end(15 * second)
	})
}

// The middlebox does not see the dials on such a route, so the checker's verdict on Recovery does not apply.
func TestARouteThatLeadsNowhereDoesNotProlongShortOutages(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	testkit.Odds{Known: 0.02, Worse: 0.4}.Try(t, "streams stood for 10 s after the link's return", 8, func(seed uint64) bool {
		score := must(Row{network: "lossy", play: func(run *trial) {
			run.uplinks = append(run.uplinks, run.newAddress())
			blips(anyAge, false)(run)
		}}.Try(1+seed, false, Options{}))
		return slices.Max(score.Samples[Return]) > 10
	})
}

func TestBlockedRelaysMoveNoTrafficToTheSecondUplink(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "if all relays in use are blocked at once, traffic takes the second uplink for a minute although the first works")
	score := must(Row{network: "clean", play: func(run *trial) {
		run.addUplink(false)
		browse(settled, 30*second, burnInUse(0))(run)
		testkit.Ceiling(t, "what it carried, in bytes,", run.metered, 0, 1_600_000)
	}}.Try(1, false, Options{}))
	testkit.Check(t, errors.Join(score.Broken...))
}

func TestAYoungClientReturnsToItsPreferredUplinkInTime(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "a client that loses its preferred uplink in its first minute can take a minute to return")
	row := Row{network: "clean", play: losePreferred(false, period{10 * second, 15 * second}, period{5 * second, 10 * second})}
	score := must(row.Try(1, false, Options{}))
	testkit.Check(t, errors.Join(score.Broken...))
	testkit.Ceiling(t, "its time away, in seconds,", score.Samples[Back][0], 20, 70)
}

func TestARouteThatLeadsNowhereDoesNotDelayTheSearchForRelays(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "a second default route that leads nowhere takes half of an outage's dials")
	var runs [][]error
	var stood int
	var longest float64
	for seed := range uint64(100) {
		score := must(Row{network: "lossy", play: func(run *trial) {
			run.uplinks = append(run.uplinks, run.newAddress())
			browse(settled, 30*second, burnInUse(0))(run)
		}}.Try(1+seed, false, Options{}))
		runs = append(runs, score.Broken)
		stall := slices.Max(score.Samples[Stall])
		longest = max(longest, stall)
		if stall > 30 {
			stood++
		}
	}
	breaches{clauses: `recovery.steady`, runs: 15, each: 3}.judge(t, runs...)
	testkit.Ceiling(t, "the number of clients that stood for over 30 s", stood, 0, 16)
	testkit.Ceiling(t, "the longest stall, in seconds,", longest, 30, 160)
}

func TestEveryPromiseHoldsWhileTwoUplinksFlap(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "while two uplinks fail in turn, streams on tls can stand for over 5 s, and a dial after a new address can be late")
	var runs [][]error
	for seed := uint64(200); seed < 600; seed++ {
		runs = append(runs, must(Row{network: "clean", play: uplinkChaos}.Try(seed, true, Options{})).Broken)
	}
	breaches{clauses: `P4.progress|carriers.(healthy|kept)|recovery.(first|steady)`, runs: 16, each: 3, stall: 20 * second, sinceCarrier: true}.judge(t, runs...)
}
