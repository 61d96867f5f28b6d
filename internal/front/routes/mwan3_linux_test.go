package routes

import (
	"slices"
	"testing"
)

func TestTheOwnerOfARouterWithMwan3IsToldOfItsPings(t *testing.T) {
	for _, runs := range []bool{false, true} {
		m := newRouter()
		m.hasMwan3 = runs
		if advice := plan(nil, *m).advice; slices.Contains(advice, mwan3Advice) != runs {
			t.Errorf("mwan3 runs: %v, and the advice is %q", runs, advice)
		}
	}
}
