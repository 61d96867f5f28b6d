package gossip

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAQuotaHoldsAtExitsThatNeverServedTheAccount(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(5)
	spent, begun := fleet.Account{ID: 7, QuotaMB: 1}, fleet.Account{ID: 8, QuotaMB: 1}
	knows := func(a fleet.Account, bytes uint64) func(*exit) bool {
		return func(e *exit) bool { return e.Usage().Used(time.Now(), a.ID) == bytes }
	}
	exits[0].Usage().Count(time.Now(), begun, 900_000, 1)
	exits[0].Usage().Count(time.Now(), spent, spent.Quota(), 1)
	r.awaitAll(exits, "all know that one is spent", knows(spent, spent.Quota()))

	exits[0].kill()
	for _, e := range exits[1:] {
		e.Usage().Watch(time.Now(), begun)
	}
	r.awaitAll(exits[1:], "all learn of the other from its keepers", knows(begun, 900_000))
}

func TestAnExitDoesNotStartOnUseOfALaterVersion(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, statefile.Save(filepath.Join(dir, "usage.json"), 99, nil))
	m, err := Start(Config{Node: newRig(t).add(fleet.RoleExit), StateDir: dir, Log: quiet})
	if err == nil {
		m.Close()
	}
	if !errors.Is(err, statefile.ErrVersion) {
		t.Errorf("it started with %v", err)
	}
}

func TestTheLastExitGoesOnThoughItIsUpgradedAsItWakes(t *testing.T) {
	now, dead := time.Now(), []Peer{{Exit: fleet.Exit{ID: 2}}}
	old := newCatchUp(now, false)
	old.holds(now, now, 2, true)
	now = now.Add(2 * pauseGap)
	old.tick(now, dead)
	successor := newCatchUp(now, false)
	successor.inherit(now, old.ready(now), old.mayBeAlone())
	if successor.ready(now) {
		t.Error("it does not wait for the other exit at all")
	}
	if successor.tick(now.Add(silentPeerWait), dead); !successor.ready(now.Add(silentPeerWait)) {
		t.Error("it waits for ever")
	}
}
