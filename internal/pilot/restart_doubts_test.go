package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// No relay can vouch for a flow that never had a pong, and it sent for long enough to be moved twice.
func TestTwoChangesOfAddressBesideASilentFirstCarrierKeepTheLimitAfterARestart(t *testing.T) {
	t.Parallel()
	for at := 150 * time.Millisecond; at < 1500*time.Millisecond; at += 300 * time.Millisecond {
		for gap := 400 * time.Millisecond; gap < 4*second; gap += 800 * time.Millisecond {
			t.Run(fmt.Sprint(at, " ", gap), func(t *testing.T) {
				w := newWorld(t, "clean", 0)
				w.open = "recovery.steady"
				w.After(at, w.Rebind)
				w.After(at+gap, w.Rebind)
				w.losesItsFirstCarrier()
				w.Restart()
				w.Run(time.Minute)
			})
		}
	}
}

// One change moves the flow that never had a pong, and the others with it.
func TestOneChangeOfAddressBesideSuchACarrierKeepsTheLimitAfterARestart(t *testing.T) {
	for at := 100 * time.Millisecond; at < 8*second; at += 700 * time.Millisecond {
		t.Run(at.String(), func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
				w.open = "recovery.steady"
				w.After(at, w.Rebind)
				w.losesItsFirstCarrier()
				w.Restart()
				w.Run(time.Minute)
				return 0
			})
		})
	}
}

// losesItsFirstCarrier has a new client's first relay fall silent just after the handshake.
func (w *world) losesItsFirstCarrier() {
	w.fetch(endless)
	w.Run(77 * time.Millisecond)
	w.fault("freeze dir=up")
	w.Run(10 * second)
	w.expect(report.SessionStarted, 1)
}
