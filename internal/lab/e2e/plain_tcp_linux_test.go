package e2e

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestPlainTCPStopsRelaysAcknowledgingHoles(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var holes bedtest.Holes
	network := testbed.NetworkConfig{Seed: 1, Relays: 5, Phones: true, OnEvent: holes.Note}
	bed := bedtest.Fleet(t, bedtest.HolesProfile, testbed.Config{NetworkConfig: network, Gates: 2})
	bedtest.StartHelpers(t, bed)
	expect := func(name string, want bool, subscriber *testbed.Client, user *load.User) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := holes.AreAcknowledged(t, subscriber.Host, user); got != want {
				t.Errorf("that its holes are acknowledged is %v", got)
			}
		})
	}

	usual := must(bed.AddClient(t.Context()))
	expect("a client without the flag", true, usual, usual.User())
	client := must(bed.AddClient(t.Context(), "--plain-tcp"))
	expect("a client", false, client, client.User())
	home := newHouseholdBehind(t, bed, "--plain-tcp")
	expect("a gateway", false, home.gateway, home.user(home.add("phone")[0]))
	hop := must(bed.DefineHop(t.Context(), "--plain-tcp"))
	testkit.Check(t, hop.Start())
	testkit.Check(t, hop.Ready(t.Context()))
	expect("a hop", false, hop, must(bed.AddHopUser(t.Context(), false)).User())
}
