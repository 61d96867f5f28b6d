package gossip

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/operator"
)

// The first exit's file names no other, so it can only wait to be found.
func TestExitsStartInEitherOrder(t *testing.T) {
	testkit.Slow(t)
	for name, first := range map[string]int{"oldest first": 0, "newest first": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			nodes := [...]*nodefile.Node{r.add(fleet.RoleExit), r.add(fleet.RoleExit)}
			early := r.startExit(nodes[first], "")
			if time.Sleep(silentPeerWait + time.Second); early.Ready() {
				t.Fatal("an exit is ready without having heard from another")
			}
			late := r.startExit(nodes[1-first], "")
			r.awaitAll([]*exit{early, late}, "both are ready", func(e *exit) bool { return e.Ready() && e.livePeers() == 1 })
		})
	}
}

func TestDeathAndReturnSpread(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(3)
	first, others := exits[0], exits[1:]
	first.kill()
	r.awaitAll(others, "the death is noticed", func(e *exit) bool { return !e.Peers()[0].Alive })

	moved := testkit.Must(r.ChangeNode(first.node.Name, "", func(s *authority.NodeSpec, _ *fleet.State) error {
		s.Addr = r.nextAddr()
		return nil
	}))
	exits[0] = r.startExit(moved, first.dir)
	r.awaitAll(exits, "it is back at a new address", func(e *exit) bool { return e.livePeers() == 2 })
	if p := others[0].Peers()[0]; p.Addr != moved.Addr() {
		t.Errorf("the others see %+v", p)
	}
}

// The two oldest exits know only of each other, come back before they are
// missed, and must not take their two empty disks for a new network.
func TestRevocationOutlivesEmptyDisks(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(3)
	ids := make([]fleet.AccountID, manyAccounts())
	for i := range ids {
		ids[i] = fleet.AccountID(i)
	}
	testkit.Must(r.Revoke(ids...))
	if d := r.publish(); d.Reached != 3 || d.Entries != 0 {
		t.Fatalf("delivery: %+v", d)
	}
	exits[0].kill()
	exits[1].kill()
	for i := range 2 {
		exits[i] = r.startExit(exits[i].node, "")
	}
	for _, e := range exits[:2] {
		if r.await("it is ready", e.Ready); e.ledger.NumRevoked() != len(ids) {
			t.Errorf("exit %d is ready with %d revocations of %d", e.node.ID, e.ledger.NumRevoked(), len(ids))
		}
	}
	r.awaitAll(exits, "all see each other again", func(e *exit) bool { return e.livePeers() == 2 })
}

func TestAWholeFleetRestartsFromItsNewestDisk(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	exits[0].kill()
	testkit.Must(r.Revoke(7))
	if d := r.publish(); d.Reached != 1 || d.Missed["n1"] == nil {
		t.Fatalf("delivery: %+v", d)
	}
	exits[1].kill()
	stale := r.startExit(exits[0].node, exits[0].dir)
	r.startExit(exits[1].node, exits[1].dir)
	if r.await("it is ready", stale.Ready); !stale.Revoked(7) {
		t.Error("the exit with the old disk is ready without the revocation")
	}
}

