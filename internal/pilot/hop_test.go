package pilot

import (
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/contacts"
	"larchway.example/larchway/internal/pilot/ways"
	"larchway.example/larchway/internal/session/budget"
)

func TestAHopKeepsNothingThatAnotherAccountLearned(t *testing.T) {
	relayAt := func(addr string) []fleet.Relay { return []fleet.Relay{{ID: 1, Addr: netip.MustParseAddrPort(addr)}} }
	persons := contacts.Saved{Invite: "ada", Account: 1, Relays: relayAt("192.0.2.1:443")}
	hops := contacts.Saved{Invite: "hop", Account: 2, Relays: relayAt("192.0.2.2:443"), Former: []contacts.Saved{persons}}
	record := ways.Record{Networks: []ways.Network{{Relays: []ways.Entry{{Way: ways.Way{Addr: persons.Relays[0].Addr}}}}}}
	invite := &fleet.Invite{Account: fleet.Account{ID: 2, Pool: fleet.GatePool("h1")}, Relays: hops.Relays, Exits: []fleet.Certificate{{ID: 1}}}
	for _, saved := range []contacts.Saved{persons, hops} {
		kept := New(0, Config{Invite: invite, Pool: budget.NewPool(1 << 20), Memory: Memory{saved, record}}).Memory(0)
		for _, run := range append(kept.Former, kept.Saved) {
			if run.Account != invite.Account.ID {
				t.Errorf("after a run of %s, it keeps the relays %v", saved.Invite, run.Relays)
			}
		}
		for _, network := range kept.Record.Networks {
			if len(network.Relays) > 0 {
				t.Errorf("after a run of %s, it keeps the dials %v", saved.Invite, network.Relays)
			}
		}
	}
}
