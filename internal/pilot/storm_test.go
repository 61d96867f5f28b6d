package pilot_test

import (
	"fmt"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// These are the sessions that come back last in a storm; see journal/the-storms-tail.md.

func TestAYoungClientGetsPastOneMoreBlockedRelay(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "a client that loses its relays in its first minute waits 30 s with a dial left, if its next dial goes unanswered")
	w := newWorld(t, "clean", 1)
	w.mustFetch(1000, 5*second)
	w.Run(15 * second)
	w.expect(report.Dial, 4)
	for _, c := range w.status().Carriers {
		w.fault("burn relay=" + c.Relay)
	}
	// Whichever relay it tries next is blocked too.
	w.fault("blackout for=5s")
	w.fetchLate(10*second, 35*second)
}

func TestAClientWithFewGoodRelaysKeepsADialForTheirLoss(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "a client with only one relay that does not freeze spends its second minute's dials too, and waits for the next if that relay is then blocked")
	w := newWorld(t, "clean,freeze=100%", 1)
	w.until(second, "a dial", func() bool { return len(w.status().Carriers) > 0 })
	good := w.status().Carriers[0].Relay
	w.fault(fmt.Sprintf("set relay.%s.freeze=false", good))
	for w.Clock() < 85*second {
		w.mustFetch(1000, 5*second)
		w.Run(5 * second)
	}
	w.fault("burn relay=" + good)
	w.fetchLate(10*second, 45*second) // a relay that freezes would pass so little
}
