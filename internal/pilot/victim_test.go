package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

func TestTheOnlyCarrierThatWorksIsNotClosedToMakeRoom(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.fault("set block-udp=true")
		w.until(20*second, "resume", func() bool { return w.count(report.SessionResumed) == 1 })
		links := w.Pilot.Links()
		w.MoveRelay(links[len(links)-1].Addr())
		w.Run(30 * second)
		w.expect(report.SessionWaiting, 1)
		return 0
	})
}
