package service

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/gossip"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/nodefile"
	addresses "larchway.example/larchway/internal/lab/lease"
)

var (
	quiet       = slog.New(slog.DiscardHandler)
	firstExpiry = time.Unix(4e9, 0)
)

// splitServices returns two with a database each, and an account ada. Each reaches only one of the two exits.
func splitServices(t *testing.T, exitsMeet bool) (services []*Service) {
	dir, prefix := t.TempDir(), addresses.For(t).Prefix()
	probe, err := net.Listen("tcp", prefix+"1:0")
	if err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	}
	probe.Close()
	a := testkit.Must(authority.Init(filepath.Join(dir, "net")))
	defer a.Close()
	file := func(i int) string { return filepath.Join(dir, fmt.Sprint(i, ".toml")) }
	for i, role := range []fleet.Role{fleet.RoleExit, fleet.RoleExit, fleet.RoleRelay} {
		testkit.Must(a.AddNode(authority.NodeSpec{
			Role: role, Name: fmt.Sprint("n", i), Addr: netip.MustParseAddrPort(fmt.Sprint(prefix, 1+i, ":17000")), Settings: new(nodefile.Defaults(role)),
		}, file(i)))
	}
	testkit.Must(a.AddUser("ada", fleet.Account{Expires: firstExpiry}))
	for i := range 2 {
		testkit.Check(t, a.NewServiceKey(fmt.Sprint("shop", i), firstExpiry, file(i)+".key"))
	}
	nodes, dirs := []*nodefile.Node{}, []string{t.TempDir(), t.TempDir()}
	var exits [2]*gossip.Member
	start := func(i int) {
		exits[i] = testkit.Must(gossip.Start(gossip.Config{Node: nodes[i], StateDir: dirs[i], Log: quiet, Load: func() directory.Load { return directory.Load{} }}))
	}
	for i := range 2 {
		testkit.Check(t, a.WriteFile(a.Nodes()[i], file(i)))
		nodes = append(nodes, testkit.Must(nodefile.Load(file(i), fleet.RoleExit)))
		start(i)
		t.Cleanup(func() { exits[i].Close() })
		testkit.Must(exits[i].Records().Add(testkit.Must(a.Entries())...))
	}
	for _, m := range exits {
		testkit.Eventually(t, "the exits to meet", func() bool { return m.Ready() && len(m.Peers()) == 1 && m.Peers()[0].Alive })
	}
	for i := range 2 {
		services = append(services, caughtUpService(t, file(i)+".key"))
	}
	for i := 0; i < 2 && !exitsMeet; i++ { // each moves to an address of which only its service knows
		exits[i].Close()
		nodes[i].Listen, nodes[i].StartAlone = netip.MustParseAddrPort(fmt.Sprint(prefix, 4+i, ":17000")), true
	}
	for i := 0; i < 2 && !exitsMeet; i++ {
		start(i)
	}
	for i, s := range services {
		testkit.Eventually(t, "the exit to be ready", exits[1-i].Ready)
		callOnly(t.Context(), s, nodes[1-i].BindAddr())
	}
	return services
}

func caughtUpService(t *testing.T, key string) *Service {
	mandate := testkit.Must(authority.OpenServiceKey(key))
	mandate.Registrar.DB().Path = key + ".db"
	testkit.Check(t, mandate.Registrar.DB().Init())
	mandate.Registrar.DB().KeepOpen()
	s := testkit.Must(New(mandate, quiet))
	t.Cleanup(s.tasks.Wait)
	for round := 0; s.state.fault != nil; round++ {
		if s.state.fault = s.round(t.Context(), &s.state, round); round == 1000 {
			t.Fatal(s.state.fault)
		}
		time.Sleep(roundEvery / 5)
	}
	return s
}

// callOnly has a service call every exit at one address, so that the other's handshakes fail.
// From then on it fetches only what its batches need.
func callOnly(ctx context.Context, s *Service, addr netip.AddrPort) {
	for i, old := range s.state.exits {
		e, at := &exit{queue: make(chan *delivery, maxQueued), polls: make(chan poll, maxQueued)}, old.Exit
		at.Addr = addr
		e.Client = directory.NewClient(s.identity, netip.Addr{}, at)
		s.state.exits[i] = e
		s.tasks.Go(func() { e.deliverAll(ctx) })
		s.tasks.Go(func() { s.pollAll(ctx, e) })
	}
	s.tasks.Go(func() { s.commitAll(ctx) })
}

// extendAda adds a second, and returns how many have been added.
func extendAda(ctx context.Context, s *Service) (added int64, _ error) {
	_, err := s.Do(ctx, func(w *Work) error {
		holders, err := w.Holders("ada")
		if err != nil {
			return err
		}
		ada := holders[0]
		added = ada.Expires.Unix() + 1 - firstExpiry.Unix()
		_, err = w.Apply(ada, authority.Change{Seconds: 1}, rand.Text())
		return err
	})
	return added, err
}

func TestTwoDatabasesThatEachReachHalfOfTheExitsLoseNoExtension(t *testing.T) {
	testkit.Slow(t)
	var results sync.Map
	var confirmed atomic.Int32
	var both sync.WaitGroup
	for _, s := range splitServices(t, true) {
		both.Go(func() {
			for range 10 {
				if added, err := extendAda(t.Context(), s); err != nil {
					t.Log(err)
				} else if _, twice := results.LoadOrStore(added, true); twice {
					t.Errorf("two extensions both led to %d s", added)
				} else {
					confirmed.Add(1)
				}
			}
		})
	}
	if both.Wait(); confirmed.Load() <= 10 {
		t.Errorf("%d of 20 were confirmed", confirmed.Load())
	}
}

func TestTwoDatabasesLoseNoExtensionThoughTheirHalvesCannotMeet(t *testing.T) {
	testkit.Slow(t)
	services := splitServices(t, false)
	for _, s := range services {
		testkit.Must(extendAda(t.Context(), s))
	}
	for i, s := range services { // as when the halves meet again
		var entries []*entry.Entry
		testkit.Check(t, services[1-i].db.View(func(tx *logdb.Tx) error {
			for _, id := range tx.IDsOf(entry.Accounts) {
				entries = append(entries, testkit.Must(entry.Parse(tx.Signed(id))))
			}
			return nil
		}))
		testkit.Must(s.db.Add(entries))
		if added := testkit.Must(s.registrar.Holders("ada"))[0].Expires.Sub(firstExpiry); added != 2*time.Second {
			t.Errorf("two extensions by a second added %s", added)
		}
	}
}

func TestAServiceThatReachesOnlyHalfOfTheExitsFoldsNoAddition(t *testing.T) {
	testkit.Slow(t)
	mayFold := func(s *Service) (level bool) {
		testkit.Must(s.Do(t.Context(), func(w *Work) error {
			level = w.Level
			return nil
		}))
		return level
	}
	for _, s := range splitServices(t, false) {
		if mayFold(s) { // no call had failed before this one
			t.Error("it would fold")
		}
	}
}

func TestAnExitThatTakesAStoreAgainHasNotYetBeenHeard(t *testing.T) {
	testkit.Slow(t)
	s := splitServices(t, false)[0]
	st, _ := s.current()
	lease := testkit.Must(s.takeLease(t.Context(), st))
	for _, e := range st.exits {
		e.note(nil)
	}
	look := &job{ctx: t.Context(), run: func(w *Work) error {
		if w.Level {
			t.Error("it would fold what only one half has told it")
		}
		return nil
	}}
	testkit.Must(s.commit(t.Context(), st, lease, []*job{look}))
}
