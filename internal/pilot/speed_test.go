package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// The exit gives none of a video to a carrier whose relay is further away.
func TestACarrierThatTheExitPassesOverIsNotReplaced(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		video := w.settle().fetch(quiet)
		w.fault(fmt.Sprintf("set relay.%v.rtt=80ms", w.Pilot.Links()[0].Addr()))
		dials := w.count(report.Dial)
		for range 40 {
			video.Origin.Send(200_000)
			w.Run(second)
		}
		w.expect(report.Dial, dials)
		return 0
	})
}
