package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/sim"
)

// goesOn requires f's session to have come through, and f to move again.
func (w *world) goesOn(f *fetch) time.Duration {
	w.t.Helper()
	got := f.got()
	took := w.until(20*second, "byte", func() bool { return f.done() || f.got() > got })
	if w.Run(10 * second); f.done() {
		w.t.Errorf("stream: %v", f.err())
	}
	w.expect(report.Failover, 0)
	w.expect(report.SessionLost, 0)
	return took
}

func TestASessionOutlivesTheSilenceOfItsExits(t *testing.T) {
	testkit.Slow(t)
	for name, silence := range map[string]func(*world, time.Duration){
		"no relay reaches any exit": func(w *world, d time.Duration) {
			for _, x := range w.Exits {
				x.PartFromRelays(d)
			}
		},
		"no relay reaches these two": func(w *world, d time.Duration) {
			w.standby().PartFromRelays(d)
			w.primary().PartFromRelays(d)
		},
		"both are cut off from everything": func(w *world, d time.Duration) {
			w.standby().Sever(d)
			w.primary().Sever(d)
		},
		"both are paused, and the standby wakes first": func(w *world, d time.Duration) {
			w.standby().Pause(d - second)
			w.primary().Pause(d)
		},
		"the primary is paused, and the standby has restarted": func(w *world, d time.Duration) {
			w.primary().Pause(d)
			w.standby().Restart()
		},
	} {
		for _, d := range []time.Duration{20 * second, time.Minute, 290 * second} {
			t.Run(fmt.Sprint(name, " for ", d), func(t *testing.T) {
				seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
					f := w.busy()
					silence(w, d)
					w.Run(d)
					return w.goesOn(f)
				})
			})
		}
	}
}

func TestAPauseOfBothExitsDoesNotShortenTheFiveMinutes(t *testing.T) {
	testkit.Slow(t)
	for _, d := range []struct{ pause, outage time.Duration }{{time.Minute, 260 * second}, {100 * second, 295 * second}, {200 * second, 280 * second}} {
		t.Run(fmt.Sprint(d), func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
				f := w.busy()
				w.outageAfter(d.pause, d.outage, sim.Exit.Pause)
				return w.goesOn(f)
			})
		})
	}
}

func TestADropOfTheLinkInAPauseOfBothExitsDoesNotShortenTheFiveMinutes(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		for _, x := range w.Exits {
			x.Pause(90 * second)
		}
		w.Run(10 * second)
		w.fault("blackout for=5s")
		w.Run(75 * second)
		w.fault("blackout for=270s")
		w.Run(280 * second)
		return w.goesOn(f)
	})
}

func TestALinkThatFlapsDoesNotKeepStreamsWaitingForEver(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, "clean", 1)
	f := w.busy()
	for _, x := range w.Exits {
		x.Pause(time.Hour)
	}
	for range 12 {
		w.Run(50 * second)
		w.fault("blackout for=10s")
		w.Run(10 * second)
	}
	if !f.done() {
		t.Error("the stream still waits")
	}
}

func TestAPauseOfBothExitsGivesNoMoreThanFiveMinutes(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.outageAfter(time.Minute, 306*second, sim.Exit.Pause)
		took := w.until(time.Minute, "the stream's end", f.done)
		w.expect(report.SessionExpired, 1)
		return took
	})
}

// The dials for the deadline that runs from the exit's last word must leave some for the later one.
func TestAShortPauseOfBothExitsDoesNotShortenTheFiveMinutes(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.busy()
	w.outageAfter(20*second, 290*second, sim.Exit.Pause)
	w.goesOn(f)
}

func TestACutBetweenRelaysAndExitsDoesNotShortenTheFiveMinutes(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.busy()
	w.outageAfter(time.Minute, 260*second, sim.Exit.PartFromRelays)
	w.goesOn(f)
}

func TestNoSilenceOfTheExitsShortensTheFiveMinutes(t *testing.T) {
	testkit.Slow(t)
	for name, harm := range map[string]func(sim.Exit, time.Duration){"pause": sim.Exit.Pause, "cut": sim.Exit.PartFromRelays} {
		for _, network := range []string{"clean", "clean,block-udp=true"} {
			for _, d := range []time.Duration{9 * second, 12 * second, 40 * second, 280 * second} {
				t.Run(fmt.Sprint(name, " ", network, " ", d), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, network, 1)
					f := w.busy()
					w.After(d+100*second, w.Rebind)
					w.outageAfter(d, 299*second, harm)
					w.goesOn(f)
				})
			}
		}
	}
}

