package pilot_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot"
)

func TestTakeover(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		cut, standby, dials := w.busy(), w.standby(), len(w.Dials)
		w.primary().Kill()
		took := w.until(4*second, "failover", func() bool { return w.count(report.Failover) > 0 })
		took += w.mustFetch(1000, 2*second)
		w.Run(time.Minute)
		if cut.reason() != "failover" || w.primary() != standby || len(w.Dials) != dials {
			t.Errorf("stream: %v; exit %d, want %d; %d dials", cut.err(), w.primary().ID(), standby.ID(), len(w.Dials)-dials)
		}
		return took
	})
}

// A slower, lossier link makes carriers look frozen just as the exit dies.
func TestATakeoverInBadWeatherCostsNoDial(t *testing.T) {
	for _, weather := range []string{"rtt=300ms jitter=40ms", "loss=30% burst=20ms"} {
		t.Run(weather, func(t *testing.T) {
			seeds(t, "clean,loss=10%", func(t *testing.T, w *world) time.Duration {
				w.settle().fetch(1000)
				w.Run(time.Duration(1+w.Random.IntN(50)) * second / 10)
				dials := len(w.Dials)
				w.fault("set " + weather)
				w.primary().Kill()
				took := w.until(8*second, "failover", func() bool { return w.count(report.Failover) > 0 })
				if len(w.Dials) != dials {
					t.Errorf("%d dials", len(w.Dials)-dials)
				}
				return took
			})
		})
	}
}

func TestAnExitThatDiesAsTheSessionFallsIdleCostsNoDial(t *testing.T) {
	for pause := 10 * second; pause < 13*second; pause += 300 * time.Millisecond {
		t.Run(pause.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.Run(70 * second)
				w.mustFetch(1000, second)
				w.Run(pause)
				w.primary().Kill()
				took := w.until(40*second, "failover", func() bool { return w.count(report.Failover) > 0 })
				w.expect(report.Dial, pilot.MaxCarriers)
				return took
			})
		})
	}
}

// As when a paused exit wakes, and answers Hellos that came long before.
func TestALateWelcomeGivesAHalfFrozenCarrierNoMoreTime(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		l := w.Pilot.Links()[1]
		w.fault("hold dir=down for=1.5s relay=" + l.Addr().String())
		w.Pilot.DropJoint(w.Clock(), l)
		w.Drive()
		w.Run(second / 10)
		w.fault("freeze dir=up relay=" + l.Addr().String())
		return w.until(3*second, "abandonment", func() bool { return l.State() == report.Abandoned })
	})
}

// Carriers that return after a takeover are no sign of congestion.
func TestTakeoversInARowAreAllQuick(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) (took time.Duration) {
		w.settle()
		for n := range 3 {
			w.fetch(endless)
			w.Run(3 * second)
			w.primary().Kill()
			took = w.until(3500*time.Millisecond, "failover", func() bool { return w.count(report.Failover) > n })
		}
		return took
	})
}

func TestRequestMadeDuringTakeoverWaits(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().Kill()
		w.until(2*second, "trouble", func() bool { return w.Pilot.Troubled() })
		return w.mustFetch(1000, 5*second)
	})
}

func TestPrimaryRestarts(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().Restart()
		return w.until(2*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	})
}

func TestBothExitsDie(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		cut := w.busy()
		w.standby().Crash()
		w.primary().Crash()
		took := w.until(15*second, "session_lost", func() bool { return w.count(report.SessionLost) > 0 })
		w.mustFetch(1000, 5*second)
		if cut.reason() != "lost" {
			t.Errorf("stream: %v", cut.err())
		}
		return took
	})
}

func TestEveryExitDiesAndOneReturns(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		for _, x := range w.Exits {
			x.Kill()
		}
		w.Run(100 * second)
		w.expectState(report.NoExit)
		w.Exits[3].Restart() // the one that the invite does not name
		return w.mustFetch(1000, 20*second)
	})
}

func TestExitDiesDuringBlackout(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.fault("blackout for=100s")
		w.primary().Kill()
		w.Run(100 * second)
		w.expect(report.Failover, 0)
		took := w.mustFetch(1000, 15*second)
		w.expect(report.Failover, 1)
		return took
	})
}

// With the exits parted, the standby always says that the primary is dead, so
// only the arbiter's own evidence stands in the way of a takeover.
func TestNoFalseTakeover(t *testing.T) {
	seeds(t, "hostile", func(t *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(20 * second)
		w.primary().Isolate()
		for range 10 {
			w.fault("blackout for=2s")
			w.Run(9 * second)
		}
		w.expect(report.Failover, 0)
		w.expect(report.SessionLost, 0)
		return 0
	})
}

// After a long blackout only the scout speaks, and its path is seldom probed.
func TestNoFalseTakeoverAfterALongBlackout(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().Isolate()
		for range 12 {
			w.fault("blackout for=40s")
			w.Run(105 * second)
		}
		w.expect(report.Failover, 0)
		return 0
	})
}