func TestRelaysLearnExitsAndNothingElse(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	one, two := r.startRelay(r.add(fleet.RoleRelay)), r.startRelay(r.add(fleet.RoleRelay))
	invite := testkit.Must(r.AddUser("ada", fleet.Account{}))
	r.awaitAll(exits, "exits would give the invite's relays", func(e *exit) bool {
		_, digest := e.RelayList(invite.Account)
		return digest == fleet.DigestRelays(invite.Relays)
	})
	later := r.startExit(r.add(fleet.RoleExit), "")
	testkit.Must(r.Revoke(7))
	r.publish()
	r.await("the relay learns of the later exit", func() bool { return len(*one.exits.Load()) == 3 })

	stored := testkit.Must(ledger.OpenLent(one.dir, one.node.Identity, nil, quiet))
	if len(stored.Exits()) != 3 || stored.Node(two.node.ID) != nil || stored.NumRevoked() > 0 {
		t.Errorf("the relay's disk holds %d nodes and %d revocations", len(stored.Nodes()), stored.NumRevoked())
	}
	asRelay := directory.NewClient(one.node.Identity, netip.Addr{}, *later.node.Record.Exit)
	defer asRelay.Close()
	_, statusErr := asRelay.Status(t.Context())
	_, helloErr := asRelay.Hello(t.Context(), one.node.Record)
	r.await("the later exit has the revocation", func() bool { return later.Revoked(7) })
	ids := testkit.Must(later.ledger.All().IDs(entry.AllBuckets()))
	_, _ = asRelay.Pull(t.Context(), stored.All(), directory.Difference{Missing: ids}, nil, func(items ...[]byte) error {
		for _, item := range items {
			if _, _ = stored.Add(item); stored.Node(two.node.ID) != nil || stored.NumRevoked() > 0 {
				t.Error("a relay can fetch what it may not read")
			}
		}
		return nil
	})
	for _, err := range []error{statusErr, helloErr} {
		if err == nil || !strings.Contains(err.Error(), "not for the role relay") {
			t.Errorf("a relay's call: %v", err)
		}
	}

	r.setState(two.node, fleet.Retired)
	r.publish()
	r.await("the relay learns that it is retired", func() bool { return two.record.Load().State == fleet.Retired })
	list, _ := later.RelayList(invite.Account)
	if got := testkit.Must(invite.Authority.UpdateRelays(invite.Relays, list)); len(got) != 1 || got[0].ID != one.node.ID {
		t.Errorf("the account is left with %v", got)
	}
}

func TestARetiredExitLearnsOnlyThat(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(3)
	r.setState(exits[1].node, fleet.Draining)
	r.setState(exits[2].node, fleet.Retired)
	r.publish()
	r.await("it hears", func() bool { return exits[2].State() == fleet.Retired })
	r.await("the first exit drops it", func() bool { return len(exits[0].Peers()) < 2 })
	if peers := exits[0].Peers(); len(peers) != 1 || exits[1].State() != fleet.Draining {
		t.Errorf("the first exit's peers are %+v", peers)
	}
	testkit.Must(r.Revoke(7))
	r.publish()
	asRetired := directory.NewClient(exits[2].node.Identity, netip.Addr{}, *exits[0].node.Record.Exit)
	defer asRetired.Close()
	if _, err := asRetired.Compare(t.Context(), exits[2].ledger.All()); err == nil {
		t.Error("a retired exit may still fetch records")
	}
	if time.Sleep(4 * visitInterval); exits[2].Revoked(7) {
		t.Error("a retired exit is still given records")
	}
}

