package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/sim"
)

// survives requires that no session has been lost or has expired.
func (w *world) survives() {
	w.t.Helper()
	w.expect(report.SessionLost, 0)
	w.expect(report.SessionExpired, 0)
}

func TestAWakeJustAfterANoticedSleepExpiresNothing(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.fault("blackout for=60s")
		w.Run(50 * second)
		w.Suspend()
		w.Run(11 * second)
		w.Pilot.Wake(w.Clock())
		w.Pilot.Wake(w.Clock())
		w.Resume()
		return w.goesOn(f)
	})
}

func TestAStandbyThatThePrimaryHadLostIsStillAwaited(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		primary := w.primary()
		for _, x := range w.Exits {
			if x != primary {
				x.Sever(100 * second)
			}
		}
		w.until(10*second, "standby_lost", func() bool { return w.count(report.StandbyLost) > 0 })
		primary.Restart()
		w.until(time.Minute, "the stream's end", f.done)
		w.mustFetch(1000, 5*second)
		took := w.until(2*time.Minute, "failover", func() bool { return w.count(report.Failover) > 0 })
		w.survives()
		return took
	})
}

var silences = map[string]func(sim.Exit, time.Duration){"pause": sim.Exit.Pause, "cut": sim.Exit.PartFromRelays}

func TestASilenceOfTheExitsAfterAnOutageExpiresNothing(t *testing.T) {
	testkit.Slow(t)
	for name, harm := range silences {
		for _, d := range []struct{ outage, silence time.Duration }{{10 * second, 325 * second}, {120 * second, 200 * second}, {280 * second, 280 * second}, {290 * second, 28 * second}} {
			t.Run(fmt.Sprint(name, d), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, "clean", 1)
				f := w.busy()
				w.fault(fmt.Sprint("blackout for=", d.outage))
				w.Run(d.outage - 10*second)
				for _, x := range w.Exits {
					harm(x, d.silence)
				}
				w.Run(d.silence - second)
				w.expectState(report.NoExit)
				w.goesOn(f)
			})
		}
	}
}

func TestStreamsWaitSixMinutesForExitsWhileRelaysAnswer(t *testing.T) {
	testkit.Slow(t)
	for name, harm := range silences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "clean", 1)
			f := w.busy()
			for _, x := range w.Exits {
				harm(x, 345*second)
			}
			w.Run(344 * second)
			w.expectState(report.NoExit)
			w.goesOn(f)
		})
	}
}

// closesAfterSilence is the five minutes, with the time that an exit takes to see that a cut is over.
const closesAfterSilence = 307 * second

func TestASilenceOfTheExitsWithinAnOutagePutsOffClosingByFiveMinutesAtMost(t *testing.T) {
	testkit.Slow(t)
	for name, harm := range silences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "clean", 1)
			f := w.busy()
			w.fault("blackout for=400s")
			w.Run(100 * second)
			for _, x := range w.Exits {
				harm(x, time.Minute)
			}
			w.until(time.Minute+closesAfterSilence, "close", f.Closed)
			w.expect(report.SessionExpired, 1) // the client had no carrier, and so gains nothing
			if f.reason() != "expired" {
				t.Errorf("the stream ended as %q", f.reason())
			}
		})
	}
}

// The exit has seen just what it does in the test above.
func TestAClientThatWasBackOnlyDuringACutHasFiveMinutesMore(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, "clean", 1)
	f := w.busy()
	w.fault("blackout for=120s")
	w.Run(100 * second)
	w.outageAfter(time.Minute, 200*second, sim.Exit.PartFromRelays)
	w.goesOn(f)
	w.mustFetch(1000, 5*second)
}

// A blow is one fault of the link, or of the exits that first held a session. Those that last do so for 50 s.
type blow struct {
	name    string
	crashes bool
	strike  func(w *world, primary, standby sim.Exit)
}

