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

func TestEveryExitIsAskedInTheEnd(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorldWithExits(t, "clean", seed, 12, 30)
		for _, x := range w.Exits[:29] {
			x.Kill()
		}
		w.mustFetch(1000, time.Minute)
	}
}

// The primary keeps a standby when better ranked ones return, and the client hears nothing of it.
func TestACopyThatMovedInAnOutageIsFoundAtAnyExit(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(seedCount(6)) {
		w := newWorldWithExits(t, "clean", seed, 12, 30)
		w.busy()
		primary, standby := w.primary(), w.standby()
		others := slices.DeleteFunc(slices.Clone(w.Exits), func(x sim.Exit) bool { return x == primary || x == standby })
		others[seed%28] = standby // and so one is spared
		w.fault("blackout for=20s")
		w.Run(3 * second)
		for _, x := range others {
			x.Crash()
		}
		w.Run(7 * second)
		for _, x := range others[:28-seed%2*14] {
			x.Restart()
		}
		w.Run(7 * second)
		primary.Crash()
		w.until(time.Minute, "failover", func() bool { return w.count(report.Failover)+w.count(report.SessionLost) > 0 })
		w.expect(report.SessionLost, 0)
		w.mustFetch(1000, 5*second)
	}
}

func TestASearchOfManyExitsEnds(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorldWithExits(t, "clean", 1, 12, 30)
	f := w.busy()
	w.standby().Crash()
	w.primary().Crash()
	w.until(15*second, "the end of the stream", f.done)
	w.expect(report.SessionLost, 1)
	w.mustFetch(1000, second)
}

func TestAClientThatStopsAtOnceStillSendsWhatWasClosed(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.fetch(1000)
	w.Pilot.Stop(w.Clock())
	w.Drive()
	w.finish(f, 2*second)
	w.until(second, "stop", w.Pilot.Done)
}

func TestTheFewRelaysThatWorkAreFoundSoonAfterAnOutage(t *testing.T) {
	testkit.KnownIssue(t, missedGoal+`|P2.restarts`, "where most relays are blocked, a client can take minutes after an outage to find one that works")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.mustFetch(1000, 5*second)
		for _, relay := range w.Relays()[:11] {
			w.fault(fmt.Sprint("burn relay=", relay))
		}
		w.fault("blackout for=80s")
		w.Run(80 * second)
		return w.fetchLate(150*second, 16*time.Minute)
	})
}

func TestAShortOutageThatMeetsAYoungClientsSpareEndsAtOnce(t *testing.T) {
	testkit.Slow(t)
	shortOutagesWhileYoung(t, "clean,rtt=20ms", second)
}

func TestAShortOutageThatMeetsAYoungClientsSpareOnALossyLinkEndsAtOnce(t *testing.T) {
	testkit.Slow(t)
	shortOutagesWhileYoung(t, "lossy,rtt=20ms", 5*second)
}

func shortOutagesWhileYoung(t *testing.T, network string, fetchTime time.Duration) {
	for age := 500 * time.Millisecond; age < 4*second; age += 50 * time.Millisecond {
		t.Run(age.String(), func(t *testing.T) {
			w := newWorld(t, network, 2)
			for w.Clock() < age {
				w.mustFetch(100, fetchTime)
				w.Run(20 * time.Millisecond)
			}
			w.fault("blackout for=4s")
			w.Run(60 * time.Millisecond)
			w.mustFetch(1000, 10*second)
		})
	}
}

// With no request under way the outage is noticed later, and two spares are dialled into it.
func TestAShortOutageThatMeetsTwoSparesEndsAtOnce(t *testing.T) {
	for age := 800 * time.Millisecond; age < 1200*time.Millisecond; age += 50 * time.Millisecond {
		t.Run(age.String(), func(t *testing.T) {
			w := newWorld(t, "clean,rtt=80ms", 5)
			w.mustFetch(100, second)
			w.Run(age - w.Clock())
			w.fault("blackout for=4s")
			w.Run(600 * time.Millisecond)
			w.mustFetch(1000, 10*second)
		})
	}
}

// A single shot tells neither a far relay from a blocked one, nor either from an outage.
func TestASpareHasItsTimeWhileOtherRelaysAnswer(t *testing.T) {
	seeds(t, "clean,rtt=20ms", func(t *testing.T, w *world) time.Duration {
		w.mustFetch(100, second)
		w.until(2*second, "first spare", func() bool { return w.delivering() == 2 })
		for _, relay := range w.Relays() {
			if links := w.Pilot.Links(); relay != links[0].Addr() && relay != links[1].Addr() {
				w.fault(fmt.Sprint("burn relay=", relay))
			}
		}
		w.until(2*second, "second spare", func() bool { return w.count(report.Dial) == 3 })
		w.Run(2400 * time.Millisecond)
		w.expect(report.DialFailed, 0)
		w.until(second, "verdict", func() bool { return w.count(report.DialFailed) == 1 })
		return 0
	})
}
