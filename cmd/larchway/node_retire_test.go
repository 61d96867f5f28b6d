package main

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/firewall"
)

func TestAnExitCanBeStoppedAsSoonAsItIsRetired(t *testing.T) {
	testkit.Slow(t)
	d, old := newLiveDesk(t)
	var exits atomic.Pointer[[]fleet.Exit]
	relay := testkit.Must(directory.Watch(directory.WatchConfig{
		Node: d.file("r1.toml"), StateDir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
		Load: noLoad, OnExits: func(known []fleet.Exit) { exits.Store(&known) },
	}))
	defer relay.Close()
	testkit.Receive(t, relay.Heard())

	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.startExit("e2")
	d.run("node retire --name e1")
	old.Close()
	testkit.Eventually(t, "the relay knows the new exit", func() bool {
		return slices.ContainsFunc(*exits.Load(), func(e fleet.Exit) bool { return e.ID == d.file("e2.toml").ID })
	})
}

func TestARetiredExitCanStillCallToHearOfIt(t *testing.T) {
	testkit.Slow(t)
	d, exit := newLiveDesk(t)
	d.run("node set --name e1 --firewall --operator-from 198.51.100.1/32")
	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.run("node add --role relay --name r2 --addr ~3:443")
	admitted := func() (ports []string) {
		node := d.file("e1.toml")
		rules := firewall.For(node.Addr().Addr(), &node.Settings, exit.Records())
		for _, name := range []string{"e2", "r2"} {
			for port, rule := range map[string]firewall.Rule{"control": rules.Control, "mesh": rules.Mesh, "trunks": rules.Trunks} {
				if rule == nil || strings.Contains(fmt.Sprint(rule), d.file(name+".toml").Addr().Addr().String()+"/") {
					ports = append(ports, name+":"+port)
				}
			}
		}
		slices.Sort(ports)
		return ports
	}
	equal(t, "in service", fmt.Sprint(admitted()), "[e2:control e2:mesh r2:control r2:trunks]")
	d.run("node retire --name e2")
	d.run("node retire --name r2")
	equal(t, "retired", fmt.Sprint(admitted()), "[e2:control]")
	d.run("node retire --name e2 --seized")
	equal(t, "seized", fmt.Sprint(admitted()), "[]")
}
