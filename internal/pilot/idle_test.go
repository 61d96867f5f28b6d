package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/pilot"
)

// Two that fail in turn pass for an outage, before the others have been asked.
func TestAnIdleClientKeepsTheCarriersBesideTwoThatAreBlocked(t *testing.T) {
	for first := range pilot.MaxCarriers {
		for other := range first {
			t.Run(fmt.Sprint(first, other), func(t *testing.T) {
				seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
					w.settle().lull()
					links := w.Pilot.Links()
					w.fault(fmt.Sprint("burn relay=", links[first].Addr()))
					w.fault(fmt.Sprint("burn relay=", links[other].Addr()))
					w.Run(time.Minute)
					for i, l := range links {
						if i != first && i != other && l.State() == report.Gone {
							t.Errorf("carrier %d was closed", l.ID())
						}
					}
					return 0
				})
			})
		}
	}
}

// Otherwise it would send on all its flows after the outage, and a NAT would move more than the one that is excused.
func TestAnOutageJustAfterAWaitKeepsNoIdleSessionInUse(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.mustFetch(1000, second)
		w.Run(2500 * time.Millisecond)
		w.fault("blackout for=20s")
		w.until(time.Minute, "resume", func() bool { return w.count(report.SessionResumed) > 0 })
		w.Run(second)
		w.Rebind()
		flows := len(w.Dials)
		if w.Run(900 * time.Millisecond); len(w.Dials) > flows+1 {
			t.Errorf("new flows at %v", w.Dials[flows:])
		}
		w.Run(10 * second)
		return 0
	})
}

func TestAKeepAliveThatMovedJustBeforeAKillIsCounted(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		for range 2 { // which fill the gate
			w.Run(6 * second)
			w.Move()
			w.mustFetch(1000, 5*second)
		}
		w.Run(15 * second)
		w.fault("blackout")
		w.Rebind()
		flows := len(w.Dials)
		w.until(30*second, "keep-alive", func() bool { return len(w.Dials) > flows })
		w.Run(2 * second)
		w.Restart()
		w.Run(time.Minute)
		return 0
	})
}

func TestAnIdleClientReplacesRelaysThatAreCutOffAndDoesNotFlap(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.fetch(quiet)
		w.Run(70 * second)
		for _, l := range w.Pilot.Links()[1:] {
			w.primary().CutOff(l.Addr())
		}
		w.Run(3 * time.Minute)
		if waits, n := w.count(report.SessionWaiting), w.delivering(); waits > 1 || n < 4 {
			t.Errorf("the session waited %d times, and %d carriers deliver", waits, n)
		}
		return 0
	})
}
