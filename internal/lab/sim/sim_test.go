package sim

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/session"
)

func run(t *testing.T, s Scenario, seed uint64, o Options) Result {
	t.Helper()
	r, err := Run(s, seed, o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// sweep fails the test for each seed that breaks a promise, unless it does so in one of those
// hardships. A caller that names any must bound the summary's failures.
func sweep(t *testing.T, s Scenario, seeds int, o Options, known ...check.Hardship) Summary {
	t.Helper()
	sum, err := Sweep(t.Context(), s, 1, seeds, 1, o)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range sum.Failures {
		if !Unlucky(f.Broken, known...) {
			for _, broken := range f.Broken {
				t.Errorf("%s --seed %d: %v", s.Name, f.Seed, broken)
			}
		}
	}
	return sum
}

// The scenarios with random faults meet every hardship, and break a promise in one in this share of their runs.
var anyHardship = []check.Hardship{check.Restarted, check.Readdressed, check.OnlyTLS}

// unlucky reports whether a seed breaks a promise in one of those hardships. Any other violation fails the test.
func unlucky(t *testing.T, s Scenario, seed uint64, o Options, known ...check.Hardship) bool {
	t.Helper()
	r := run(t, s, seed, o)
	excused := Unlucky(r.Broken, known...)
	if !excused && r.Err() != nil {
		t.Errorf("%s --seed %d: %v", s.Name, seed, r.Err())
	}
	return excused
}

// rerun runs seeds that once showed a fault. No hardship is excused, since such a fault may show in one.
func rerun(t *testing.T, scenario string, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		unlucky(t, must(Find(scenario)), seed, Options{})
	}
}

// story is a scenario with one steady client, and one thing done to it at 10 s.
func story(network string, do func(*world, *client)) Scenario {
	return Scenario{
		Name: "story", networks: []string{network}, length: 20 * second, habits: []habit{steady}, clients: 1,
		script: func(w *world, _ plan) { w.schedule(10*second, func() { do(w, w.clients[0]) }) },
	}
}

func TestFixedSeeds(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var failures, runs atomic.Int64
	var scenarios []string
	t.Cleanup(func() {
		testkit.Odds{Known: 0.0017, Worse: 0.007}.Judge(t, "a promise broke", int(failures.Load()), int(runs.Load()), func(run uint64) bool {
			return unlucky(t, must(Find(scenarios[int(run)%len(scenarios)])), run, Options{}, anyHardship...)
		})
	})
	for _, c := range []struct {
		scenario string
		seeds    int
		reaches  []report.EventName
	}{
		{"failover", 40, []report.EventName{report.Failover, report.ExitDraining, report.StandbyLost}},
		{"chaos", 16, []report.EventName{report.Failover, report.SessionResumed}},
		{"outage", 24, []report.EventName{report.SessionResumed, report.SessionExpired}},
		{"censor", 16, []report.EventName{report.CarrierAbandoned, report.SessionResumed}},
	} {
		scenarios = append(scenarios, c.scenario)
		t.Run(c.scenario, func(t *testing.T) {
			t.Parallel()
			sum := sweep(t, must(Find(c.scenario)), c.seeds, Options{}, anyHardship...)
			failures.Add(int64(len(sum.Failures)))
			runs.Add(int64(sum.Runs))
			for _, name := range c.reaches {
				if sum.Events[name] == 0 {
					t.Errorf("no run had a %s", name)
				}
			}
		})
	}
}

// Most of the known issues show under the censor.
func TestKnownIssuesStayRare(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	sum := must(Sweep(t.Context(), must(Find("censor")), 1000, 300, 2, Options{}))
	testkit.Rarely(t, fmt.Sprint("a promise broke: ", sum.Failures), len(sum.Failures), sum.Runs, 0.004)
}

func TestHealthyExitsAreNeverLeft(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	sum := sweep(t, must(Find("hour-blackouts")), 2, Options{Network: "hostile,loss=45%", Length: 10 * minute})
	if n := sum.Events[report.Failover] + sum.Events[report.SessionLost]; n > 0 {
		t.Errorf("%d takeovers", n)
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, seen := must(Find("chaos")), map[uint64]bool{}
	for seed := range uint64(3) {
		a, b := run(t, s, seed, Options{}), run(t, s, seed, Options{})
		if a.Digest != b.Digest || fmt.Sprint(a.Events, a.Broken) != fmt.Sprint(b.Events, b.Broken) {
			t.Errorf("seed %d went two ways: %d packets, then %d", seed, a.Packets, b.Packets)
		}
		if seen[a.Digest] {
			t.Errorf("seed %d went the same way as another", seed)
		}
		seen[a.Digest] = true
	}
}

// On a slow link, some seeds get a Hello through just before the deadline.
func TestAnAcceptedResumeIsNotThenExpired(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var resumed, expired int
	for _, from := range []time.Duration{-2 * second, 3 * second} {
		sum := sweep(t, story("clean,rtt=800ms", func(w *world, c *client) {
			c.censor("blackout", "", session.ResumeWindow+w.between(from, from+5*second))
			w.schedule(w.between(minute, 4*minute), c.move)
		}), 30, Options{})
		resumed, expired = resumed+sum.Events[report.SessionResumed], expired+sum.Events[report.SessionExpired]
	}
	if resumed == 0 || expired == 0 {
		t.Errorf("the runs do not straddle the deadline: %d resumed, and %d expired", resumed, expired)
	}
}

// Each of these does, behind the simulator's back, what a faulty build would.
func TestChecksCanFail(t *testing.T) {
	t.Parallel()
	upload := func(c *client) *stream {
		for _, s := range c.run.open {
			if s.kind == trickle {
				return s
			}
		}
		panic("no upload")
	}
	for clause, spoil := range map[string]func(*world, *client){
		"P1.up": func(_ *world, c *client) {
			s := upload(c)
			d := s.dest.Cut()
			s.Origin.Read++ // the destination got more than the exit says
			d.Exact = true
			s.dest.tunnel.Reset(session.ReasonDestinationReset, d)
		},
		"P3.confirm": func(_ *world, c *client) { c.standby = c.primary },
		"sim.takeover": func(w *world, c *client) {
			x := w.exits[c.primary-1]
			x.kill(history.Kill, second, false)
			x.hurtUntil = -1
		},
		"sim.finishes": func(_ *world, c *client) { upload(c).Origin.Paused = true },
		"P5.six": func(w *world, c *client) {
			c.gate = dial.Count{}
			c.kill(time.Second, false)
		},
	} {
		if err := run(t, story("clean", spoil), 1, Options{}).Err(); err == nil || !strings.Contains(err.Error(), clause) {
			t.Errorf("%s was not caught: %v", clause, err)
		}
	}
}

// After a blackout only a slowly repeated Hello asked for a primary that the standby could not hear.
func TestAnOldHelloKeepsUpWithThePongs(t *testing.T) {
	t.Parallel()
	rerun(t, "chaos", 8201743)
}

// A spare's upward half is held, and its session ends before it is abandoned.
func TestASpareThatOutlivesItsSessionIsAbandonedInTime(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	rerun(t, "chaos", 1039, 1374)
}

// Each of these once left a carrier that nothing probed.
func TestRunsThatFellSilent(t *testing.T) {
	t.Parallel()
	rerun(t, "outage", 94000171, 95000354)
}