func TestExitReachableThroughOtherRelaysOnly(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		for _, l := range w.Pilot.Links() {
			w.primary().CutOff(l.Addr())
		}
		w.Run(2 * second)
		took := w.mustFetch(1000, 12*second)
		w.until(3*time.Minute, "full set of carriers", func() bool { return w.delivering() == pilot.MaxCarriers })
		if w.expect(report.Failover, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return took
	})
}

func TestExitDrains(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		old, dials := w.settle().primary(), len(w.Dials)
		long := w.fetch(5_000_000)
		w.Run(second)
		old.Drain()
		took := w.slowest(w.browse(3 * second))
		w.finish(long, time.Minute)
		w.until(5*second, "end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
		if w.primary() == old || len(w.Dials) != dials {
			t.Errorf("still at exit %d, or %d dials", old.ID(), len(w.Dials)-dials)
		}
		return took
	})
}

func TestADrainFindsNoFaultWithAnIdleSessionsCarriers(t *testing.T) {
	for wait := time.Duration(0); wait < 30*second; wait += 4 * second {
		t.Run(wait.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.Run(20*second + wait)
				w.primary().Drain()
				w.Run(10 * second)
				w.expect(report.CarrierAbandoned, 0)
				return 0
			})
		})
	}
}

func TestOverloadedExitsSendTheClientElsewhere(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.Exits[0].Answer(&join.Welcome{Verdict: join.RetryAfter, Wait: 5 * second})
		w.Exits[1].Answer(&join.Welcome{Verdict: join.Elsewhere, Card: w.Exits[3].Card()})
		took := w.mustFetch(1000, 6*second)
		if w.primary() != w.Exits[3] {
			t.Errorf("at exit %d", w.primary().ID())
		}
		return took
	})
}

func TestRetryAfterHoldsTheSession(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f, primary := w.busy(), w.primary()
		primary.Answer(&join.Welcome{Verdict: join.RetryAfter, Wait: 2 * second})
		for _, l := range w.Pilot.Links() {
			w.fault("burn relay=" + l.Addr().String())
		}
		w.Run(time.Minute)
		primary.Answer(nil)
		took := w.mustFetch(1000, 5*second)
		if w.expect(report.Failover, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return took
	})
}

func TestRefusalFailsWaitingStreams(t *testing.T) {
	w := newWorld(t, "clean", 1)
	for _, x := range w.Exits {
		x.Answer(&join.Welcome{Verdict: join.Refused, Reason: "too many sessions"})
	}
	f := w.fetch(1000)
	w.until(5*second, "refusal", f.done)
	w.expectState(report.Refused)
	w.Exits[0].Answer(nil)
	w.mustFetch(1000, 5*second)
}

func TestARefusalCannotSteerTheTerminal(t *testing.T) {
	w := newWorld(t, "clean", 1)
	for _, x := range w.Exits {
		x.Answer(&join.Welcome{Verdict: join.Refused, Reason: "no\x1b[2J\nroom"})
	}
	w.until(5*second, "refusal", w.fetch(1000).done)
	if detail := w.status().Detail; !strings.Contains(detail, "no [2J room") {
		t.Errorf("the status says %q", detail)
	}
}

func TestRevoked(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.busy()
	w.Revoke()
	w.until(2*second, "refusal", w.lockedOut)
	w.expectState(report.Revoked)
	if again := w.fetch(1); f.reason() != "revoked" || !errors.Is(again.err(), pilot.ErrRevoked) {
		t.Errorf("open stream: %v; new stream: %v", f.err(), again.err())
	}
}

func TestStopSaysGoodbye(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.mustFetch(1000, second)
	primary := w.primary()
	w.Pilot.Stop(w.Clock())
	w.Drive()
	w.until(second, "stop", w.Pilot.Done)
	if w.Run(second); primary.Held() > 0 {
		t.Error("the exit still holds the session")
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(uint8(1), uint16(1), []byte{0xc0})
	f.Add(uint8(3), uint16(0), []byte{6, 1, 2, 3, 4, 5, 6, 1})
	f.Fuzz(func(t *testing.T, kind uint8, exit uint16, payload []byte) {
		w := newWorld(t, "clean", 1)
		w.mustFetch(100, second)
		w.Inject(1, carrier.Message{Type: carrier.Type(kind), Exit: exit, Payload: payload})
		w.mustFetch(100, 5*second)
		w.expect(report.SessionStarted, 1)
	})
}

func TestTakeoverGivesAFrozenCarrierNoMoreTime(t *testing.T) {
	for lead := time.Duration(0); lead < 1500*time.Millisecond; lead += 250 * time.Millisecond {
		t.Run(lead.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.busy()
				l := w.Pilot.Links()[1]
				w.fault("freeze relay=" + l.Addr().String())
				w.Run(lead)
				w.primary().Kill()
				w.primary().Restart()
				return w.until(2900*time.Millisecond-lead, "abandonment", func() bool { return l.State() == report.Abandoned })
			})
		})
	}
}

