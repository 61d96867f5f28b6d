package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// Its handshake would go on repeating, on a flow that a NAT could move and no gate counts.
func TestAnOutageClosesACarrierThatItsRelayHasYetToAccept(t *testing.T) {
	seeds(t, "clean,rtt=300ms", func(t *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.until(10*second, "third carrier", func() bool { return w.count(report.CarrierUp) == 3 })
		w.fault("blackout for=10s")
		young := w.Pilot.Links()[2]
		w.until(4*second, "outage", func() bool { return w.count(report.CarrierAbandoned) == 3 })
		if w.Run(10 * time.Millisecond); young.State() != report.Gone {
			t.Errorf("the carrier is %s", young.State())
		}
		w.Run(3 * second)
		w.Rebind()
		return w.mustFetch(1000, time.Minute)
	})
}

func TestADialThatAsksAgainForAPartIsNotTwoFlowsInASecond(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.busy()
		flows := len(w.Dials)
		w.PartLost = true
		w.Move()
		w.until(10*second, "dial", func() bool { return len(w.Dials) > flows })
		w.Run(200 * time.Millisecond)
		w.Rebind()
		w.Run(10 * second)
		return 0
	})
}
