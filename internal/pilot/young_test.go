package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// The dials of a client's start take four of the six places for its first minute.

// The next process learns of the change only from its first dial.
func TestAChangeOfAddressJustBeforeAKillKeepsTheLimit(t *testing.T) {
	testkit.KnownIssue(t, "a change of address in the last 3 s before a kill can make the next process's first dial a seventh flow")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(15 * second)
		w.fault("blackout dir=down for=2s")
		w.Rebind()
		w.Run(2 * second)
		w.Restart()
		w.Run(time.Minute)
		return 0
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

// What still comes down keeps its silent carriers waiting for their turns, which the gate holds up.
func TestAYoungIdleClientDialsWithin30sOfLosingTheWayUp(t *testing.T) {
	testkit.KnownIssue(t, "an idle client in its first minute can dial up to 3 s late when only the way up is shut")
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