var blows = []blow{
	{"outage", false, func(w *world, _, _ sim.Exit) { w.fault("blackout for=50s") }},
	{"primary cut", false, func(_ *world, p, _ sim.Exit) { p.Sever(50 * second) }},
	{"standby cut", false, func(_ *world, _, s sim.Exit) { s.Sever(50 * second) }},
	{"primary paused", false, func(_ *world, p, _ sim.Exit) { p.Pause(50 * second) }},
	{"standby paused", false, func(_ *world, _, s sim.Exit) { s.Pause(50 * second) }},
	{"primary crashed", true, func(_ *world, p, _ sim.Exit) { p.Restart() }},
	{"standby crashed", true, func(_ *world, _, s sim.Exit) { s.Restart() }},
	{"standby restarted", false, func(w *world, _, s sim.Exit) { testkit.Check(w.t, s.RestartWithCopies()) }},
}

// With one crash at most some copy is always left, so no order of these may end the session.
func TestNoOrderOfThreeFaultsLosesASessionThatHasACopy(t *testing.T) {
	testkit.Long(t)
	for i := range len(blows) * len(blows) * len(blows) {
		a, b, c := blows[i%len(blows)], blows[i/len(blows)%len(blows)], blows[i/len(blows)/len(blows)]
		if a.name == b.name || b.name == c.name || a.name == c.name || a.crashes && (b.crashes || c.crashes) || b.crashes && c.crashes {
			continue
		}
		t.Run(fmt.Sprint(a.name, ", ", b.name, ", ", c.name), func(t *testing.T) {
			t.Parallel()
			for seed := range seedCount(1) {
				w := newWorld(t, "clean", uint64(i+1000*seed))
				w.fetch(quiet)
				w.Run(70 * second)
				primary, standby := w.primary(), w.standby()
				for _, each := range []blow{a, b, c} {
					each.strike(w, primary, standby)
					w.Run(w.between(4*second, 24*second))
				}
				w.Run(7 * time.Minute)
				w.survives()
				w.mustFetch(1000, 5*second)
			}
		})
	}
}

func TestAnOldCutOfOtherRelaysClosesNoDestinationLate(t *testing.T) {
	testkit.Slow(t)
	for ownCut, limit := range map[time.Duration]time.Duration{0: 205 * second, 20 * second: 20*second + closesAfterSilence} {
		t.Run(fmt.Sprint("its own relay is cut off for ", ownCut), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "clean", 1)
			f := w.busy()
			for _, r := range w.Invite.Relays {
				if !w.hasUsed(r) {
					w.primary().CutOff(r.Addr)
				}
			}
			w.Run(20 * second)
			used := w.Invite.Relays[slices.IndexFunc(w.Invite.Relays, w.hasUsed)].Addr
			w.fault("blackout for=400s")
			w.Run(100 * second)
			if ownCut > 0 {
				w.primary().CutOffFor(used, ownCut)
			}
			w.until(limit, "close", f.Closed)
		})
	}
}

// An exit puts deadlines off only while it misses two relays or more. A real one counts dead relays among those,
// but the simulator's counts only relays that are cut off. So here the unused relays are, which alone delays nothing.
func TestARelayThatDiesInAnOutageClosesNoDestinationLate(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, missedGoal, "an exit takes a dead relay for one that is cut off, and keeps its absent sessions for up to five minutes more")
	const diesAt, deadFor = 100 * second, 20 * second
	w := newWorld(t, "clean", 1)
	f := w.busy()
	for _, r := range w.Invite.Relays {
		if !w.hasUsed(r) {
			w.primary().CutOff(r.Addr)
		}
	}
	w.Run(20 * second)
	used := w.Invite.Relays[slices.IndexFunc(w.Invite.Relays, w.hasUsed)].Addr
	w.fault("blackout for=500s")
	w.After(diesAt, func() { w.KillRelay(used, deadFor) })
	w.untilLate(closesAfterSilence, diesAt+deadFor+closesAfterSilence, "close", f.Closed)
}
