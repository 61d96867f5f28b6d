package gossip

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// parcelFiles returns what a relay has stored for the exits.
func (rl *relay) parcelFiles() []string {
	return testkit.Must(filepath.Glob(filepath.Join(rl.dir, "parcels", "[0-9]*")))
}

// revokeAndStore returns once the relay has the revocation of some accounts on its disk.
func (r *rig) revokeAndStore(rl *relay, exit *exit, ids ...fleet.AccountID) {
	testkit.Must(r.Revoke(ids...))
	r.publish()
	buckets := 0
	for b := range exit.Digests() {
		if slices.ContainsFunc(exit.ledger.Bucket(b), directory.Carried) {
			buckets++
		}
	}
	r.await("the relay has stored its parcels", func() bool { return len(rl.parcelFiles()) == buckets })
}

// withAStoredRevocation returns two exits, and a relay that has stopped with the revocation of account 7 on its disk.
func withAStoredRevocation(t *testing.T) (*rig, []*exit, *relay) {
	r := newRig(t)
	exits, rl := r.startFleet(2), r.startRelay(r.add(fleet.RoleRelay))
	r.revokeAndStore(rl, exits[0], 7)
	rl.kill()
	return r, exits, rl
}

func (r *rig) restartEmpty(exits []*exit) {
	for _, e := range exits {
		e.kill()
	}
	for i, e := range exits {
		exits[i] = r.startExit(e.node, "")
	}
}

func TestRelaysBringBackWhatEveryExitHasLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits, seized := r.startFleet(3), r.add(fleet.RoleRelay)
	rl := r.startRelay(r.add(fleet.RoleRelay))
	ada := testkit.Must(r.AddUser("ada", fleet.Account{})).Account
	testkit.Check(t, r.Amend(testkit.Must(r.FindUsers("ada")), func(a *fleet.Account) { a.QuotaMB = 5 }))
	r.setState(seized, fleet.Retired)
	ids := make([]fleet.AccountID, 100_000)
	for i := range ids {
		ids[i] = 0x1122334455000000 + fleet.AccountID(i)
	}
	r.revokeAndStore(rl, exits[0], ids...)
	for _, path := range rl.parcelFiles() {
		if bytes.Contains(testkit.Must(os.ReadFile(path)), binary.BigEndian.AppendUint64(nil, uint64(ids[0]))) {
			t.Error("the relay can read who is revoked")
		}
	}

	r.restartEmpty(exits)
	pending := slices.Clone(exits)
	r.await("all are ready", func() bool {
		pending = slices.DeleteFunc(pending, func(e *exit) bool {
			ready := e.Ready()
			if ready && (e.ledger.NumRevoked() != len(ids) || e.Terms(ada).QuotaMB != 5 || !e.Retired(seized.ID)) {
				t.Errorf("exit %d is ready with %d revocations and the terms %+v", e.node.ID, e.ledger.NumRevoked(), e.Terms(ada))
			}
			return ready
		})
		return len(pending) == 0
	})
}

func TestARelayThatStartsLateHandsOverBeforeItServes(t *testing.T) {
	t.Parallel()
	r, exits, rl := withAStoredRevocation(t)
	r.restartEmpty(exits)
	r.awaitAll(exits, "they are ready", (*exit).Ready)
	<-r.watch(rl.node, rl.dir).Delivered()
	if !exits[0].Revoked(7) || !exits[1].Revoked(7) {
		t.Error("the relay would carry clients to exits that know nothing of the revocation")
	}
}

// watch starts a relay that reaches every exit.
func (r *rig) watch(node *nodefile.Node, dir string) *directory.Watcher {
	w := testkit.Must(directory.Watch(directory.WatchConfig{
		Node: node, StateDir: dir, Log: quiet, Reaches: func(fleet.NodeID) bool { return true },
		Load: func() directory.Load { return directory.Load{} }, OnExits: func([]fleet.Exit) {},
	}))
	r.Cleanup(func() { w.Close() })
	return w
}