func TestSurvey(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	r.add(fleet.RoleExit)
	var ids []fleet.NodeID
	for range 5 {
		ids = append(ids, r.startRelay(r.add(fleet.RoleRelay)).node.ID)
	}
	r.add(fleet.RoleRelay)
	r.publish()
	exits[0].load.Store(&directory.Load{Sessions: 5})
	network := advice.NetworkOf(netip.MustParseAddr("198.51.100.1"))
	// A relay that clients have reached over UDP holds a block against both kinds. One whose port may be closed does not.
	blocked := advice.Finding{Network: network, Kinds: advice.Verdicts{advice.Blocked, advice.Blocked}}
	closed := advice.Finding{Network: network, Kinds: advice.Verdicts{advice.Blocked, advice.Unknown}}
	for _, e := range exits[:2] {
		for _, id := range ids {
			e.config.Board.Post(id, new(advice.Bulletin))
		}
		e.config.Board.Post(ids[1], &advice.Bulletin{Changes: []advice.Finding{blocked}})
		e.config.Board.Post(ids[4], &advice.Bulletin{Changes: []advice.Finding{closed}})
	}
	for voter := range advice.Voter(6) {
		for _, report := range []advice.Report{
			{Relay: ids[0], Outcome: advice.Worked},
			{Relay: ids[1], Outcome: advice.Unreachable},
			{Relay: ids[2], Outcome: advice.Froze},
			{Relay: ids[3], Outcome: advice.Unreachable}, {Relay: ids[3], Kind: carrier.TLS, Outcome: advice.Worked},
			{Relay: ids[4], Outcome: advice.Unreachable},
		} {
			exits[voter%2].config.Board.Count(network, voter, report)
		}
	}
	// One insistent account does not outvote them.
	for range 100 {
		exits[0].config.Board.Count(network, 99, advice.Report{Relay: ids[0], Outcome: advice.Unreachable})
	}

	var survey operator.Survey
	r.await("the running relays are heard", func() bool {
		survey = testkit.Must(operator.New(r.Authority)).Survey(context.Background())
		return survey.Answered == 2 && strings.Count(survey.String(), " down ") == 2
	})
	for i, want := range []string{"ok", "burned", "frozen", "tls-only", "no-quic", "unreported"} {
		if got := survey.Relays[i]; got.Looks != want || (got.Load.Carriers == 7) != (i < 5) {
			t.Errorf("relay %d is %+v, want it to look %s", i, got, want)
		}
	}
	for _, tls := range []string{"blocked", "unknown"} {
		if want := "is blocked on 1: 198.51.0.0/16 (quic blocked, tls " + tls + ")"; !strings.Contains(survey.String(), want) {
			t.Errorf("the survey does not say %q:\n%s", want, survey)
		}
	}
	if e := survey.Exits; e[0].Load.Sessions != 5 || !e[0].InSync || e[1].Health != "ok" || e[2].Health != "down" {
		t.Errorf("survey:\n%s", survey)
	}
}

func TestJunkAndBusyPorts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	addr, junk := exits[0].node.Addr(), rand.NewChaCha8([32]byte{})
	for size := range int64(100) {
		conn := testkit.Must(net.Dial("tcp", fleet.DirectoryAddr(addr).String()))
		_, _ = io.CopyN(conn, junk, size*13)
		conn.Close()
	}
	if d := r.publish(); d.Reached != 2 {
		t.Errorf("delivery after junk: %+v", d)
	}
	if _, err := Start(Config{Node: exits[0].node, StateDir: t.TempDir(), Log: quiet}); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second start: %v", err)
	}
}

// BenchmarkFleet times a fleet of full size in one process. Each phase's
// figure is in seconds.
func BenchmarkFleet(b *testing.B) {
	r := newRig(b)
	start := time.Now()
	lap := func(name string) {
		b.ReportMetric(time.Since(start).Seconds(), name)
		start = time.Now()
	}
	exits := r.startFleet(60)
	lap("s/cold-start")
	for range 400 {
		r.startRelay(r.add(fleet.RoleRelay))
	}
	r.awaitAll(exits, "all know every relay", func(e *exit) bool { return len(e.ledger.Nodes()) == 460 })
	lap("s/400-relays")

	ids := make([]fleet.AccountID, 300_001)
	for i := range ids {
		ids[i] = fleet.AccountID(rand.Uint64())
	}
	for _, batch := range [][]fleet.AccountID{ids[1:], ids[:1]} {
		testkit.Must(r.Revoke(batch...))
		testkit.Must(0, exits[0].add(testkit.Must(r.Entries())...))
		start = time.Now()
		want := exits[0].ledger.NumRevoked()
		r.awaitAll(exits, "it spreads", func(e *exit) bool { return e.ledger.NumRevoked() == want })
		lap(fmt.Sprintf("s/revoke-%d", len(batch)))
	}

	exits[0].kill()
	start = time.Now()
	r.awaitAll(exits[1:], "the death is noticed", func(e *exit) bool { return !e.Peers()[0].Alive })
	lap("s/death")
	r.await("it catches up", r.startExit(exits[0].node, "").Ready)
	lap("s/empty-disk")
}

