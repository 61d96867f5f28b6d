package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
)

// An old flow that probed all through the outage might have moved twice, and no dial could follow the first that froze.
func TestWhereRelaysFreezeALongOutageLeavesRoomForThePromisedDials(t *testing.T) {
	testkit.Slow(t)
	seldom(t, "hostile,burn-every=0", 190, testkit.Odds{Known: 0.008, Worse: 0.023}, (*world).outlastsABlackoutThatMovesIt, check.Readdressed)
}

// These seeds have no excuse.
func TestALongOutageThatMovesAClientBreaksNoPromise(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(seedCount(30)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "hostile,burn-every=0", seed)
			w.busy()
			w.isMovedInALongBlackout()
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

// The story is that of the first test here. The carrier that ends the outage shows the new address, and freezes.
func TestAFirstCarrierThatFreezesAfterANewAddressIsFollowedByThePromisedDials(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, dialInDoubt+`.*recovery.(first|steady)`, "if the address changes in a long outage and the first carrier after it freezes, the client can go almost a minute without a dial")
	rarelyMisses(t, "hostile,burn-every=0", 1000, 0.008, func(w *world) {
		w.doubt = check.Readdressed
		w.outlastsABlackoutThatMovesIt()
	})
}

// outlastsABlackoutThatMovesIt reports whether the first fetch was prompt. All of a new client's first dials can freeze, which is another known issue.
func (w *world) outlastsABlackoutThatMovesIt() bool {
	w.Run(10 * second)
	first := w.mustFetch(500_000, 2*time.Minute)
	w.Run(70 * second)
	w.fetch(endless)
	w.Run(2 * second)
	w.isMovedInALongBlackout()
	return first <= 10*second
}

func (w *world) isMovedInALongBlackout() {
	w.fault("blackout for=295s")
	for _, l := range w.Pilot.Links() {
		w.fault(fmt.Sprint("burn relay=", l.Addr()))
	}
	w.Run(time.Minute)
	w.Rebind()
	w.Run(5 * time.Minute)
	w.expect(report.SessionExpired, 0)
}
