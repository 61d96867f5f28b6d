package pilot_test

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

func TestAPausedPrimaryOutlastsItsStandbysRestart(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.primary().Pause(12 * second)
		w.standby().Restart()
		w.Run(12 * second)
		took := w.mustFetch(1000, 10*second)
		if w.expect(report.SessionLost, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return took
	})
}

func TestAPausedStandbyOutlastsItsPrimarysRestart(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.standby().Pause(12 * second)
		w.primary().Restart()
		w.Run(12 * second)
		took := w.mustFetch(1000, 10*second)
		w.expect(report.SessionLost, 0)
		w.expect(report.Failover, 1)
		return took
	})
}

func TestExitsThatArePausedTogetherCostNoDial(t *testing.T) {
	for name, standbyFor := range map[string]time.Duration{"standby first": 8 * second, "both at once": 20 * second} {
		t.Run(name, func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.busy()
				dials := w.count(report.Dial)
				w.primary().Pause(20 * second)
				w.standby().Pause(standbyFor)
				w.Run(20 * second)
				took := w.mustFetch(1000, 10*second)
				w.expect(report.SessionLost, 0)
				w.expect(report.Dial, dials)
				return took
			})
		})
	}
}

func TestBothExitsLosePower(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		cut, primary, standby := w.busy(), w.primary(), w.standby()
		standby.Kill()
		primary.Kill()
		took := w.until(15*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		w.mustFetch(1000, 5*second)
		w.expect(report.SessionLost, 0)
		primary.Restart()
		standby.Restart()
		if w.until(15*second, "the end of the stream", cut.done); cut.reason() != "lost" {
			t.Errorf("stream: %v", cut.err())
		}
		return took
	})
}

func TestAPrimaryThatWakesTooLateLetsGoOfItsDestinations(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		old := w.primary()
		old.Pause(7 * time.Minute)
		w.standby().Restart()
		w.Run(7 * time.Minute)
		w.expect(report.SessionExpired, 1)
		return w.until(15*second, "its connections to close", func() bool { return old.Connections() == 0 })
	})
}

func TestACrashCostsUnderASecond(t *testing.T) {
	for name, idle := range map[string]time.Duration{"busy": 0, "idle": 40 * second} {
		t.Run(name, func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.settle().mustFetch(1000, 2*second)
				w.Run(idle)
				w.primary().Crash()
				return w.mustFetch(10_000, second) // sent to the dead exit, and then again
			})
		})
	}
}

func TestARequestSentToAPausedExitSucceedsAtItsStandby(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.settle()
		old := w.primary()
		old.Pause(5 * second)
		took := w.mustFetch(10_000, 2500*time.Millisecond)
		// It wakes to find the request in its socket, and may not pass it on.
		w.RunUntil(10*second, func() bool { return old.Connections() > 0 })
		if old.Connections() > 0 {
			t.Error("the old primary made the request too")
		}
		return took
	})
}

func TestAPausedStandbyHoldsUpARequestOnlyBriefly(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().standby().Pause(5 * second)
		return w.mustFetch(1000, 400*time.Millisecond)
	})
}

func TestAMovingCopyHoldsUpNoRequest(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		first := w.settle().standby()
		usual := w.mustFetch(1000, second)
		first.Crash()
		w.until(5*second, "another standby", func() bool { return w.standby() != first })
		first.Restart()
		for end := w.Now + 2*time.Minute; w.standby() != first && w.Now < end; {
			w.mustFetch(1000, usual+20*time.Millisecond)
		}
		if w.standby() != first {
			t.Error("the copy did not move back")
		}
		return 0
	})
}

func TestANoticeOfALivePrimaryChangesNothing(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.primary().Isolate()
		took := w.slowest(w.browse(5 * second))
		if w.expect(report.Failover, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return took
	})
}

func TestAPrimaryThatNoRelayReachesIsLeft(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		for _, r := range w.Invite.Relays {
			w.primary().CutOff(r.Addr)
		}
		return w.until(15*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	})
}

func TestOneRelaysWordEndsNoPatienceWithASlowExit(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f, liar := w.busy(), w.Pilot.Links()[0].ID()
		for _, x := range w.Exits {
			x.Starve(time.Hour, 0)
		}
		for range 300 {
			for _, x := range w.Exits {
				w.Inject(liar, carrier.Message{Type: carrier.NoExit, Exit: x.ID()})
			}
			w.Run(second / 5)
		}
		for _, x := range w.Exits {
			x.Starve(0, 0)
		}
		took := w.mustFetch(1000, 10*second)
		if w.expect(report.Failover, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return took
	})
}

func TestAPrimaryThatSendsButHearsNothingIsLeft(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().Deafen()
		return w.until(15*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	})
}

