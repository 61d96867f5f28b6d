package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

var slowTrips = []time.Duration{2200 * time.Millisecond, 3 * second, 4 * second, 8 * second}

const slowFailover = "at a round trip of over 2 s a failover can cost a dial, and on tls the next request can take two round trips"

// onSlowRoutes tells a story for each kind of carrier, with one relay and with several. The story sets the round trip.
func onSlowRoutes(t *testing.T, story func(w *world, rtt time.Duration, overTCP bool)) {
	testkit.Slow(t)
	t.Parallel()
	for _, overTCP := range []bool{false, true} {
		for _, relays := range []int{1, 4} {
			for _, rtt := range slowTrips {
				t.Run(fmt.Sprint("tcp=", overTCP, ",relays=", relays, ",rtt=", rtt), func(t *testing.T) {
					t.Parallel()
					for seed := range uint64(slowSeeds()) {
						t.Run(fmt.Sprint(seed), func(t *testing.T) {
							w := newWorldOf(t, fmt.Sprint("clean,block-udp=", overTCP), seed, relays)
							if rtt > 5*second {
								w.open = "P4.progress" // no byte can come within 5 s of its request
								w.mayLoseSpares(relays - 1)
							}
							story(w, rtt, overTCP)
						})
					}
				})
			}
		}
	}
}

func slowSeeds() int {
	if testkit.IsLong() {
		return seedCount(8)
	}
	return seedCount(1)
}

// mayLoseSpares allows for so many healthy carriers to be closed, and reports that as a known failure.
func (w *world) mayLoseSpares(most int) {
	w.allow("carriers.kept", most, "when the round trip jumps to over 5 s, spare carriers can be closed")
}

// chat returns a stream that brings a few bytes each second.
func (w *world) chat() *fetch {
	f := w.fetch(quiet)
	var say func()
	say = func() {
		if !f.done() {
			f.Origin.Send(20)
			w.After(second, say)
		}
	}
	say()
	return f
}

// longestStall runs for d, and returns the longest time in which f got nothing. No exit has a fault
// meanwhile, so the status must not blame one in any second that brings bytes.
func (w *world) longestStall(f *fetch, d time.Duration) (longest time.Duration) {
	w.t.Helper()
	last := w.Now
	for end := w.Now + d; w.Now < end; {
		got, blamed := f.got(), w.status().State == report.NoExit
		w.Run(second)
		if f.got() == got {
			longest = max(longest, w.Now-last)
			continue
		}
		last = w.Now
		if blamed && w.status().State == report.NoExit {
			w.t.Fatalf("bytes came at %v, and the state is %s", w.Now, report.NoExit)
		}
	}
	if f.done() {
		w.t.Fatalf("the stream has ended: %v", f.err())
	}
	return longest
}

// stallLimit is how long a stream may stand when the round trip jumps. TCP first times out several times.
func stallLimit(rtt time.Duration, overTCP bool) time.Duration {
	if overTCP {
		return 5 * rtt
	}
	return rtt + 2*second
}

func TestASessionOutlivesARoundTripOfSeconds(t *testing.T) {
	onSlowRoutes(t, func(w *world, rtt time.Duration, overTCP bool) {
		f := w.settle().chat()
		w.Run(8 * second)
		w.fault(fmt.Sprint("set rtt=", rtt))
		if stall := w.longestStall(f, 90*second); stall > stallLimit(rtt, overTCP) {
			w.t.Errorf("the stream stood for %v", stall)
		}
		waits := w.count(report.SessionWaiting)
		if stall := w.longestStall(f, 4*time.Minute); stall > 2*second {
			w.t.Errorf("once the link was known, the stream stood for %v", stall)
		}
		w.expect(report.SessionWaiting, waits)
		w.expectState(report.Connected)
		w.mustFetch(1000, rtt+second)
	})
}

func TestAnIdleSessionKeepsItsCarriersOnASlowRoute(t *testing.T) {
	onSlowRoutes(t, func(w *world, rtt time.Duration, _ bool) {
		w.open = "carriers.|P4.progress" // the first keep-alives cannot know that the link has become slow
		f := w.settle().fetch(quiet)
		w.Run(20 * second)
		w.fault(fmt.Sprint("set rtt=", rtt))
		w.Run(2 * time.Minute)
		alarms := w.count(report.CarrierAbandoned)
		w.Run(4 * time.Minute)
		w.expect(report.CarrierAbandoned, alarms)
		w.mustFetch(1000, 2*rtt+second)
		if f.done() {
			w.t.Errorf("the stream has ended: %v", f.err())
		}
	})
}

func TestADelayThatEndsCostsNoMoreThanItself(t *testing.T) {
	onSlowRoutes(t, func(w *world, rtt time.Duration, overTCP bool) {
		f := w.settle().chat()
		w.Run(8 * second)
		w.fault(fmt.Sprint("set rtt=", rtt))
		w.After(15*second, func() { w.fault("set rtt=100ms") })
		if stall := w.longestStall(f, time.Minute); stall > min(stallLimit(rtt, overTCP), 15*second) {
			w.t.Errorf("the stream stood for %v", stall)
		}
		// The link is quick again, and so a freeze is noticed in time again.
		alarms := w.count(report.CarrierAbandoned)
		w.fault("freeze")
		w.until(3*second, "abandonment", func() bool { return w.count(report.CarrierAbandoned) > alarms })
	})
}