// The client has already dated its wait from the exit's last word, and must date it again, however little later.
func TestAnOutageThatBeginsEarlyInACutHasItsFiveMinutes(t *testing.T) {
	testkit.Slow(t)
	cuts := []time.Duration{11500 * time.Millisecond}
	for cut := 5250 * time.Millisecond; testkit.IsLong() && cut < 20*second; cut += 500 * time.Millisecond {
		cuts = append(cuts, cut)
	}
	for _, cut := range cuts {
		for name, harm := range map[string]func(sim.Exit, time.Duration){"pause": sim.Exit.Pause, "cut": sim.Exit.PartFromRelays} {
			t.Run(fmt.Sprint(name, " ", cut), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, "clean,block-udp=true", 1)
				f := w.busy()
				w.After(cut+100*second, w.Rebind)
				w.outageAfter(cut, 299*second, harm)
				w.goesOn(f)
			})
		}
	}
}

func TestACutOfItsOwnRelaysDoesNotShortenASessionsFiveMinutes(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.fault(fmt.Sprint("burn relay=", w.Relays()[0])) // the only one that is not cut off
		for _, x := range w.Exits {
			for _, relay := range w.Relays()[1:12] {
				x.CutOffFor(relay, time.Minute)
			}
		}
		w.Run(55 * second)
		w.fault("blackout for=280s")
		w.Run(290 * second)
		return w.goesOn(f)
	})
}

// The promised dials take half of the gate here, and the other half must go to the earlier deadline.
func TestTheCallForALaterDeadlineLeavesOneForTheEarlier(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.After(150*second, w.Rebind)
		w.outageAfter(40*second, 259*second, sim.Exit.Pause)
		if w.count(report.SessionResumed) == 0 {
			w.t.Error("it has not resumed within 305 s of the exit's last word")
		}
		return w.goesOn(f)
	})
}

func TestACutGivesNoMoreThanFiveMinutes(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.outageAfter(time.Minute, 306*second, sim.Exit.PartFromRelays)
		took := w.until(time.Minute, "the stream's end", f.done)
		w.expect(report.SessionExpired, 1)
		return took
	})
}

// The exit has seen just what it would have if the client had kept its carriers until the cut's end.
func TestDestinationsCloseFiveMinutesAfterACutThatHidAnOutage(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, "clean", 1)
	f := w.busy()
	for _, x := range w.Exits {
		x.PartFromRelays(time.Minute)
	}
	w.fault("blackout for=400s")
	w.until(time.Minute+closesAfterSilence, "close", f.Closed)
}

// outageAfter begins an outage 5 s before the end of a fault of all exits, and runs until 10 s after it.
func (w *world) outageAfter(fault, outage time.Duration, harm func(sim.Exit, time.Duration)) {
	for _, x := range w.Exits {
		harm(x, fault)
	}
	w.Run(fault - 5*second)
	w.fault(fmt.Sprint("blackout for=", outage))
	w.Run(outage + 10*second)
}

func TestNewStreamsDoNotWaitForExitsThatAreCutOff(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		old := w.busy()
		w.standby().Sever(time.Minute)
		w.primary().Sever(time.Minute)
		w.Run(4 * second)
		took := w.mustFetch(100_000, 15*second) // made before the second session is
		w.expectState(report.Connected)
		w.Run(56*second - took)
		w.goesOn(old)
		old.Abort()
		w.until(5*second, "the end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
		return took
	})
}

func TestAStandbyThatIsLongPausedStillTakesOver(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		w.standby().Pause(2 * time.Minute)
		w.primary().Crash()
		w.Run(40 * second)
		w.mustFetch(1000, 5*second)
		took := w.until(90*second, "failover", func() bool { return w.count(report.Failover) > 0 })
		w.expect(report.SessionLost, 0)
		return took
	})
}

func TestAWelcomeThatWaitedOutASleepStartsNoSession(t *testing.T) {
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		f := w.fetch(1000)
		w.until(5*second, "carrier", func() bool { return w.count(report.CarrierUp) > 0 })
		w.Run(second / 50)
		w.Suspend()
		w.Run(10 * second)
		for _, x := range w.Exits {
			x.Restart()
		}
		w.Run(10 * second)
		w.Resume()
		w.finish(f, 5*second)
		w.expect(report.SessionLost, 0)
		return 0
	})
}