func TestARequestOutlivesAPrimaryThatNoRelayReaches(t *testing.T) {
	for name, cut := range map[string]func(*world){
		"inward": func(w *world) { w.primary().Deafen() },
		"both ways": func(w *world) {
			for _, r := range w.Invite.Relays {
				w.primary().CutOff(r.Addr)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.settle().fetch(quiet)
				w.Run(w.between(0, 30*second))
				dials := w.count(report.Dial)
				cut(w)
				took := w.mustFetch(1000, 7*second)
				w.expect(report.Dial, dials)
				return took
			})
		})
	}
}

func (w *world) hasUsed(r fleet.Relay) bool {
	return slices.ContainsFunc(w.Events, func(e report.Event) bool { return e.Relay == r.Addr.String() })
}

func (w *world) cutOffAllButAnUnusedRelay() {
	spare := slices.IndexFunc(w.Invite.Relays, func(r fleet.Relay) bool { return !w.hasUsed(r) })
	for i, r := range w.Invite.Relays {
		if i != spare {
			w.primary().CutOff(r.Addr)
		}
	}
}

// The client has few dials left with which to look for the others.
func TestARequestOutlivesAPrimaryThatMostRelaysDoNotReach(t *testing.T) {
	seeds(t, "lossy,rtt=200ms", func(t *testing.T, w *world) time.Duration {
		w.fetch(quiet)
		w.Run(w.between(15*second, 50*second))
		w.cutOffAllButAnUnusedRelay()
		return w.mustFetch(1000, 14*second)
	})
}

func TestStreamsGoOnByTheOneRelayThatReachesThePrimary(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.Run(time.Minute)
		w.cutOffAllButAnUnusedRelay()
		w.Run(2 * second)
		return w.goesOn(f)
	})
}

func TestAnIdleClientKeepsAPrimaryThatOneOfItsRelaysReaches(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		w.fetch(quiet)
		w.Run(70 * second)
		kept := w.status().Carriers[0].Relay
		for _, r := range w.Invite.Relays {
			if r.Addr.String() != kept {
				w.primary().CutOff(r.Addr)
			}
		}
		w.Run(2 * time.Minute)
		w.expect(report.Failover, 0)
		return 0
	})
}

func TestAFailoverNeedsNoDialThoughNoExitAnswersAtFirst(t *testing.T) {
	testkit.KnownLimit(t, `P3.no-dial`, "a failover can cost a dial if no exit at all answers for 6 s")
	w := newWorld(t, "clean", 1)
	w.busy()
	w.Run(time.Minute)
	primary := w.primary()
	for _, x := range w.Exits {
		if x != primary {
			x.Pause(15 * second)
		}
	}
	primary.Crash()
	w.until(30*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	w.Run(5 * second)
	w.expectAtMost(report.Dial, 8)
	w.mustFetch(1000, second)
}

// The primary names two relays, and the one that the client dials is cut off next.
func TestAFailoverNeedsNoDialThoughThePartitionSpreads(t *testing.T) {
	testkit.KnownLimit(t, `stream reset \(failover\)|^1 failover events`, "a failover can cost a dial if a partition spreads to the relay that the client has just dialled")
	w := newWorld(t, "clean", 1)
	f := w.fetch(endless)
	w.Run(10 * second)
	var spared []fleet.Relay
	for _, r := range w.Invite.Relays {
		if len(spared) < 2 && !w.hasUsed(r) {
			spared = append(spared, r)
		} else {
			w.primary().CutOff(r.Addr)
		}
	}
	w.until(10*second, "dial", func() bool { return slices.ContainsFunc(spared, w.hasUsed) })
	w.primary().CutOff(spared[slices.IndexFunc(spared, w.hasUsed)].Addr)
	w.Run(2 * second)
	w.goesOn(f)
	w.expectAtMost(report.Dial, 6)
	w.mustFetch(1000, second)
}

func TestNewRequestsAreKeptFromAPrimaryThatCannotAnswer(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.primary().Mute()
		w.Run(3 * second)
		return w.slowest(w.browse(3 * second))
	})
}

func TestARestartedStandbyGetsItsCopyBack(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		first := w.settle().standby()
		first.Crash()
		w.until(5*second, "another standby", func() bool { return w.standby() != first })
		first.Restart()
		return w.until(2*time.Minute, "the first again", func() bool { return w.standby() == first })
	})
}

// The dial would have saved every stream, had that relay not been blocked, and only a dial can show that it is.
func TestAFailoverNeedsNoDialThoughTheOnlyDetourIsBlocked(t *testing.T) {
	testkit.KnownLimit(t, `dial events, want|P3.no-dial`, "a failover costs a dial if the only relay that reaches the primary is blocked for the client")
	w := newWorld(t, "clean", 1)
	w.busy()
	w.Run(time.Minute)
	for _, r := range w.Invite.Relays {
		if !w.hasUsed(r) {
			w.fault("burn relay=" + r.Addr.String())
		}
	}
	dials := w.count(report.Dial)
	w.cutOffAllButAnUnusedRelay()
	w.until(15*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	w.expect(report.Dial, dials)
	w.expectAtMost(report.Dial, dials+1)
	w.mustFetch(1000, second)
}
