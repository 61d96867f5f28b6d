package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/session"
)

// anyTime is a story whose fault comes at any point of the first two minutes.
func anyTime(network string, habits []habit, do func(*world, *client)) Scenario {
	s := story(network, func(w *world, c *client) { w.schedule(w.between(0, 100*second), func() { do(w, c) }) })
	s.habits, s.length = habits, 2*minute
	return s
}

// Once nothing answers, and between an idle client's keep-alives, no two flows
// send together. So here even the flows that the NAT moved keep the limit, unless
// a user has just come back to an idle session.
func TestANewAddressDuringABlackoutBreaksNoLimit(t *testing.T) {
	testkit.Slow(t)
	for _, network := range []string{"clean", "lossy", "hostile", "tcp-only"} {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			rebindInABlackout(t, network)
		})
	}
}

func TestAnIdleTLSCarrierIsAbandonedInTimeAfterAResend(t *testing.T) {
	t.Parallel()
	testkit.Check(t, run(t, rebindStory("hostile", idle), 26, Options{}).Err())
}

// After so long a blackout, several carriers in a row often freeze, each before its relay has named the new address.
// A dial may be late within a minute of the outage, which is the hardship, but never after that.
func TestADialIsPromptOverAMinuteAfterANewAddress(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s := story("hostile", func(w *world, c *client) {
		w.schedule(w.between(10*second, 20*second), func() {
			d := w.between(50*second, 56*second)
			c.censor("blackout", "", d)
			w.schedule(d-second, c.rebind)
		})
	})
	s.length = 3 * minute
	sum := sweep(t, s, 100, Options{}, check.Readdressed)
	testkit.Rarely(t, "a dial was late within the minute", len(sum.Failures), sum.Runs, 0.23)
}

func rebindStory(network string, light habit) Scenario {
	s := anyTime(network, []habit{light, steady, light}, func(w *world, c *client) {
		d := w.between(8*second, minute)
		c.censor("blackout", "", d)
		w.schedule(d-second, c.rebind)
	})
	s.length = 3 * minute // its end brings every user back
	return s
}

func rebindInABlackout(t *testing.T, network string) {
	for _, light := range []habit{idle, {}} {
		s := rebindStory(network, light)
		seeds, known := 12, []check.Hardship(nil)
		if network == "hostile" { // where the carrier that ends the outage may freeze
			if known = append(known, check.Readdressed); testkit.IsLong() {
				seeds = 48
			}
		}
		sum := sweep(t, s, seeds, Options{}, known...)
		if known != nil {
			testkit.Odds{Known: 0.055, Worse: 0.12}.Judge(t, "a promised dial was late", len(sum.Failures), sum.Runs, func(run uint64) bool { return unlucky(t, s, run+1, Options{}, known...) })
		}
		if sum.Counts.Forgiven > 0 && light == (habit{}) {
			t.Error(sum.Counts)
		}
	}
}

// No pong can tell of a new address that comes as the network goes.
func TestDialsLeaveRoomForFlowsThatMayHaveMoved(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	sweep(t, anyTime("lossy", []habit{steady}, func(w *world, c *client) {
		c.censor("blackout", "", 90*second)
		w.schedule(w.between(0, second), c.rebind)
	}), 8, Options{})
}

// Each story comes while the dials of the start still fill the gate.
func TestAChangeOfAddressIsNotForgotten(t *testing.T) {
	testkit.Slow(t)
	for name, story := range map[string]struct {
		habit habit
		do    func(*world, *client)
	}{
		"when the client is killed just after it": {steady, func(w *world, c *client) {
			c.rebind()
			w.schedule(w.between(700*time.Millisecond, second), func() { c.kill(second, false) })
		}},
		"when the machine changes network later in the outage": {restless, func(w *world, c *client) {
			c.censor("blackout", "dir=up", 25*second)
			w.schedule(second, c.rebind)
			w.schedule(w.between(8*second, 22*second), c.move)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := anyTime("clean", []habit{story.habit}, story.do)
			s.script = func(w *world, _ plan) {
				w.schedule(w.between(8*second, 20*second), func() { story.do(w, w.clients[0]) })
			}
			s.length = minute
			sweep(t, s, 30, Options{})
		})
	}
}

