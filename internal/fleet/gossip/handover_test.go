package gossip

import (
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
)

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

func TestAnExitCanBeUpgradedAsSoonAsItHasTakenOver(t *testing.T) {
	config := Config{Node: newRig(t).add(fleet.RoleExit), StateDir: t.TempDir(), Log: quiet}
	m := testkit.Must(Start(config))
	defer m.Close()
	m.stop()
	m.tasks.Wait()
	m.lendUsage() // as a successor is until it takes over

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that its tasks begin only after the next upgrade has
	ctx, stop := context.WithCancel(t.Context())
	m.run(ctx)
	m.lendUsage()
	stop()
	m.tasks.Wait()

	next, err := usage.Open(usage.Config{Dir: config.StateDir, Identity: config.Node.Identity, Fleet: usageFleet{m}, Log: quiet, Shared: true})
	testkit.Check(t, err)
	next.Abandon()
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
