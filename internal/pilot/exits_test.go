package pilot

import (
	"errors"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
)

// busy settles the world, and returns a stream that stays open.
func (w *world) busy() *fetch {
	f := w.settle().fetch(endless)
	w.run(2 * second)
	return f
}

func TestTakeover(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		cut, standby, dials := w.busy(), w.standby(), len(w.flows)
		// The model's exits notice a kill as slowly as real ones notice a pause.
		w.primary().kill()
		took := w.until(4*second, "failover", func() bool { return w.count(report.Failover) > 0 })
		took += w.mustFetch(1000, 2*second)
		w.run(time.Minute)
		if cut.reason() != "failover" || w.primary() != standby || len(w.flows) != dials {
			t.Errorf("stream: %v; exit %d, want %d; %d dials", cut.err, w.primary().id, standby.id, len(w.flows)-dials)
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
				w.run(time.Duration(1+w.pilot.rng.IntN(50)) * second / 10)
				dials := len(w.flows)
				w.fault("set " + weather)
				w.primary().kill()
				took := w.until(8*second, "failover", func() bool { return w.count(report.Failover) > 0 })
				if len(w.flows) != dials {
					t.Errorf("%d dials", len(w.flows)-dials)
				}
				return took
			})
		})
	}
}

func TestAnExitThatDiesAsTheSessionFallsIdleCostsNoDial(t *testing.T) {
	for quiet := 10 * second; quiet < 13*second; quiet += 300 * time.Millisecond {
		t.Run(quiet.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.run(70 * second)
				w.mustFetch(1000, second)
				w.run(quiet)
				w.primary().kill()
				took := w.until(40*second, "failover", func() bool { return w.count(report.Failover) > 0 })
				w.expect(report.Dial, MaxCarriers)
				return took
			})
		})
	}
}

// As when a paused exit wakes, and answers Hellos that came long before.
func TestALateWelcomeGivesAHalfFrozenCarrierNoMoreTime(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		l := w.pilot.links[1]
		w.fault("hold dir=down for=1.5s relay=" + l.relay.Addr.String())
		w.pilot.dropJoint(w.now, l.joints[0])
		w.drive()
		w.run(second / 10)
		w.fault("freeze dir=up relay=" + l.relay.Addr.String())
		return w.until(3*second, "abandonment", func() bool { return l.state == report.Abandoned })
	})
}

// Carriers that return after a takeover are no sign of congestion.
func TestTakeoversInARowAreAllQuick(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) (took time.Duration) {
		w.settle()
		for n := range 3 {
			w.fetch(endless)
			w.run(3 * second)
			w.primary().kill()
			took = w.until(3500*time.Millisecond, "failover", func() bool { return w.count(report.Failover) > n })
		}
		return took
	})
}

func TestRequestMadeDuringTakeoverWaits(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().kill()
		w.until(2*second, "trouble", func() bool { return w.pilot.troubled })
		return w.mustFetch(1000, 5*second)
	})
}

func TestPrimaryRestarts(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().restart()
		return w.until(2*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	})
}

func TestBothExitsDie(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		cut := w.busy()
		w.standby().kill()
		w.primary().kill()
		took := w.until(15*second, "session_lost", func() bool { return w.count(report.SessionLost) > 0 })
		w.mustFetch(1000, 5*second)
		if cut.reason() != "lost" {
			t.Errorf("stream: %v", cut.err)
		}
		return took
	})
}

func TestEveryExitDiesAndOneReturns(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		for _, x := range w.exits {
			x.kill()
		}
		w.until(40*second, "session_lost", func() bool { return w.count(report.SessionLost) > 0 })
		w.run(time.Minute)
		w.expectState(report.NoExit)
		w.exits[3].restart() // the one that the invite does not name
		return w.mustFetch(1000, 20*second)
	})
}

func TestExitDiesDuringBlackout(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.fault("blackout for=100s")
		w.primary().kill()
		w.run(100 * second)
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
		w.run(20 * second)
		w.primary().isolated = true
		for range 10 {
			w.fault("blackout for=2s")
			w.run(9 * second)
		}
		w.expect(report.Failover, 0)
		w.expect(report.SessionLost, 0)
		return 0
	})
}

