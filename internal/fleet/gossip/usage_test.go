package gossip

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/operator"
)

// Package usage has the faults. These tests are of its calls over real connections.

var ada = fleet.Account{ID: 7, QuotaMB: 10}

func TestAnExitThatRestartsGetsItsCountsBack(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	for life := uint64(1); life <= 3; life++ {
		exits[0].Usage().Count(ada.ID, 1000, 0)
		r.awaitAll(exits, "both know of all the use", func(e *exit) bool { return e.Usage().Used(ada) == life*1000 })
		exits[0].kill()
		exits[0] = r.startExit(exits[0].node, "")
		r.await("it has its count", func() bool { return exits[0].Usage().Used(ada) == life*1000 })
	}
	if uses, _ := testkit.Must(operator.New(r.Authority)).Usage(t.Context()); uses[ada.ID].Period != 3000 {
		t.Errorf("the operator is told %+v", uses)
	}
}

func TestAQuotaHoldsAtExitsThatNeverServedTheAccount(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(5)
	exits[0].Usage().Count(ada.ID, 900_000, 1)
	exits[1].Usage().Count(ada.ID, 1, 2)
	o := testkit.Must(operator.New(r.Authority))
	if uses, _ := o.Usage(t.Context(), ada.ID); uses[ada.ID].Period != 900_001 || uses[ada.ID].Sessions != 3 {
		t.Errorf("the operator is told %+v", uses)
	}
	exits[0].kill()
	r.awaitAll(exits[1:], "all learn of it from its keepers", func(e *exit) bool { return e.Usage().Used(ada) == 900_001 })
	if uses, missed := o.Usage(t.Context()); uses[ada.ID].Total != 900_001 || len(missed) != 1 {
		t.Errorf("with an exit down, the operator is told %+v, and of %v", uses, missed)
	}
}
