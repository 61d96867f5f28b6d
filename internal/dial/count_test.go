package dial

import (
	"slices"
	"testing"
	"time"
)

func TestHearsayHoldsAPromisedDialBackOnlyUntilAnOutage(t *testing.T) {
	ages := slices.Repeat([]time.Duration{10 * time.Second}, Limit)
	g := Count{Ages: ages, Hearsay: ages[:3]}.Restore(0, 0)
	if g = g.Count(0).Restore(0, 0); g.Room(0) == 0 {
		t.Error("there is room while no outage excuses those flows")
	}
	if g.Overlook(); g.Room(0) != 0 || g.Free(0) != 0 {
		t.Errorf("in an outage there is room at %v, and %d places are free", g.Room(0), g.Free(0))
	}
}
