package tls

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// The link loses 25% throughout, but for the few segments that go before the repeats begin.
func TestADipDuringRepeatsDoesNotMakeALossyLinkAPolicer(t *testing.T) {
	for _, lucky := range []float64{1, 40} {
		var m lossMeter
		m.count(testRTT, tally{delivered: lucky}, testRTT, true)
		for now := time.Second; now < 4*time.Second; now += testRTT {
			if m.repeatedAt = now; now == 2*time.Second {
				m.dip(now, dipRounds*testRTT)
			}
			light := now < 2*time.Second
			if m.count(now, tally{since: now - testRTT, delivered: 30, lost: 10}, testRTT, light) && !light && m.judge(now, testRTT, false) < 1 {
				t.Fatalf("after %v lucky segments, the window was cut at %v", lucky, now)
			}
		}
	}
}

// Three carriers' first windows overrun the policer, so each loses half even of its short flights.
func TestAnOverrunPolicerIsNotTakenForTheLinksLoss(t *testing.T) {
	testkit.KnownIssue(t, `the window has not been cut`, "on tls, a load far above what a policer passes can send half as much again")
	var m lossMeter
	for now := time.Second; now < 4*time.Second; now += testRTT {
		light := now < 2*time.Second
		if m.count(now, tally{since: now - testRTT, delivered: 15, lost: 15}, testRTT, light) && !light && m.judge(now, testRTT, false) < 1 {
			return
		}
	}
	t.Error("after 2 s at its limit, the window has not been cut")
	for now := 4 * time.Second; now < 6*time.Second; now += testRTT {
		if m.count(now, tally{since: now - testRTT, delivered: 10, lost: 30}, testRTT, false) && m.judge(now, testRTT, false) < 1 {
			return
		}
	}
	t.Error("it even goes on sending four times what passes")
}
