package gossip

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func (rl *relay) parcelStore() string { return filepath.Join(rl.dir, "parcels.db") }

// parcels returns the sum of the ids of those that a relay has stored.
func (rl *relay) parcels() (sum entry.ID) {
	testkit.Must(0, ledger.NewShelf(rl.parcelStore(), quiet).Each("p", func(_ string, parcel []byte) { sum = sum.Plus(entry.ID(parcel)) }))
	return sum
}

// revokeAndStore returns once the relay has the revocation of some accounts on its disk.
func (r *rig) revokeAndStore(rl *relay, exit *exit, ids ...fleet.AccountID) {
	testkit.Must(r.Revoke(ids...))
	r.publish()
	r.await("the relay has stored its parcels", func() bool { return rl.parcels() == exit.ledger.Carried().Sum() })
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
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits, seized := r.startFleet(3), r.add(fleet.RoleRelay)
	rl := r.startRelay(r.add(fleet.RoleRelay))
	ada := testkit.Must(r.AddUser("ada", fleet.Account{})).Account
	testkit.Check(t, r.Amend(testkit.Must(r.FindUsers("ada")), func(a *fleet.Account) { a.QuotaMB = 5 }))
	r.setState(seized, fleet.Retired)
	ids := make([]fleet.AccountID, manyAccounts())
	for i := range ids {
		ids[i] = 0x1122334455000000 + fleet.AccountID(i)
	}
	r.revokeAndStore(rl, exits[0], ids...)
	if bytes.Contains(testkit.Must(os.ReadFile(rl.parcelStore())), binary.BigEndian.AppendUint64(nil, uint64(ids[0]))) {
		t.Error("the relay can read who is revoked")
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

func TestRelaysBringBackTheRevocationOfAnAdmin(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits, rl := r.startFleet(2), r.startRelay(r.add(fleet.RoleRelay))
	testkit.Must(r.NewAdmin("bot"))
	admin := testkit.Must(r.Accesses(entry.Admins))[0]
	testkit.Check(t, r.RevokeAccess(entry.Admins, admin))
	r.revokeAndStore(rl, exits[0], 7)
	r.restartEmpty(exits)
	r.awaitAll(exits, "they are ready", (*exit).Ready)
	for _, e := range exits {
		if !e.ledger.Rows(entry.Admins)[admin.ID].Has(entry.Revoked) {
			t.Errorf("exit %d is ready without the revocation", e.node.ID)
		}
	}
}

func TestARelayThatStartsLateHandsOverBeforeItServes(t *testing.T) {
	testkit.Slow(t)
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
	testkit.Slow(t)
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
	testkit.Check(t, exits[0].add(testkit.Must(r.Entries())...))
	r.awaitAll(exits, "all have heard", func(e *exit) bool { return e.Revoked(7) })
	if took := time.Since(began); took > 22*time.Second { // when a line would have moved on anyway
		t.Errorf("it took %s", took)
	}
}

// A write that was under way as the relay hands over would stall its clients.
func TestARelayStoresNoParcelDuringAnUpgrade(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	r.startFleet(2)
	testkit.Must(r.Revoke(7))
	r.publish()
	rl := &relay{dir: t.TempDir()}
	w := r.watch(r.add(fleet.RoleRelay), rl.dir)
	r.await("it has stored one", func() bool { return rl.parcels() != entry.ID{} })
	w.Lend()
	before := rl.parcels()
	changed := func() bool { return rl.parcels() != before }
	testkit.Must(r.Revoke(8))
	r.publish()
	if time.Sleep(2 * directory.AnnounceInterval); changed() {
		t.Error("it has written to a folder that is lent")
	}
	w.Reclaim()
	r.await("it stores the rest", changed)
}

func TestADamagedParcelStoreIsReplaced(t *testing.T) {
	t.Parallel()
	r, _, rl := withAStoredRevocation(t)
	sound := rl.parcels()
	testkit.Check(t, os.WriteFile(rl.parcelStore(), bytes.Repeat([]byte{7}, 1<<16), 0o600))
	r.startRelayIn(rl.node, rl.dir)
	r.await("it is whole again", func() bool { return rl.parcels() == sound })
}

func TestARelayDropsOnlyWhatHasBeenReplaced(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits, rl := r.startFleet(2), r.startRelay(r.add(fleet.RoleRelay))
	ada := testkit.Must(r.AddUser("ada", fleet.Account{})).Account
	for quota := range uint32(2) {
		testkit.Check(t, r.Amend(testkit.Must(r.FindUsers("ada")), func(a *fleet.Account) { a.QuotaMB = 5 + quota }))
		r.revokeAndStore(rl, exits[0])
	}
	rl.kill()
	r.restartEmpty(exits)
	if <-r.watch(rl.node, rl.dir).Delivered(); exits[0].Terms(ada).QuotaMB != 6 {
		t.Errorf("the terms are %+v", exits[0].Terms(ada))
	}
}

// folderOfAnEarlierRelay returns one with the revocation of account 9.
func (r *rig) folderOfAnEarlierRelay(e *exit) string {
	dir := r.TempDir()
	record := r.DB().Signer.SignEntry([]byte("\x03" + "revision" + "\x00" + "\x00\x00\x00\x00\x00\x00\x00\x09"))
	aead, nonce := testkit.Must(chacha20poly1305.NewX(new(fleet.DeriveKey(e.node.RosterKey, "parcel key"))[:])), make([]byte, chacha20poly1305.NonceSizeX)
	sealed := aead.Seal(nonce, nonce, fleet.AppendRecords(nil, []*fleet.Record{{Signed: record}}), nil)
	testkit.Check(r, statefile.Write(filepath.Join(dir, "parcels", "17"), sealed))
	return dir
}

type slowWriter struct {
	io.Writer
	delay time.Duration
}

func (w slowWriter) Write(p []byte) (int, error) {
	time.Sleep(w.delay)
	return w.Writer.Write(p)
}

// startDistantExit returns one whose answers are delayed, and that visits no other.
func (r *rig) startDistantExit(delay time.Duration) *exit {
	node := r.add(fleet.RoleExit)
	node.Listen = r.nextAddr()
	e, l := r.startExit(node, ""), testkit.Must(net.Listen("tcp", fleet.DirectoryAddr(node.Addr()).String()))
	e.stop()
	r.Cleanup(func() { l.Close() })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", fleet.DirectoryAddr(node.Listen).String()); err == nil {
				go func() { _, _ = io.Copy(out, in); out.Close() }()
				go func() { _, _ = io.Copy(slowWriter{in, delay}, out); in.Close() }()
			}
		}
	}()
	return e
}

