package gossip

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/usage"
)

func TestASpentQuotaIsStoredAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	e, account := r.startFleet(2)[0], fleet.Account{ID: 7, QuotaMB: 1}
	e.Usage().Count(time.Now(), account, account.Quota(), 0)
	r.await("the file has the use", func() bool {
		var afterACrash usage.Meter
		return afterACrash.Load(time.Now(), e.dir) == nil && afterACrash.Used(time.Now(), account.ID) == account.Quota()
	})
}

func TestAnExitThatRestartsGetsItsCountsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits, account := r.startFleet(2), fleet.Account{ID: 7, QuotaMB: 10}
	for life := uint64(1); life <= 3; life++ {
		exits[0].Usage().Count(time.Now(), account, 1000, 0)
		r.awaitAll(exits, "both know of all the use", func(e *exit) bool { return e.Usage().Used(time.Now(), account.ID) == life*1000 })
		exits[0].kill()
		exits[0] = r.startExit(exits[0].node, "")
		r.await("it has its count", func() bool { return exits[0].Usage().Used(time.Now(), account.ID) == life*1000 })
	}
	if sums, _ := testkit.Must(operator.New(r.Authority)).Usage(t.Context()); sums[account.ID].Month != 3000 {
		t.Errorf("the operator is told %+v", sums)
	}
}

// What the others have heard may include bytes that the older process has yet to hand over.
func TestASuccessorTakesNoCountsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	node, keeper := r.add(fleet.RoleExit), r.add(fleet.RoleExit)
	e, client := r.startExit(node, ""), directory.NewClient(keeper.Identity, keeper.Addr().Addr(), *node.Record.Exit)
	defer client.Close()
	e.Inherit(Estate{})
	var older usage.Meter
	older.Count(time.Now(), fleet.Account{ID: 7}, 1000, 0)
	diverted := older.Select(time.Now(), []fleet.AccountID{7})
	testkit.Check(t, client.ReturnCounts(t.Context(), []usage.Packed{diverted}))
	if e.Usage().Add(time.Now(), diverted); e.Usage().Used(time.Now(), 7) != 1000 {
		t.Errorf("used %d", e.Usage().Used(time.Now(), 7))
	}
}