func TestANewClientInABlackoutShowsOneFlowAtATime(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s := anyTime("clean", []habit{steady}, nil)
	s.length, s.script = 30*second, func(w *world, _ plan) {
		w.censor("blackout", "", 15*second)
		w.schedule(warmUp+w.between(0, 12*second), w.clients[0].rebind)
	}
	for seed := range uint64(30) {
		if r := run(t, s, seed+1, Options{}); r.Err() != nil || r.Report.Counts.Excused > 1 {
			t.Errorf("seed %d: %d flows moved; %v", seed+1, r.Report.Counts.Excused, r.Err())
		}
	}
}

// The start and the blackout spend all six dials, so only the last 8 s of that minute are the client's own.
func TestANewClientResumesWithinAMinuteOfAShortBlackout(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const from, d = warmUp + 2*second, 8 * second
	s := story("lossy,rate-down=5M", nil)
	s.length = from + d + minute
	testkit.Odds{Known: 0.01, Worse: 0.05}.Try(t, "the session resumed late", 100, func(seed uint64) bool {
		late := true
		s.script = func(w *world, _ plan) {
			w.schedule(from, func() { w.clients[0].censor("blackout", "", d) })
			w.schedule(from+d/2, w.clients[0].move)
			w.schedule(s.length, func() { late = w.result.Events[report.SessionResumed] == 0 })
		}
		testkit.Check(t, run(t, s, seed+1, Options{}).Err())
		return late
	})
}

func TestASessionResumesJustBeforeItsDeadline(t *testing.T) {
	testkit.Slow(t)
	resumeJustBeforeTheDeadline(t, session.ResumeWindow-5*second, 40, 1)
}

// A leniency of 1 allows for the share of sessions whose every try is lost, and 0 for none.
func resumeJustBeforeTheDeadline(t *testing.T, d time.Duration, seeds int, leniency float64) {
	for name, c := range map[string]struct {
		network string
		moves   bool
		expire  float64
	}{
		"relays are burned":    {"hostile", false, 0.01},
		"UDP is blocked":       {"tcp-only", false, 0.01},
		"and the client moves": {"tcp-only", true, 0.02},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := anyTime(c.network, []habit{steady}, func(w *world, k *client) {
				if k.censor("blackout", "", d); c.moves {
					w.schedule(w.between(5*second, d-time.Minute), k.move)
				}
			})
			fails := func(i uint64) bool {
				r := run(t, s, i+1, Options{})
				if slices.ContainsFunc(r.Broken, func(err error) bool { return c.network != "hostile" || !foundNoRelay(err) }) {
					t.Errorf("seed %d: %v", i+1, r.Broken)
				}
				return r.Events[report.SessionExpired]+len(r.Broken) > 0
			}
			testkit.Odds{Known: c.expire * leniency, Worse: 0.08}.Try(t, "the session expired or found no relay", seeds, fails)
		})
	}
}

// foundNoRelay reports whether err can be the known issue of TestTheFewRelaysThatWorkAreFoundSoonAfterAnOutage.
func foundNoRelay(err error) bool {
	return slices.ContainsFunc([]string{"sim.finishes", "sim.recovers", "P2.restarts"}, func(clause string) bool { return strings.Contains(err.Error(), clause) })
}

// The exit acts on a join's first packet, so it never had this session.
func TestASessionThatItsExitNeverHeardExpires(t *testing.T) {
	t.Parallel()
	s := story("clean", func(*world, *client) {})
	s.script = func(w *world, _ plan) {
		for w.result.Events[report.SessionStarted] == 0 {
			w.Run(time.Millisecond)
			if c := w.clients[0]; c.run != nil && w.offered.hellos > 0 && w.result.Faults["middlebox blackout"] == 0 {
				c.censor("blackout", "dir=up", session.ResumeWindow+10*second)
			}
		}
	}
	if sum := sweep(t, s, 2, Options{}); sum.Events[report.SessionLost] > 0 || sum.Events[report.SessionExpired] == 0 {
		t.Errorf("events: %v", sum.Events)
	}
}

// With a third of the packets lost, the few dials that are left can all fail.
func TestEverySessionResumesJustBeforeItsDeadline(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownLimit(t, `the session expired or found no relay`, "at 30% loss, up to 1% of sessions expire after an outage of 295 s, and more after 298 s, if relays are blocked too, or UDP is and the address changes")
	t.Run("295s", func(t *testing.T) { resumeJustBeforeTheDeadline(t, session.ResumeWindow-5*second, 60, 0) })
	t.Run("300s", func(t *testing.T) { resumeJustBeforeTheDeadline(t, session.ResumeWindow, 16, 0) })
}