// TCP delivers it when the link returns, long after the exit has forgotten the request.
func TestAWelcomeThatWaitedOutAnOutageStartsNoSession(t *testing.T) {
	for _, outage := range []time.Duration{time.Minute, 310 * second} {
		w := newWorld(t, "clean,block-udp=true", 1)
		f := w.fetch(1000)
		w.until(5*second, "carrier", func() bool { return w.count(report.CarrierUp) > 0 })
		w.Run(second / 25)
		w.fault(fmt.Sprint("blackout for=", outage))
		w.finish(f, outage+5*second)
		w.expect(report.SessionStarted, 1)
	}
}

// By then another session has the new streams, and only one carrier may be speaking.
func TestAPrimaryThatReturnsWithItsStandbyIsNotLeftByChance(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(seedCount(30)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, "lossy,rate=1M,loss=40%", seed)
			w.Run(70 * second)
			f := w.fetch(endless)
			w.Run(2 * second)
			w.standby().PartFromRelays(time.Minute)
			w.primary().PartFromRelays(time.Minute)
			w.Run(time.Minute)
			w.goesOn(f)
		})
	}
}

func TestAStandbyThatDiesWhileItIsAwaitedEndsTheWait(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		standby := w.standby()
		standby.Pause(time.Hour)
		w.primary().Crash()
		w.Run(40 * second)
		w.expect(report.SessionLost, 0)
		standby.Crash()
		return w.until(20*second, "session_lost", func() bool { return w.count(report.SessionLost) > 0 })
	})
}

func TestTheWaitEndsThoughItsWitnessHasDiedToo(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		standby := w.standby()
		standby.Pause(time.Hour)
		w.primary().Crash()
		w.until(time.Minute, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		w.Run(3 * second)
		w.primary().Crash() // the second session's
		w.Run(3 * second)
		standby.Crash()
		return w.until(time.Minute, "session_lost", func() bool {
			return slices.ContainsFunc(w.Events, func(e report.Event) bool { return e.Name == report.SessionLost && e.Draining })
		})
	})
}

func TestAClientWithAllTheSessionsThatItMayHaveStillFailsOver(t *testing.T) {
	testkit.Long(t)
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		x := w.settle().primary()
		for w.Pilot.Sessions() < join.Slots/2 {
			w.fetch(quiet)
			w.Run(second)
			started := w.count(report.SessionStarted)
			w.Pilot.Upgraded(w.Clock(), x.Card())
			w.Drive()
			w.until(5*second, "another session", func() bool { return w.count(report.SessionStarted) > started })
		}
		w.Run(2 * second)
		w.primary().Crash()
		return w.mustFetch(1000, 5*second)
	})
}

// alone kills every exit but the primary, and returns that one.
func (w *world) alone() sim.Exit {
	primary := w.settle().primary()
	for _, x := range w.Exits {
		if x != primary {
			x.Crash()
		}
	}
	w.Run(5 * second)
	w.expectState(report.NoStandby)
	return primary
}

func TestADrainingSessionWaitsForNoConfirmThatCannotCome(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		x := w.alone()
		w.mustFetch(1000, 5*second)
		w.Pilot.Upgraded(w.Clock(), x.Card())
		w.Drive()
		w.until(5*second, "a second session", func() bool { return w.count(report.SessionStarted) == 2 })
		took := w.until(20*second, "end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
		w.expect(report.StreamReset, 0)
		return took
	})
}

func TestASessionThatOutlastsItsNoticeStillSaysThatItHasNoStandby(t *testing.T) {
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		x := w.settle().primary()
		w.fetch(endless)
		w.Run(2 * second)
		x.Drain()
		for _, other := range w.Exits {
			if other != x {
				other.Crash()
			}
		}
		w.until(5*second, "the notice", func() bool { return w.Pilot.Sessions() == 2 })
		w.Run(20 * second)
		w.expectState(report.NoStandby)
		return 0
	})
}

func TestAnExpiryIsExactForAStreamThatTheExitNeverHeardOf(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		w.fault("blackout for=320s")
		f := &fetch{Conn: testkit.Must(w.Connect())}
		f.App.Send(1000) // before the outage shows
		w.Run(320 * second)
		took := w.until(40*second, "its end", f.done)
		if f.reason() != "expired" || !f.App.Err.UpExact || f.App.Err.UpDelivered != 0 {
			w.t.Errorf("the stream ended with %+v", f.err())
		}
		return took
	})
}
