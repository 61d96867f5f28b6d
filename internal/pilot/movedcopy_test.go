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

// restartBothExits restarts the standby and, 7 s later, the primary. It returns the other exits, of which one has the copy.
func (w *world) restartBothExits() (others []sim.Exit) {
	primary, standby := w.primary(), w.standby()
	standby.Crash()
	w.Run(w.between(second, 5*second))
	standby.Restart()
	w.Run(7 * second)
	primary.Restart()
	for _, x := range w.Exits {
		if x != primary && x != standby {
			others = append(others, x)
		}
	}
	return others
}

func TestACopyThatMovedUnannouncedIsAwaitedAtASilentExit(t *testing.T) {
	testkit.Slow(t)
	for name, silence := range map[string]func(sim.Exit, time.Duration){
		"running": func(sim.Exit, time.Duration) {}, "paused": sim.Exit.Pause, "parted from the relays": sim.Exit.PartFromRelays,
	} {
		for _, network := range []string{"clean", "lossy"} {
			for _, cutOff := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %s, cut off: %v", name, network, cutOff), func(t *testing.T) {
					seeds(t, network, func(_ *testing.T, w *world) time.Duration {
						if w.Run(80 * second); cutOff {
							w.fault("blackout for=15s")
						}
						for _, x := range w.restartBothExits() {
							silence(x, 45*second)
						}
						w.Run(10 * second)
						defer w.expect(report.SessionLost, 0)
						return w.mustFetch(1000, 2*time.Minute)
					})
				})
			}
		}
	}
}

func TestACopyThatMovedUnannouncedIsAwaitedBehindAFirewall(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(3) {
		w := newWorld(t, "clean", seed)
		w.busy()
		w.fault("blackout for=15s")
		for _, x := range w.restartBothExits() {
			x.Firewall(45 * second)
		}
		w.Run(2 * time.Minute)
		w.expect(report.SessionLost, 0)
	}
}

func TestACopyIsNotAwaitedAtExitsThatWereSeenToDie(t *testing.T) {
	// After two seconds the copy may have been deposited with an exit that lives on.
	for gap, deposited := range map[time.Duration]bool{second: false, 2 * second: true} {
		t.Run(gap.String(), func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
				w.busy()
				w.fault("blackout for=15s")
				others := w.restartBothExits()
				w.Run(gap)
				for _, x := range others {
					x.Crash()
				}
				return w.until(45*second, "outcome", func() bool {
					return w.count(report.SessionLost) == 1 || deposited && w.count(report.Failover) == 1
				})
			})
		})
	}
}

func TestStreamsThatDiedWithThePrimaryDoNotWaitForACopyThatMayHaveMoved(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.busy()
		w.fault("blackout for=15s")
		for _, x := range w.restartBothExits() {
			x.Kill()
		}
		took := w.until(30*second, "reset", f.done)
		w.mustFetch(1000, 10*second)
		w.until(6*time.Minute, "loss", func() bool { return w.count(report.SessionLost) == 1 })
		return took
	})
}

func TestASessionOutlivesOneCrashAfterAnotherInItsClientsOutage(t *testing.T) {
	for name, crash := range map[string]func(sim.Exit){"crash": sim.Exit.Crash, "power loss": sim.Exit.Kill, "restart": sim.Exit.Restart} {
		t.Run(name, func(t *testing.T) {
			seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
				w.busy()
				victims := []sim.Exit{w.primary(), w.standby()}
				for _, x := range w.Exits {
					if len(victims) < len(w.Exits)-1 && !slices.Contains(victims, x) {
						victims = append(victims, x)
					}
				}
				w.fault("blackout for=90s")
				for _, x := range victims {
					crash(x)
					w.Run(w.between(8*second, 20*second))
				}
				defer w.expect(report.SessionLost, 0)
				return w.until(3*time.Minute, "failover", func() bool { return w.count(report.Failover) == 1 })
			})
		})
	}
}

func TestTwoExitsThatCrashInTurnKeepAnAbsentClientsSession(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount(3)) {
		w := newWorld(t, "lossy", seed)
		w.busy()
		primary, standby := w.primary(), w.standby()
		for _, x := range w.Exits {
			if x != primary && x != standby {
				x.Crash()
			}
		}
		w.fault("blackout for=60s")
		primary.Restart()
		w.Run(15 * second)
		standby.Crash()
		w.until(2*time.Minute, "failover", func() bool { return w.count(report.Failover) == 1 })
		w.mustFetch(1000, 10*second)
		w.expect(report.SessionLost, 0)
	}
}

// outlivesTwoCrashes crashes the primary in the client's outage, and after a gap the standby.
func (w *world) outlivesTwoCrashes(crash func(sim.Exit), gap time.Duration) {
	primary, standby := w.primary(), w.standby()
	w.fault("blackout for=30s")
	crash(primary)
	w.Run(gap)
	standby.Crash()
	w.until(2*time.Minute, "outcome", func() bool { return w.count(report.Failover)+w.count(report.SessionLost) > 0 })
	w.expect(report.SessionLost, 0)
	w.mustFetch(1000, 5*second)
}

func TestAnAbsentClientsSessionOutlivesTwoCrashesASecondApart(t *testing.T) {
	testkit.KnownLimit(t, `^1 session_lost events`, "a session is lost if both its exits crash within about 3 s while its client is away")
	w := newWorld(t, "clean", 1)
	w.busy()
	w.outlivesTwoCrashes(sim.Exit.Crash, second)
}

func TestACopyIsNotPassedOnToAnExitOfAnEarlierRelease(t *testing.T) {
	testkit.KnownLimit(t, `^1 session_lost events`, "until all exits are upgraded, an absent client's session can be lost if both its exits crash in turn")
	for seed := range uint64(6) {
		w := newWorld(t, "clean", seed)
		w.busy()
		for _, x := range w.Exits {
			if x != w.primary() && x != w.standby() {
				x.IgnoreDeposits()
			}
		}
		w.outlivesTwoCrashes(sim.Exit.Restart, 15*second)
	}
}
