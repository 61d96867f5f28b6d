package pilot_test

import (
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// Four SYNs of its last two dials over TCP come after the outage, and each would be answered half of the time.
func TestALossyLastCallInAMixedNetworkMostlyOutlastsALongOutageThatTakesUDP(t *testing.T) {
	testkit.Slow(t)
	seldom(t, "lossy", 50, testkit.Odds{Known: 0.1, Worse: 0.25}, func(w *world) bool {
		w.withCDN()
		w.fault("blackout for=297s")
		w.fault("set block-udp=true")
		w.Run(310 * second)
		return w.count(report.SessionResumed) > 0
	})
}
