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

func TestOneBlockedTrialDoesNotKeepAClientOnSlowedUDP(t *testing.T) {
	seeds(t, "clean,rate-down=2M", func(_ *testing.T, w *world) time.Duration {
		download := w.settle().fetch(quiet)
		download.Origin.Send(1 << 30)
		w.Run(10 * second)
		blocked := false
		w.fault("throttle proto=udp rate=24k")
		dials := w.count(report.Dial)
		w.NoTCP = true
		return w.until(2*time.Minute, "quick carrier", func() bool {
			if n := w.count(report.Dial); n > dials {
				dials = n
				_ = w.Fault("throttle proto=udp rate=24k") // none may be left
			}
			blocked = blocked || w.count(report.DialFailed) > 0
			w.NoTCP = !blocked
			return blocked && download.App.Read > 5e6
		})
	})
}
