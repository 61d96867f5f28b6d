package service

import (
	"context"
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
	"larchway.example/larchway/internal/fleet/gossip"
	"larchway.example/larchway/internal/fleet/nodefile"
	addresses "larchway.example/larchway/internal/lab/lease"
)

var (
	quiet       = slog.New(slog.DiscardHandler)
	firstExpiry = time.Unix(4e9, 0)
)

// splitServices returns two with a database each, and an account ada. Each reaches only one of the two exits.
func splitServices(t *testing.T) (services []*Service) {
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
	var exits []*gossip.Member
	for i := range 2 {
		testkit.Check(t, a.WriteFile(a.Nodes()[i], file(i)))
		m := testkit.Must(gossip.Start(gossip.Config{
			Node: testkit.Must(nodefile.Load(file(i), fleet.RoleExit)), StateDir: t.TempDir(), Log: quiet, Load: func() directory.Load { return directory.Load{} },
		}))
		t.Cleanup(func() { m.Close() })
		testkit.Must(m.Records().Add(testkit.Must(a.Entries())...))
		exits = append(exits, m)
	}
	for _, m := range exits {
		testkit.Eventually(t, "the exits to meet", func() bool { return m.Ready() && len(m.Peers()) == 1 && m.Peers()[0].Alive })
	}
	for i := range 2 {
		services = append(services, serviceCutOffFrom(t, i, file(i)+".key"))
	}
	return services
}

// serviceCutOffFrom catches up, loses its way to one exit, and from then on fetches only what its batches need.
func serviceCutOffFrom(t *testing.T, lost int, key string) *Service {
	mandate := testkit.Must(authority.OpenServiceKey(key))
	mandate.Registrar.DB().Path = key + ".db"
	testkit.Check(t, mandate.Registrar.DB().Init())
	s := testkit.Must(New(mandate, quiet))
	ctx := t.Context()
	t.Cleanup(s.tasks.Wait)
	for round := 0; s.state.fault != nil; round++ {
		if s.state.fault = s.round(ctx, &s.state, round); round == 1000 {
			t.Fatal(s.state.fault)
		}
		time.Sleep(roundEvery / 5)
	}
	e := &exit{queue: make(chan *delivery, maxQueued), polls: make(chan poll, maxQueued)}
	at := s.state.exits[lost].Exit
	at.Addr = s.state.exits[1-lost].Exit.Addr // so every handshake fails
	e.Client = directory.NewClient(s.identity, netip.Addr{}, at)
	s.state.exits[lost] = e
	s.tasks.Go(func() { e.deliverAll(ctx) })
	s.tasks.Go(func() { s.pollAll(ctx, e) })
	s.tasks.Go(func() { s.commitAll(ctx) })
	return s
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
		return w.Extend(ada, ada.Expires, ada.Expires.Add(time.Second))
	})
	return added, err
}

func TestTwoDatabasesThatEachReachHalfOfTheExitsLoseNoExtension(t *testing.T) {
	testkit.Slow(t)
	var results sync.Map
	var confirmed atomic.Int32
	var both sync.WaitGroup
	for _, s := range splitServices(t) {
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