// After a long blackout only the scout speaks, and its path is seldom probed.
func TestNoFalseTakeoverAfterALongBlackout(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().isolated = true
		for range 12 {
			w.fault("blackout for=40s")
			w.run(105 * second)
		}
		w.expect(report.Failover, 0)
		return 0
	})
}

func TestExitReachableThroughOtherRelaysOnly(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		for _, l := range w.pilot.links {
			w.wires[l.id].relay.cutOff = w.primary().id
		}
		w.run(2 * second)
		took := w.mustFetch(1000, 12*second)
		w.until(3*time.Minute, "full set of carriers", func() bool { return w.delivering() == MaxCarriers })
		if w.expect(report.Failover, 0); f.done {
			t.Errorf("stream: %v", f.err)
		}
		return took
	})
}

func TestExitDrains(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		old, dials := w.settle().primary(), len(w.flows)
		long := w.fetch(5_000_000)
		w.run(second)
		old.verdict = &join.Welcome{Verdict: join.Elsewhere}
		old.note(join.NoteDrain, join.Drain{Within: time.Minute}.Marshal())
		took := w.slowest(w.browse(3 * second))
		w.finish(long, time.Minute)
		w.until(5*second, "end of the old session", func() bool { return len(w.pilot.tunnels) == 1 })
		if w.primary() == old || len(w.flows) != dials {
			t.Errorf("still at exit %d, or %d dials", old.id, len(w.flows)-dials)
		}
		return took
	})
}

func TestADrainFindsNoFaultWithAnIdleSessionsCarriers(t *testing.T) {
	for wait := time.Duration(0); wait < 30*second; wait += 4 * second {
		t.Run(wait.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.run(20*second + wait)
				w.primary().note(join.NoteDrain, join.Drain{Within: time.Minute}.Marshal())
				w.run(10 * second)
				w.expect(report.CarrierAbandoned, 0)
				return 0
			})
		})
	}
}

func TestOverloadedExitsSendTheClientElsewhere(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.exits[0].verdict = &join.Welcome{Verdict: join.RetryAfter, Wait: 5 * second}
		w.exits[1].verdict = &join.Welcome{Verdict: join.Elsewhere, Card: w.exits[3].card}
		took := w.mustFetch(1000, 6*second)
		if w.primary() != w.exits[3] {
			t.Errorf("at exit %d", w.primary().id)
		}
		return took
	})
}

func TestRetryAfterHoldsTheSession(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f, primary := w.busy(), w.primary()
		primary.verdict = &join.Welcome{Verdict: join.RetryAfter, Wait: 2 * second}
		for _, l := range w.pilot.links {
			w.fault("burn relay=" + l.relay.Addr.String())
		}
		w.run(time.Minute)
		primary.verdict = nil
		took := w.mustFetch(1000, 5*second)
		if w.expect(report.Failover, 0); f.done {
			t.Errorf("stream: %v", f.err)
		}
		return took
	})
}

func TestRefusalFailsWaitingStreams(t *testing.T) {
	w := newWorld(t, "clean", 1)
	for _, x := range w.exits {
		x.verdict = &join.Welcome{Verdict: join.Refused, Reason: "too many sessions"}
	}
	f := w.fetch(1000)
	w.until(5*second, "refusal", func() bool { return f.done })
	w.expectState(report.NoExit)
	w.exits[0].verdict = nil
	w.mustFetch(1000, 5*second)
}

func TestRevoked(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.busy()
	w.primary().note(join.NoteRevoked, []byte("leaked"))
	w.until(2*second, "stop", w.pilot.Done)
	w.expectState(report.Revoked)
	if again := w.fetch(1); f.reason() != "revoked" || !errors.Is(again.err, ErrRevoked) {
		t.Errorf("open stream: %v; new stream: %v", f.err, again.err)
	}
}