func TestADrainingSessionsEventsSayWhoseTheyAre(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		old := w.primary()
		old.Drain()
		w.until(10*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		old.Kill()
		w.until(30*second, "failover", func() bool { return w.count(report.Failover) == 1 })
		for _, e := range w.Events {
			if e.Name == report.Failover && !e.Draining || e.Name == report.SessionStarted && e.Draining {
				t.Errorf("%+v", e)
			}
		}
		return 0
	})
}

func TestTakeoverGivesAHalfFrozenCarrierNoMoreTime(t *testing.T) {
	for lead := 600 * time.Millisecond; lead < 1500*time.Millisecond; lead += 200 * time.Millisecond {
		t.Run(lead.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.busy()
				l := w.Pilot.Links()[1]
				w.fault("freeze dir=up relay=" + l.Addr().String())
				// The exit goes on sending through it until it dies.
				for end := w.Now + lead; w.Now < end; w.Run(50 * time.Millisecond) {
					w.Inject(l.ID(), carrier.Message{Type: carrier.Data})
				}
				w.primary().Kill()
				w.primary().Restart()
				return w.until(3*second-lead, "abandonment", func() bool { return l.State() == report.Abandoned })
			})
		})
	}
}

func TestDataForADroppedJoinKeepsNoCarrierAlive(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		l, old := w.Pilot.Links()[1], w.primary()
		w.Pilot.TakeOver(w.Clock())
		stale := carrier.Message{Type: carrier.Data, Exit: old.ID(), Payload: []byte{byte(join.TypeData) << 6, 0, 0, 0, 0, 0}}
		for i := range 30 {
			w.After(time.Duration(i)*100*time.Millisecond, func() {
				w.Inject(l.ID(), stale)
				w.Inject(l.ID(), carrier.Message{Type: carrier.Draining})
			})
		}
		for _, other := range w.Pilot.Links() {
			w.fault("freeze dir=up relay=" + other.Addr().String())
		}
		w.Drive()
		return w.until(3*second, "abandonment", func() bool { return l.State() == report.Abandoned })
	})
}

func TestAGoodbyeStartsAFrozenCarriersThreeSeconds(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		last := w.busy()
		w.primary().Drain()
		w.until(10*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		w.Run(15 * second) // the new one falls idle
		l := w.Pilot.Links()[1]
		w.fault("freeze relay=" + l.Addr().String())
		last.Abort()
		w.until(second, "the goodbye", func() bool { return w.Pilot.Sessions() == 1 })
		return w.until(2500*time.Millisecond, "abandonment", func() bool { return l.State() == report.Abandoned })
	})
}

func TestASecondSessionsHelloStartsAFrozenCarriersThreeSeconds(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().mustFetch(10_000, 3*second)
		w.fetch(quiet) // which keeps the old session
		w.Run(15 * second)
		l := w.Pilot.Links()[1]
		w.fault("freeze relay=" + l.Addr().String())
		w.primary().Drain()
		w.until(5*second, "the drain", func() bool { return w.count(report.ExitDraining) == 1 })
		w.until(5*second, "its turn", func() bool { return !l.Held() })
		return w.until(2900*time.Millisecond, "abandonment", func() bool { return l.State() == report.Abandoned })
	})
}

// twoSessions leaves an idle stream at a draining exit, and returns a carrier that is dialled afterwards.
func (w *world) twoSessions(beforeDial func()) *pilot.Link {
	w.settle().fetch(quiet)
	w.Run(20 * second)
	w.primary().Drain()
	w.until(10*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
	w.Run(15 * second)
	w.Pilot.CloseLink(w.Clock(), w.Pilot.Links()[0])
	beforeDial()
	w.until(25*second, "fourth carrier", func() bool { return w.delivering() == pilot.MaxCarriers })
	return w.Pilot.Links()[pilot.MaxCarriers-1]
}

func TestAnIdleOldSessionCausesNoFalseAlarm(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.twoSessions(func() { w.browse(21 * second) })
		w.lull()
		w.mustFetch(1000, second)
		w.Run(4 * second)
		w.expect(report.CarrierAbandoned, 0)
		return 0
	})
}

func TestAnIdleOldSessionDoesNotHideAFreeze(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		l := w.twoSessions(func() {
			w.fetch(endless)
			for _, r := range w.Invite.Relays {
				if !slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool { return l.Addr() == r.Addr }) {
					w.primary().CutOff(r.Addr)
				}
			}
		})
		w.Run(2 * second)
		w.fault("freeze relay=" + l.Addr().String())
		return w.until(3*second, "abandonment", func() bool { return l.State() == report.Abandoned })
	})
}

func TestAnIdleSessionDialsNoSpareBeforeItsFailover(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().lull()
		w.Pilot.CloseLink(w.Clock(), w.Pilot.Links()[0])
		w.Drive()
		w.Run(second / 2)
		w.primary().Kill()
		dials := len(w.Dials)
		took := w.until(time.Minute, "failover", func() bool { return w.count(report.Failover) == 1 })
		w.expect(report.Dial, dials)
		w.until(time.Minute, "spare", func() bool { return w.delivering() == pilot.MaxCarriers })
		return took
	})
}
