package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
)

// The dials of a client's start take four of the six places for its first minute.

// killedAfterAChange restarts a young client that long after a change of address of which it has heard nothing.
func (w *world) killedAfterAChange(d time.Duration) time.Duration {
	w.fetch(endless)
	w.Run(15 * second)
	w.fault(fmt.Sprint("blackout dir=down for=", d))
	w.Rebind()
	w.Run(d)
	w.Restart()
	w.Run(time.Minute)
	return 0
}

func TestAChangeOfAddressJustBeforeAKillKeepsTheLimit(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration { return w.killedAfterAChange(2 * second) })
}

// The next process learns of the change only from its first dial. After five dials none is promised, so it waits.
func TestAChangeOfAddressInTheMomentBeforeAKillKeepsTheLimit(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(6 * second)
		for _, l := range w.Pilot.Links()[:3] { // so that it makes a fifth dial
			w.DrainRelay(l.Addr())
		}
		w.SlowDisk = 1500 * time.Millisecond // a dial within a second of the moved flow is excused
		return w.killedAfterAChange(300 * time.Millisecond)
	})
}

func TestASilenceThatHasEndedDelaysNoRestart(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(15 * second)
		w.fault("blackout for=1200ms")
		w.Run(4 * second)
		w.Restart()
		return w.mustFetch(1000, 2*second)
	})
}

func TestAYoungIdleClientIsBackSoonAfterAShortOutage(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.Run(15 * second)
		w.lull()
		sent := w.Sent()
		w.fault("blackout")
		w.until(30*second, "keep-alive", func() bool { return w.Sent() > sent })
		w.fault("blackout for=10s")
		w.Run(10 * second)
		return w.mustFetch(1000, 5*second)
	})
}

// The budget has no place in which to ask the healthy one blindly, but its relay says that it is overdue.
func TestAYoungIdleClientKeepsACarrierBesideSilentOnes(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.Run(15 * second)
		for _, l := range w.Pilot.Links()[:3] {
			w.fault(fmt.Sprint("burn relay=", l.Addr()))
		}
		w.Run(70 * second)
		return 0
	})
}

// What still comes down must not keep its carriers waiting for their turns, which the gate holds up.
func TestAYoungIdleClientDialsWithin30sOfLosingTheWayUp(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.Run(4 * second)
		w.fetch(quiet)
		w.Run(32 * second)
		w.fault("blackout dir=up")
		w.Run(6 * second)
		w.standby().Kill() // of which the exit tells it
		w.Run(40 * second)
		return 0
	})
}

func TestAMovedFirstDialIsCountedAfterAKill(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(25 * time.Millisecond)
		w.Rebind()
		w.Run(18 * second)
		w.fault("freeze") // which draws a fifth dial
		w.Run(9 * second)
		w.Restart()
		w.Run(time.Minute)
		return 0
	})
}

func TestAMovedFirstDialThatWasNeverAnsweredIsCountedAfterAKill(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fault("blackout dir=down for=1250ms")
		w.fetch(1000)
		w.Run(100 * time.Millisecond)
		w.Rebind()
		w.Run(10 * second)
		w.fault("freeze") // which draws a fifth dial
		w.mustFetch(1000, 10*second)
		w.expect(report.Dial, 5)
		w.Run(12 * second) // flows in use would hold the next process back as well
		w.Restart()
		w.Run(time.Minute)
		return 0
	})
}

func TestAClientWhoseFirstRelayIsBlockedRestartsAtOnce(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(time.Millisecond)
		w.fault(fmt.Sprint("burn relay=", w.Pilot.Links()[0].Addr()))
		w.Run(w.between(8*second, 50*second))
		w.Restart()
		return w.mustFetch(1000, second)
	})
}

// Four dials and the repeats of two, which no relay can vouch for, may have been six flows.
func TestAClientWhoseFirstRelayIsBlockedRestartsAtOnceOnALossyLink(t *testing.T) {
	testkit.KnownIssue(t, missedGoal+"|"+dialInDoubt, "on a lossy link, a client whose first two dials both had to repeat themselves and that restarts in its first minute can wait out that minute")
	t.Parallel()
	runs, late := seedCount(16), 0
	for seed := range uint64(runs) {
		w := newWorld(t, "lossy", seed)
		w.fetch(endless)
		w.Run(time.Millisecond)
		w.fault(fmt.Sprint("burn relay=", w.Pilot.Links()[0].Addr()))
		w.Run(20 * second)
		w.doubt = check.Restarted
		w.Restart()
		if w.fetchLate(10*second, 45*second) > 10*second {
			late++
		}
	}
	expectRare(t, late, runs, 0.35)
}

// Its one carrier is its fifth dial, so the outage is promised none, and the last place is for the answer.
func TestAYoungClientThatRestartedIsBackSoonAfterAShortOutage(t *testing.T) {
	for _, size := range []int{1000, 10_000, 100_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
				w.mustFetch(1000, 5*second)
				w.Run(w.between(2*second, 12*second))
				w.Restart()
				w.mustFetch(size, 5*second)
				w.Run(3 * second)
				w.fault("blackout for=8s")
				f := w.fetch(1000)
				w.Run(8 * second)
				return w.finish(f, 3*second)
			})
		})
	}
}

// It cannot tell that from the story above until a short outage would be over.
func TestAYoungClientThatRestartedSpendsItsLastDialIfItsRelayIsBlocked(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.mustFetch(1000, 5*second)
		w.Run(5 * second)
		w.Restart()
		w.mustFetch(1000, 5*second)
		w.Run(3 * second)
		w.fault(fmt.Sprint("burn relay=", w.Pilot.Links()[0].Addr()))
		return w.mustFetch(1000, 25*second)
	})
}

// A long dial over TCP would take three places, and leave none for another relay.
func TestAClientThatRestartsOverTCPSoonLeavesABlockedRelay(t *testing.T) {
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		w.Run(4 * time.Minute)
		for _, l := range w.Pilot.Links()[1:] {
			w.Pilot.CloseLink(w.Clock(), l) // so that it dials
		}
		w.fetch(endless)
		dials := len(w.Dials)
		w.until(time.Minute, "three dials", func() bool { return len(w.Dials) == dials+3 })
		w.Run(900 * time.Millisecond)
		w.Restart()
		w.until(2*second, "dial", func() bool { return len(w.Pilot.Links()) > 0 })
		w.fault(fmt.Sprint("burn relay=", w.Pilot.Links()[0].Addr()))
		return w.mustFetch(1000, 3*second)
	})
}
