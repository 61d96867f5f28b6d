package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// movesAfterTwoChanges has a NAT change the address twice, gap apart, at the end of a blackout of d. The machine then changes network.
func (w *world) movesAfterTwoChanges(d, gap, then time.Duration) {
	w.fault(fmt.Sprint("blackout for=", d))
	w.Run(d - gap - second)
	w.Rebind()
	w.Run(gap)
	w.Rebind()
	w.Run(then)
	w.Move()
	w.Run(10 * second)
}

func TestAChangeOfNetworkDoesNotExplainAnEarlierChangeOfAddress(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(63 * second)
		w.movesAfterTwoChanges(61900*time.Millisecond, 9500*time.Millisecond, 13*second)
		return 0
	})
}

func TestAForgottenFlowThatMovesTwiceKeepsTheLimit(t *testing.T) {
	testkit.KnownIssue(t, "two changes of address in one outage can make the first dial of the next a seventh flow")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(29500 * time.Millisecond)
		w.movesAfterTwoChanges(75*second, 7*second, 7*second)
		return 0
	})
}
