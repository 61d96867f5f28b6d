package pilot_test

import (
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/join"
)

func TestAClientSparesFullExitsAndStartsOnceOneHasRoom(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(seedCount(3)) {
		w := newWorldWithExits(t, "clean", seed, 12, 12)
		for _, x := range w.Exits {
			x.Answer(&join.Welcome{Verdict: join.Elsewhere, Overloaded: true, Reason: "the exit is short of CPU"})
		}
		hellos := func() (n int) {
			for _, x := range w.Exits {
				n += x.Hellos()
			}
			return n
		}
		f := w.fetch(1000)
		w.Run(2 * time.Minute)
		before := hellos()
		w.Run(time.Minute)
		if n := hellos() - before; n > 50 {
			t.Errorf("the exits got %d Hellos in a minute", n)
		} else {
			t.Log(n)
		}
		if w.expect(report.ExitsFull, 1); !strings.Contains(w.status().Detail, "short of CPU") {
			t.Errorf("the status is %q", w.status().Detail)
		}
		w.expectState(report.Full)
		for _, x := range w.Exits {
			x.Answer(nil)
		}
		w.finish(f, 6*second)
		w.expectState(report.Connected)
	}
}

// The wait for a byte is excused only while the client says why, so it must say so within those 5 s, and go on saying it.
func TestAClientThatFullExitsRefuseSaysSoThroughout(t *testing.T) {
	for _, network := range []string{"clean", "lossy", "clean,block-udp=true"} {
		t.Run(network, func(t *testing.T) {
			seeds(t, network, func(_ *testing.T, w *world) time.Duration {
				for _, x := range w.Exits {
					x.Answer(&join.Welcome{Verdict: join.Elsewhere, Overloaded: true, Reason: "the exit is short of CPU"})
				}
				w.fetch(1000)
				w.until(10*second, "carrier", func() bool { return w.count(report.CarrierUp) > 0 })
				took := w.until(5*second, "word of it", func() bool { return w.status().State == report.Full })
				for range 90 {
					w.Run(second)
					w.expectState(report.Full)
				}
				return took
			})
		})
	}
}

func TestAClientReturnsToFullExitsWhenTheySay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "clean", 1)
	for _, x := range w.Exits {
		x.Answer(&join.Welcome{Verdict: join.Elsewhere, Overloaded: true, Wait: time.Hour})
	}
	w.until(10*second, "refusal", func() bool { return w.count(report.ExitsFull) > 0 })
	for _, x := range w.Exits {
		x.Answer(nil)
	}
	if took := w.mustFetch(1000, join.LongestWait+2*second); took < join.LongestWait {
		t.Errorf("it was back after %v", took)
	}
}

// A takeover needs no place, but the session that follows a drain is a newcomer like any other.
func TestAUserKeepsAPlaceWhenItsExitDrainsAndTheOthersAreFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "clean", 1)
	primary := w.settle().primary()
	for _, x := range w.Exits {
		if x != primary {
			x.Answer(&join.Welcome{Verdict: join.Elsewhere, Overloaded: true})
		}
	}
	primary.Drain()
	w.Run(5 * second)
	w.mustFetch(1000, 30*second)
}

func TestABusyUserKeepsAPlaceUntilItsExitHasDrainedAndAfterwards(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		primary := w.primary()
		for _, x := range w.Exits {
			if x != primary {
				x.Answer(&join.Welcome{Verdict: join.Elsewhere, Overloaded: true})
			}
		}
		primary.Drain()
		w.Run(5 * second)
		w.mustFetch(1000, 5*second)
		w.until(3*time.Minute, "failover", func() bool { return w.count(report.Failover) == 1 })
		w.Run(10 * second)
		return w.mustFetch(1000, 5*second)
	})
}