// Its first two dials wait for 1.3 and 4.4 s. On a slower link than that, the budget holds back the next.
func TestANewClientStartsOnASlowRoute(t *testing.T) {
	onSlowRoutes(t, func(w *world, rtt time.Duration, _ bool) {
		w.fault(fmt.Sprint("set rtt=", rtt))
		limit := 7 * rtt
		if rtt > 4*second {
			limit += 35 * second
		}
		f := w.chat()
		w.until(limit, "byte", func() bool { return f.got() > 0 })
		w.Run(time.Minute)
		if stall := w.longestStall(f, 2*time.Minute); stall > max(2*second, rtt/2) {
			w.t.Errorf("the stream stood for %v", stall)
		}
	})
}

func TestANewClientStartsOnASlowRouteWithNoTCP(t *testing.T) {
	testkit.Slow(t)
	for _, rtt := range slowTrips {
		t.Run(rtt.String(), func(t *testing.T) {
			w := newWorldOf(t, fmt.Sprint("clean,rtt=", rtt), 1, 1)
			w.NoTCP, w.open = true, "carriers.|P4.progress" // its first carrier may be given up before its first pong
			w.mustFetch(1000, 2*time.Minute)
		})
	}
}

func TestAFailoverOnASlowRouteWaitsForItsAnswer(t *testing.T) {
	onSlowRoutes(t, func(w *world, rtt time.Duration, overTCP bool) {
		f := w.settle().chat()
		w.Run(8 * second)
		w.fault(fmt.Sprint("set rtt=", rtt))
		w.Run(2 * time.Minute)
		w.expect(report.Failover, 0)
		if overTCP {
			w.allow("P3.no-dial", 1, slowFailover)
			w.allow("P4.progress", 1, slowFailover)
		}
		w.primary().Crash()
		w.until(10*second+4*rtt, "failover", f.done)
		w.expect(report.Failover, 1)
		w.mustFetch(1000, 2*rtt+second)
	})
}

// With nothing coming, the session falls idle. Its carriers then take turns, and none ever has all its pings answered.
func TestASessionThatFallsIdleFailsOverOnASlowRoute(t *testing.T) {
	testkit.Slow(t)
	for _, rtt := range slowTrips {
		t.Run(rtt.String(), func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
				f := w.settle().chat()
				w.Run(8 * second)
				w.fault(fmt.Sprint("set rtt=", rtt))
				if rtt > 5*second {
					w.mayLoseSpares(3)
					w.allow("P3.no-dial", 1, slowFailover)
				}
				w.Run(3 * time.Minute)
				w.standby().PartFromRelays(20 * second)
				w.primary().Crash()
				took := w.until(30*second+5*rtt, "failover", f.done)
				w.expect(report.Failover, 1)
				return took
			})
		})
	}
}

func TestABlockOfUDPIsLearntOnASlowRoute(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean,block-udp=true,rtt=8s", func(_ *testing.T, w *world) time.Duration {
		w.open = "P4.progress" // no byte can come within 5 s of its request
		f := w.chat()
		w.Run(5 * time.Minute)
		failed := w.count(report.DialFailed)
		w.Run(3 * time.Minute)
		w.expectFlowing(f)
		w.expectAtMost(report.DialFailed, failed+3)
		return 0
	})
}

func TestADialOnASlowRouteWaitsForItsAnswer(t *testing.T) {
	onSlowRoutes(t, func(w *world, rtt time.Duration, _ bool) {
		f := w.settle().chat()
		w.Run(8 * second)
		w.fault(fmt.Sprint("set rtt=", rtt))
		w.Run(2 * time.Minute)
		w.open = "P4.abandon|P4.progress" // see TestAFreezeIsNoticedInTimeOnAnyRoute
		w.fault("freeze")
		w.Run(2 * rtt)
		got := f.got()
		w.until(10*second+6*rtt, "byte", func() bool { return f.got() > got })
	})
}

// A link that has just become slow looks congested, which is no reason to give a dial less than its round trip.
func TestASpareOnASlowRouteWaitsForItsAnswer(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.open = "P4.progress" // no byte can come within 5 s of its request
		w.mayLoseSpares(3)
		f := w.settle().chat()
		w.Run(8 * second)
		w.fault("set rtt=6s")
		w.Run(time.Minute)
		for _, l := range w.Pilot.Links()[1:] {
			w.fault(fmt.Sprint("reset relay=", l.Addr()))
		}
		failed, dials := w.count(report.DialFailed), w.count(report.Dial)
		w.until(3*time.Minute, "dial", func() bool { return w.count(report.Dial) > dials })
		w.Run(15 * second)
		w.expect(report.DialFailed, failed)
		w.expectFlowing(f)
		return 0
	})
}
