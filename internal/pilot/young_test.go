package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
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

// The next process learns of the change only from its first dial.
func TestAChangeOfAddressInTheMomentBeforeAKillKeepsTheLimit(t *testing.T) {
	testkit.KnownIssue(t, "a change of address in the last second or so before a kill can make the next process's first dial a seventh flow")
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
	testkit.KnownIssue(t, "an idle client in its first minute can wait up to 45 s after a short outage")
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

// The gate has no place in which to ask the healthy one.
func TestAYoungIdleClientKeepsACarrierBesideSilentOnes(t *testing.T) {
	testkit.KnownIssue(t, "an idle client in its first minute can lose a healthy carrier when two or three others fall silent")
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
		w.fetch(endless)
		w.Run(100 * time.Millisecond)
		w.Rebind()
		w.Run(10 * second)
		w.fault("set loss=20%") // which draws a fifth dial
		w.until(20*second, "fifth dial", func() bool { return w.count(report.Dial) == 5 })
		w.Run(5 * second)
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

// It spends the last place on a second quic carrier, which it needs there.
func TestAClientWhoseFirstRelayIsBlockedRestartsAtOnceOnALossyLink(t *testing.T) {
	testkit.KnownIssue(t, "on a lossy link, a client whose first dial went unanswered and that restarts in its first minute can wait out that minute")
	seeds(t, "lossy", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(time.Millisecond)
		w.fault(fmt.Sprint("burn relay=", w.Pilot.Links()[0].Addr()))
		w.Run(20 * second)
		w.Restart()
		return w.mustFetch(1000, 10*second)
	})
}
