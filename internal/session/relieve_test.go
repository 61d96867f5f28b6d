package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/model"
)

// A newcomer's first tls carrier freezes before the exit has had a request, or with requests or replies in it.
// The time of the next join decides how long the frozen one's timeouts still have to run, so it is tried at many.
func TestAFrozenTLSCarrierHoldsNothingUpOnceTheNextHasJoined(t *testing.T) {
	t.Parallel()
	for _, headStart := range []time.Duration{0, 45 * time.Millisecond, 120 * time.Millisecond} {
		for wait := 800 * time.Millisecond; wait < 3*time.Second; wait += 200 * time.Millisecond {
			w := world(t, "clean,block-udp=true", 1)
			p := w.Connect(1)
			w.Run(300 * time.Millisecond)
			w.After(headStart, func() { fault(t, w, "freeze relay=1") })
			w.Run(0)
			var fetches model.Waits
			for range 8 {
				p.Fetch(&fetches)
			}
			w.Run(wait)
			p.Dial()
			w.Run(3 * time.Second)
			if took := fetches.Percentile(1) - wait; took > 700*time.Millisecond {
				t.Errorf("with a freeze after %v and a join after %v, the last fetch took %v more", headStart, wait, took)
			}
		}
	}
}
