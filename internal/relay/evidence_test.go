package relay

import (
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
)

func TestExitsLearnWhatTheRelayWitnessed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	r, voting, other := n.start(t), n.exits[0], n.exits[1]
	c, home := testkit.Must(dial(t, r, carrier.QUIC)), advice.NetworkOf(netip.MustParseAddr("127.0.0.1"))

	c.send(carrier.Data, voting.id, []byte{byte(join.TypeHello) << 6, 0})
	route := <-voting.routes
	if label := advice.Network(<-voting.labels); label != home {
		t.Errorf("a Hello is labelled %v", label)
	}
	for _, outcome := range []advice.Outcome{advice.Joined, advice.Worked} {
		voting.listener().Notify(route, advice.Vote{Outcome: outcome, Network: home}.Marshal())
	}
	for range 10 {
		c.send(carrier.Ping, 0, make([]byte, 1000))
		c.expect(t, carrier.Pong)
	}
	want := []advice.Finding{{Network: home, Kinds: advice.Verdicts{carrier.QUIC: advice.Works}}}
	testkit.Eventually(t, "the other exit hears", func() bool { return slices.Equal((<-other.bulletins).Page, want) })
}
