package dial

import (
	"slices"
	"testing"
	"time"
)

func TestAnInheritedCountHoldsAPromisedDialBackOnlyUntilAnOutage(t *testing.T) {
	ages := slices.Repeat([]time.Duration{10 * time.Second}, Limit)
	g := Count{Ages: ages, Inherited: ages[:3]}.Restore(0, 0)
	if g = g.Count(0).Restore(0, 0); g.room(0) == 0 {
		t.Error("there is room while no outage excuses those flows")
	}
	b := NewBudget(0, g, func() {})
	b.Abandoned(0, new(Flow))
	if g = b.Certain(); g.room(0) != 0 || g.Free(0) != 0 {
		t.Errorf("in an outage there is room at %v, and %d places are free", g.room(0), g.Free(0))
	}
}

// Four dials and two unseen moves are six flows, so even a promised dial would be a seventh.
func TestARestartWaitsForAFlowThatMayHaveMovedTwice(t *testing.T) {
	b, flows, now := working(4)
	first := flows[0].Opened()
	for range 5 {
		now += time.Second
		b.Sent(now, flows[0])
	}
	next := NewBudget(now, b.Count(now).Restore(now, 0), func() {})
	if at := next.Opens(now, Need{Since: now}); at < first+time.Minute {
		t.Errorf("it may dial %v after the first of the six", at-first)
	}
}