// No exit sees another, and there are more of them than the relay has lines.
func TestARelayCarriesARevocationToAnExitThatIsCutOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(3)
	for _, e := range exits {
		e.stop()
		e.tasks.Wait()
		e.yielded.Store(true) // so it stays ready
		for _, p := range e.Peers() {
			e.noteVisit(p.ID, false)
		}
	}
	began := time.Now()
	<-r.watch(r.add(fleet.RoleRelay), t.TempDir()).Heard()
	testkit.Must(r.Revoke(7))
	testkit.Check(t, exits[0].add(ledger.Signed(testkit.Must(r.Records()))...))
	r.awaitAll(exits, "all have heard", func(e *exit) bool { return e.Revoked(7) })
	if took := time.Since(began); took > 22*time.Second { // when a line would have moved on anyway
		t.Errorf("it took %s", took)
	}
}

// A write that was under way as the relay hands over would stall its clients.
func TestARelayStoresNoParcelDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.startFleet(2)
	testkit.Must(r.Revoke(7))
	r.publish()
	rl := &relay{dir: t.TempDir()}
	w := r.watch(r.add(fleet.RoleRelay), rl.dir)
	r.await("it has stored one", func() bool { return len(rl.parcelFiles()) == 1 })
	w.Lend()
	before := testkit.Must(os.ReadFile(rl.parcelFiles()[0]))
	changed := func() bool {
		return len(rl.parcelFiles()) > 1 || !bytes.Equal(testkit.Must(os.ReadFile(rl.parcelFiles()[0])), before)
	}
	testkit.Must(r.Revoke(8))
	r.publish()
	if time.Sleep(2 * directory.AnnounceInterval); changed() {
		t.Error("it has written to a folder that is lent")
	}
	w.Reclaim()
	r.await("it stores the rest", changed)
}

func TestADamagedParcelIsReplaced(t *testing.T) {
	t.Parallel()
	r, _, rl := withAStoredRevocation(t)
	path := rl.parcelFiles()[0]
	sound := testkit.Must(os.ReadFile(path))
	testkit.Check(t, os.WriteFile(path, sound[:len(sound)-1], 0o600))
	r.startRelayIn(rl.node, rl.dir)
	r.await("it is whole again", func() bool { return bytes.Equal(testkit.Must(os.ReadFile(path)), sound) })
}

func TestAColdStartGivesRelaysTheirSay(t *testing.T) {
	s := newStory(t, false)
	s.awaitRelays(true)
	s.copy(2, false)
	s.copy(3, false)
	s.after(relayWait-tickInterval, false)
	for s.now.Sub(s.started) < answerLife-tickInterval {
		s.learned(s.now)
		s.after(tickInterval, false)
	}
	s.learned(s.now)
	s.after(tickInterval, true)
}

func TestARevocationOutlivesTheDisksOfAllNodes(t *testing.T) {
	testkit.KnownIssue(t, "if every exit loses its disk and no relay that runs has kept its own, revoked accounts work until \"fleet sync\"")
	r, exits, rl := withAStoredRevocation(t)
	r.restartEmpty(exits)
	r.startRelay(rl.node)
	if r.await("it is ready", exits[0].Ready); !exits[0].Revoked(7) {
		t.Error("the account works again")
	}
}

func TestARelayDoesNotTakeAnEarlierReleasesExitToHaveItsParcels(t *testing.T) {
	t.Parallel()
	r, exits, rl := withAStoredRevocation(t)
	var listeners []net.Listener
	for _, e := range exits {
		e.kill()
		l := testkit.Must(net.Listen("tcp", fleet.DirectoryAddr(e.node.Addr()).String()))
		defer l.Close()
		listeners = append(listeners, l)
	}
	// One exit answers as that release does, and the other is slow to.
	old := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"caught_up":true}`)) })}
	defer old.Close()
	go func() {
		_ = old.Serve(tls.NewListener(listeners[0], exits[0].node.ServerTLS(fleet.RoleRelay)))
	}()
	began := time.Now()
	if <-r.watch(rl.node, rl.dir).Delivered(); time.Since(began) < 2*time.Second {
		t.Error("the relay did not wait for the exit that could take its parcels")
	}
}
