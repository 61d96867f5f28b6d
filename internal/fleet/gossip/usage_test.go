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

func TestAVisitRenewsIdleCountsAfterARetirement(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits, account := r.startFleet(2), fleet.Account{ID: 7, QuotaMB: 10}
	home, keeper := exits[0], exits[1]
	home.Usage().Count(time.Now(), account, 1000, 0)
	held := func() bool { return len(keeper.Usage().Held(time.Now(), home.node.ID)[0]) > 0 }
	r.await("the keeper has the count", held)
	home.Usage().Watched(time.Now().Add(time.Hour)) // the account is idle from now on
	time.Sleep(2 * visitInterval)                   // for a report that is under way
	keeper.Usage().Disregard(9)
	r.await("the keeper would give it back again", held)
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

func TestANewExitInARetiredOnesFolderBeginsWithNoUse(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	old, account := r.startFleet(2)[0], fleet.Account{ID: 7, QuotaMB: 10}
	old.Usage().Count(time.Now(), account, 1000, 0)
	old.kill()
	r.setState(old.node, fleet.Retired)
	heir := r.add(fleet.RoleExit)
	for life := range uint64(2) {
		e := r.startExit(heir, old.dir)
		if used := e.Usage().Used(time.Now(), account.ID); used != life {
			t.Errorf("used %d, want %d", used, life)
		}
		e.Usage().Count(time.Now(), account, 1, 0)
		e.kill()
	}
}

func TestAKeeperThatIsNewLearnsTheUseOfIdleAccounts(t *testing.T) {
	r := newRig(t)
	home, account := r.startExit(r.add(fleet.RoleExit), ""), fleet.Account{ID: 7, QuotaMB: 10}
	home.Usage().Count(time.Now(), account, 1000, 0)
	home.Usage().Watched(time.Now().Add(time.Hour)) // it has been idle since
	keeper := r.startExit(r.add(fleet.RoleExit), "")
	r.await("the two to meet", func() bool { return keeper.livePeers() == 1 })
	time.Sleep(8 * visitInterval)
	if used := keeper.Usage().Used(time.Now(), account.ID); used != 1000 {
		t.Errorf("it knows of %d bytes", used)
	}
}

func TestAKeeperThatIsNewGivesIdleCountsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	node := r.add(fleet.RoleExit)
	home := r.startExit(node, r.usedFolder(node, true)) // no file says that the account has no quota
	keeper := r.startExit(r.add(fleet.RoleExit), "")
	r.await("the keeper has the count", func() bool { return keeper.Usage().Used(time.Now(), 7) == 1000 })
	home.kill()
	wiped := r.startExit(node, "")
	r.await("it has its count", func() bool { return wiped.Usage().Used(time.Now(), 7) == 1000 })
}

func TestAnExitThatARetirementMakesAKeeperLearnsTheUseOfIdleAccounts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits, accounts := r.startFleet(4), []fleet.AccountID{1, 2, 3, 4}
	for _, id := range accounts {
		exits[0].Usage().Count(time.Now(), fleet.Account{ID: id, QuotaMB: 10}, 1000, 0)
	}
	knows := func(n uint64) func(*exit) bool {
		return func(e *exit) bool {
			var sum uint64
			for _, id := range accounts {
				sum += e.Usage().Used(time.Now(), id)
			}
			return sum == n*1000
		}
	}
	r.awaitAll(exits[1:], "each keeps three of the four", knows(3))
	exits[0].Usage().Watched(time.Now().Add(time.Hour)) // they are idle from now on
	r.setState(exits[3].node, fleet.Retired)
	r.publish()
	r.awaitAll(exits[1:3], "those that are left keep all", knows(4))
}

func TestAnExitInAnothersFolderByMistakeDestroysNoUse(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits, account := []*exit{r.startExit(r.add(fleet.RoleExit), ""), r.startExit(r.add(fleet.RoleExit), "")}, fleet.Account{ID: 7}
	r.awaitAll(exits, "the two to meet", func(e *exit) bool { return e.livePeers() == 1 })
	for _, e := range exits {
		e.Usage().Count(time.Now(), account, 1000, 0)
		e.kill()
	}
	for i, e := range exits {
		if mistaken, err := r.tryExit(exits[1-i].node, e.dir); err == nil {
			mistaken.kill()
		}
		back := r.startExit(e.node, e.dir)
		if back.kill(); back.Usage().Used(time.Now(), account.ID) != 1000 {
			t.Errorf("exit %d has lost its table", e.node.ID)
		}
	}
}
