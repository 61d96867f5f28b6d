package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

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