func TestIdleStrangersKeepNobodyOut(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	addr := exits[0].node.Addr()
	if conn, err := net.Dial("tcp", netip.AddrPortFrom(addr.Addr(), addr.Port()+1).String()); err == nil {
		conn.Close()
		t.Error("the exit has a port that asks for no certificate")
	}
	stranger := directory.Dialer(r.nextAddr().Addr(), addr.Addr(), testkit.Patience)
	for range 1100 {
		conn := testkit.Must(stranger.Dial("tcp", fleet.DirectoryAddr(addr).String()))
		defer conn.Close()
	}
	if d := r.publish(); d.Reached != 2 {
		t.Errorf("delivery: %+v", d)
	}
	blamed := share.Source(r.last).String()
	if !slices.ContainsFunc(exits[0].config.Shares.Reports(), func(r share.Report) bool { return r.Drops > 0 && r.Blamed == blamed }) {
		t.Errorf("%s is not blamed in %v", blamed, exits[0].config.Shares.Reports())
	}
}

func TestARevocationOnFullDisksIsNotReportedAsDelivered(t *testing.T) {
	testkit.Slow(t)
	if testkit.RanApart(t) {
		return
	}
	r := newRig(t)
	exits := r.startFleet(2)
	testkit.Must(r.Revoke(7))
	testkit.Check(t, r.LogNodes()) // the folder's disk will be full too
	free := testkit.FullDisk(t)
	if d := r.publish(); d.Reached != 0 || len(d.Unsaved) != 2 || !exits[0].Revoked(7) {
		t.Errorf("delivery to full disks: %+v", d)
	}
	survey := testkit.Must(operator.New(r.Authority)).Survey(t.Context())
	if survey.Exits[0].Health != operator.HealthDiskFault || !strings.Contains(survey.String(), "in memory only") {
		t.Errorf("survey:\n%s", survey)
	}

	// With no further word, the record reaches the disks once they have room.
	free()
	r.await("it is on the disk", func() bool {
		return testkit.Must(ledger.OpenLent(exits[0].dir, exits[0].node.Identity, nil, quiet)).Revoked(7)
	})
	exits[0].kill()
	exits[1].kill()
	testkit.FullDisk(t)
	if again := r.startExit(exits[0].node, exits[0].dir); !again.Revoked(7) || again.Saved() != nil {
		t.Errorf("after a start on a full disk: revoked %v, %v", again.Revoked(7), again.Saved())
	}
}

func TestAnExitWhoseFileIsRemovedFetchesItAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	testkit.Must(r.Revoke(7))
	r.publish()
	remove := func(e *exit) {
		testkit.Check(t, os.Remove(testkit.Must(filepath.Glob(filepath.Join(e.dir, "records-*.db")))[0]))
	}
	stored := func(e *exit) bool {
		return testkit.Must(ledger.OpenLent(e.dir, e.node.Identity, nil, quiet)).Revoked(7)
	}
	remove(exits[0])
	r.await("it has it from the other", func() bool { return stored(exits[0]) })

	remove(exits[0])
	remove(exits[1])
	if d := r.publish(); d.Reached != 2 || !stored(exits[0]) || !stored(exits[1]) {
		t.Errorf("the exits' disks lack the revocation after %+v", d)
	}
}

func TestWhatTwoExitsWereToldDoesNotCountAsASoleCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	testkit.Must(r.Revoke(7))
	r.publish()
	c := directory.NewClient(testkit.Must(r.Operator()), netip.Addr{}, exits[0].Self())
	defer c.Close()
	r.await("the exits have compared", func() bool { return testkit.Must(c.Sole(t.Context())).Items == 0 })
	exits[1].kill()
	if d := r.publish(); d.Reached != 1 || d.Alone {
		t.Errorf("delivery: %+v", d)
	}
}
