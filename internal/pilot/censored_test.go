package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// An old flow that probed all through the outage might have moved twice, and no dial could follow the first that froze.
func TestWhereRelaysFreezeALongOutageLeavesRoomForThePromisedDials(t *testing.T) {
	for seed := range uint64(seedCount(30)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "hostile,burn-every=0", seed)
			w.busy()
			w.fault("blackout for=295s")
			for _, l := range w.Pilot.Links() {
				w.fault(fmt.Sprint("burn relay=", l.Addr()))
			}
			w.Run(time.Minute)
			w.Rebind()
			w.Run(5 * time.Minute)
			w.expect(report.SessionExpired, 0)
		})
	}
}

// At 30% loss a dial that is answered may take ten seconds to come up.
func TestTheLastCallLeavesTimeForALossyTLSHandshake(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const runs, mostLost = 300, 8
	lost := 0
	for seed := range uint64(runs) {
		w := newWorld(t, "tcp-only", seed)
		w.fetch(endless)
		w.Run(w.between(30*second, 90*second))
		w.fault("blackout for=280s")
		w.Run(time.Minute)
		w.Move()
		w.Run(250 * second)
		if w.status().State == report.Expired || w.count(report.SessionExpired) > 0 {
			lost++
		}
	}
	if t.Logf("%d of %d sessions expired", lost, runs); lost > mostLost {
		t.Fail()
	}
}
