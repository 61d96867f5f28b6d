package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// A client that spends that carrier on its backlog can be left with no relay at all.
func TestNewRelaysArriveOnACarrierThatFreezes(t *testing.T) {
	seeds(t, "lossy,rate-down=3M", func(t *testing.T, w *world) time.Duration {
		w.Run(10 * second)
		w.fetch(1 << 30)
		w.Run(10 * second)
		w.fault("freeze")
		w.fault("set freeze=100%")
		w.fault("blackout for=70s")
		w.Run(5 * second)
		w.MoveRelay(w.Invite.Relays[0].Addr)
		for range 150 {
			w.fetch(10_000)
		}
		w.until(2*time.Minute, "resume", func() bool { return w.count(report.SessionResumed) > 0 })
		return w.until(2*second, "new list", func() bool { return w.count(report.RelaysUpdated) > 0 })
	})
}