// The near exit replaces the parcel while the far one is being offered it.
func TestARelayDeliversAParcelThatIsReplacedOnTheWay(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	near, far := r.startDistantExit(20*time.Millisecond), r.startDistantExit(42*time.Millisecond)
	if <-r.watch(r.add(fleet.RoleRelay), r.folderOfAnEarlierRelay(near)).Delivered(); !near.Revoked(9) || !far.Revoked(9) {
		t.Errorf("revoked at the near exit: %t; at the far one: %t", near.Revoked(9), far.Revoked(9))
	}
}

func TestARelayBringsTheParcelsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	dir := r.folderOfAnEarlierRelay(exits[0])
	<-r.watch(r.add(fleet.RoleRelay), dir).Delivered()
	if _, gone := os.Stat(filepath.Join(dir, "parcels")); !exits[0].Revoked(9) || gone == nil {
		t.Errorf("revoked: %t; the old folder: %v", exits[0].Revoked(9), gone)
	}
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
	testkit.KnownLimit(t, `the account works again`, "if every exit loses its disk and no relay that runs has kept its own, revoked accounts work until \"fleet sync\"")
	r, exits, rl := withAStoredRevocation(t)
	r.restartEmpty(exits)
	r.startRelay(rl.node)
	if r.await("it is ready", exits[0].Ready); !exits[0].Revoked(7) {
		t.Error("the account works again")
	}
}
