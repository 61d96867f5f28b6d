package operator

import (
	"testing"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
)

func TestARelayThatRefusesForLackOfRoomDoesNotLookBurned(t *testing.T) {
	refused := new(advice.Condition)
	refused.Accounts[carrier.QUIC][advice.Unreachable] = 6
	for fullness, want := range map[float64]string{0: LooksBurned, 1: LooksFull} {
		news := relayNews{seen: []*directory.RelaySeen{{Load: directory.Load{Fullness: fullness}}}, conditions: []*advice.Condition{refused}}
		if got := relayState(&authority.Node{Record: new(fleet.Record)}, news, 0).Looks; got != want {
			t.Errorf("with a fullness of %v it looks %s, want %s", fullness, got, want)
		}
	}
}

func TestARelayLooksBurnedOnlyIfItTakesItsAddressForBlocked(t *testing.T) {
	for tls, want := range map[advice.Verdict]string{advice.Unknown: LooksNoQUIC, advice.Blocked: LooksBurned} {
		c := &advice.Condition{Troubles: []advice.Finding{{Network: 1, Kinds: advice.Verdicts{advice.Blocked, tls}}}}
		c.Accounts[carrier.QUIC][advice.Unreachable], c.Networks[advice.Blocked] = 6, 1
		if got := relayState(&authority.Node{Record: new(fleet.Record)}, relayNews{conditions: []*advice.Condition{c}}, 0).Looks; got != want {
			t.Errorf("with tls %v it looks %s, want %s", tls, got, want)
		}
	}
}

func TestABurnedRelayThatNobodyEverReachedLooksBurned(t *testing.T) {
	for _, complaints := range []int{6, 0} { // the exits forget them, or restart
		c := &advice.Condition{Troubles: []advice.Finding{{Network: 1, Kinds: advice.Verdicts{advice.Blocked, advice.Unknown}}}}
		c.Accounts[carrier.QUIC][advice.Unreachable], c.Networks[advice.Blocked] = complaints, 1
		news := relayNews{seen: []*directory.RelaySeen{{Load: directory.Load{Stuck: "it has no spare"}}}, conditions: []*advice.Condition{c}}
		relay := relayState(&authority.Node{Record: new(fleet.Record)}, news, 0)
		if failing := (Survey{Relays: []RelayState{relay}}).Failing(); relay.Looks != LooksBurned || len(failing) != 1 {
			t.Errorf("with %d complaints it looks %s, and these are failing: %v", complaints, relay.Looks, failing)
		}
	}
}
