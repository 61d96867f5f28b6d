package pilot_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/sim"
	"larchway.example/larchway/internal/pilot"
)

// A policy is right if it is right often enough. Each case takes a row of the
// scorecard, and says in what share of its runs the worst sample may pass a limit.
func TestPolicies(t *testing.T) {
	testkit.Slow(t)
	// These rows should miss less often than they do. That is a known failure, up to the share that their case allows.
	goals := map[string]struct {
		misses float64
		issue  string
	}{
		"tcp-reset":  {0.25, "at 30% loss with UDP blocked, a reset in a client's first minute often stalls streams for over 12 s"},
		"chat-saver": {0, "at 30% loss, a chat can cost over 1.5 MB an hour with --save-data"},
	}
	for _, c := range []struct {
		row     string
		measure sim.Measure
		limit   float64
		seeds   int
		misses  float64
	}{
		{"blocked", sim.Stall, 4, 16, 0.15},
		{"blocked-early", sim.Stall, 4, 16, 0.15},
		{"held-blocked", sim.Stall, 4.5, 8, 0.15},
		{"blocked-8", sim.Stall, 10, 480, 0.35}, // 29% do, so fewer seeds would pass or fail by chance
		{"blocked-idle", sim.Request, 0.7, 24, 0.05},
		{"delay-spike", sim.Dials, 0, 80, 0.15}, // 6% do
		{"route", sim.Stall, 3, 12, 0.1},
		{"dead-uplink", sim.Stall, 5, 12, 0.2},
		{"late-route", sim.Recovery, 3, 12, 0.1},
		{"tcp-reset", sim.Stall, 12, 480, 0.38}, // 29% do, since the sixth dial of a minute may not repeat its SYN
		{"tcp-reset", sim.Stall, 60, 40, 0.1},
		{"throttled", sim.HalfRate, 20, 4, 0.25},
		{"slow-link", sim.Dials, 0, 4, 0.25},
		{"chat", sim.Data, 5.5, 4, 0},
		{"chat-saver", sim.Data, 1.5, 40, 0.55}, // 25% do
		{"chat-saver", sim.Data, 1.7, 4, 0},
	} {
		t.Run(c.row, func(t *testing.T) {
			stalls := 0.0
			if c.seeds > 100 {
				testkit.Long(t)
				stalls = 0.001 // see TestStreamsMoveOnALoneTLSCarrierAtHeavyLoss
			}
			t.Parallel()
			row := sim.Rows[slices.IndexFunc(sim.Rows, func(r sim.Row) bool { return r.Name == c.row })]
			var missed []float64
			seeds := seedCount(c.seeds)
			testkit.Odds{Known: stalls, Worse: 0.003}.Try(t, "a stream stood beside a tls carrier", seeds, func(run uint64) bool {
				score, err := row.Try(run+1, false, sim.Options{})
				if err != nil {
					t.Fatal(err)
				}
				stood := sim.Unlucky(score.Broken, check.OnlyTLS)
				excused := stood && run >= uint64(seeds) // only the further runs, which measure its rate
				if !excused && len(score.Broken) > 0 {
					t.Errorf("seed %d: %v", run+1, score.Broken)
				}
				if worst := slices.Max(score.Samples[c.measure]); worst > c.limit && run < uint64(seeds) {
					missed = append(missed, worst)
				}
				return stood
			})
			what := fmt.Sprintf("%s was over %v in %d runs of %d", c.measure, c.limit, len(missed), seeds)
			if float64(len(missed)) > c.misses*float64(seeds) {
				t.Errorf("%s: %.2f", what, missed)
			} else if goal, ok := goals[c.row]; ok && float64(len(missed)) > goal.misses*float64(seeds) {
				testkit.KnownFailure(t, goal.issue, what)
			}
		})
	}
}

func TestAnIdleNewcomerFindsTheRelaysThatFreezeBeforeItsUserDoes(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const runs, mostSlow = 30, 1
	slow := 0
	for seed := range uint64(runs) {
		w := newWorld(t, "hostile,burn-every=0", seed)
		w.Run(20 * second)
		if w.slowest(w.browse(3*second)) > second {
			slow++
		}
	}
	if slow > mostSlow {
		t.Errorf("%d of %d met a freeze", slow, runs)
	}
}

func TestARelayThatNamesNewAddressesCostsOnlyItsCarrier(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		liar := w.Pilot.Links()[0]
		for i := range 200 {
			lie := netip.AddrPortFrom(netip.AddrFrom4([4]byte{100, byte(64 + i%64), 0, byte(i)}), 443)
			w.Inject(liar.ID(), carrier.Message{Type: carrier.Moved, Payload: carrier.AppendPong(nil, nil, lie)})
			w.Run(50 * time.Millisecond)
		}
		if n := len(w.status().Gate.Recent); n > 3 || liar.State() != report.Gone || len(w.Pilot.Record().Networks) != 1 {
			t.Errorf("the gate counts %d dials, the carrier is %s, and the record has %d networks", n, liar.State(), len(w.Pilot.Record().Networks))
		}
		for _, l := range w.Pilot.Links() {
			w.fault("burn relay=" + l.Addr().String())
		}
		return w.mustFetch(1000, 4*second)
	})
}

func TestAClientRemembersThatUDPIsBlocked(t *testing.T) {
	seeds(t, "tcp-only", func(t *testing.T, w *world) time.Duration {
		w.SureTCP = true
		w.Run(70 * second)
		w.Restart()
		from := len(w.Events)
		w.until(10*second, "four carriers", func() bool { return w.delivering() == pilot.MaxCarriers })
		if slices.ContainsFunc(w.Events[from:], func(e report.Event) bool { return e.Kind == "quic" }) {
			t.Error("it tried UDP first")
		}
		return 0
	})
}

func TestThreeChangesOfNetworkAreEachFollowedAtOnce(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) (took time.Duration) {
		w.busy()
		for range 3 {
			w.Move()
			took = w.mustFetch(1000, 2*second)
			w.Run(7 * second)
		}
		return took
	})
}

func TestTheStatusSaysWhatTheClientWaitsFor(t *testing.T) {
	w := newWorld(t, "clean", 1)
	says := func(state report.State, words string) {
		t.Helper()
		if s := w.status(); s.State != state || !strings.Contains(s.Detail, words) {
			t.Errorf("at %v: %s (%s)", w.Now, s.State, s.Detail)
		}
	}
	w.fetch(endless)
	w.Run(10 * second)
	w.fault("blackout")
	w.until(5*second, "dial", func() bool { return w.count(report.Dial) == 5 })
	says(report.NoNetwork, "No relay answers")
	w.Run(10 * second)
	says(report.NoNetwork, "six connections may be opened a minute. The next dial is in")
	w.Unplug()
	w.Run(time.Minute)
	says(report.NoNetwork, "no route")
	w.expect(report.Dial, 5) // the last place is for a parked flow
}

// A blackout as it falls idle may leave its last carrier parked while a spare is due.
func TestAnIdleClientNeverFallsSilent(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(seedCount(40)) {
		w := newWorld(t, "hostile,burn-every=0", seed)
		w.Run(w.between(8*second, 12*second))
		w.fault("blackout for=" + w.between(40*second, 70*second).String())
		w.Run(7 * time.Minute)
		w.fetch(1000)
		if w.Run(10 * second); w.count(report.SessionExpired) > 0 {
			t.Errorf("seed %d: the session expired", seed)
		}
	}
}