func TestStopSaysGoodbye(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.mustFetch(1000, second)
	primary := w.primary()
	w.pilot.Stop(w.now)
	w.drive()
	w.until(second, "stop", w.pilot.Done)
	if w.run(second); len(primary.live()) > 0 {
		t.Error("the exit still holds the session")
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(uint8(1), uint16(1), []byte{0xc0})
	f.Add(uint8(3), uint16(0), []byte{6, 1, 2, 3, 4, 5, 6, 1})
	f.Fuzz(func(t *testing.T, kind uint8, exit uint16, payload []byte) {
		w := newWorld(t, "clean", 1)
		w.mustFetch(100, second)
		w.down(w.wires[1], carrier.Message{Type: carrier.Type(kind), Exit: exit, Payload: payload})
		w.mustFetch(100, 5*second)
		w.expect(report.SessionStarted, 1)
	})
}

func TestTakeoverGivesAFrozenCarrierNoMoreTime(t *testing.T) {
	for lead := time.Duration(0); lead < 1500*time.Millisecond; lead += 250 * time.Millisecond {
		t.Run(lead.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.busy()
				l := w.pilot.links[1]
				w.fault("freeze relay=" + l.relay.Addr.String())
				w.run(lead)
				w.primary().kill()
				w.primary().restart()
				return w.until(2900*time.Millisecond-lead, "abandonment", func() bool { return l.state == report.Abandoned })
			})
		})
	}
}

func TestADrainingSessionsEventsSayWhoseTheyAre(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		old := w.primary()
		old.note(join.NoteDrain, join.Drain{Within: time.Minute}.Marshal())
		w.until(10*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		old.kill()
		w.until(30*second, "failover", func() bool { return w.count(report.Failover) == 1 })
		for _, e := range w.events {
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
				l := w.pilot.links[1]
				w.fault("freeze dir=up relay=" + l.relay.Addr.String())
				// The exit goes on sending through it until it dies.
				for end := w.now + lead; w.now < end; w.run(50 * time.Millisecond) {
					w.down(w.wires[l.id], carrier.Message{Type: carrier.Data})
				}
				w.primary().kill()
				w.primary().restart()
				return w.until(3*second-lead, "abandonment", func() bool { return l.state == report.Abandoned })
			})
		})
	}
}

func TestDataForADroppedJoinKeepsNoCarrierAlive(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		l, old := w.pilot.links[1], w.primary()
		w.pilot.takeOver(w.now, w.pilot.lead())
		stale := carrier.Message{Type: carrier.Data, Exit: old.id, Payload: []byte{byte(join.TypeData) << 6, 0, 0, 0, 0, 0}}
		for i := range 30 {
			w.after(time.Duration(i)*100*time.Millisecond, func() {
				w.down(w.wires[l.id], stale)
				w.down(w.wires[l.id], carrier.Message{Type: carrier.Draining})
			})
		}
		for _, other := range w.pilot.links {
			w.fault("freeze dir=up relay=" + other.relay.Addr.String())
		}
		w.drive()
		return w.until(3*second, "abandonment", func() bool { return l.state == report.Abandoned })
	})
}

func TestAGoodbyeStartsAFrozenCarriersThreeSeconds(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		last := w.busy()
		w.primary().note(join.NoteDrain, join.Drain{Within: time.Minute}.Marshal())
		w.until(10*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		w.run(15 * second) // the new one falls idle
		l := w.pilot.links[1]
		w.fault("freeze relay=" + l.relay.Addr.String())
		last.stream.Close(w.now)
		w.drive()
		w.until(second, "the goodbye", func() bool { return len(w.pilot.tunnels) == 1 })
		return w.until(2500*time.Millisecond, "abandonment", func() bool { return l.state == report.Abandoned })
	})
}

func TestASecondSessionsHelloStartsAFrozenCarriersThreeSeconds(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().mustFetch(10_000, 3*second)
		w.pilot.lead().streams++ // a quiet stream keeps the old session
		w.run(15 * second)
		l := w.pilot.links[1]
		w.fault("freeze relay=" + l.relay.Addr.String())
		w.primary().note(join.NoteDrain, join.Drain{Within: time.Minute}.Marshal())
		w.until(5*second, "the drain", func() bool { return w.count(report.ExitDraining) == 1 })
		return w.until(2900*time.Millisecond, "abandonment", func() bool { return l.state == report.Abandoned })
	})
}
