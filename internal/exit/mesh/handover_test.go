package mesh

import (
	"net"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/standby"
)

func TestASuccessorReplacesLinksOnlyWhenItStartsAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	old, peer := start(t, 1, 1), start(t, 1, 2)
	peer.meet(1, old.listener.Addr())
	before := peer.awaitPeers(t, 1)[0]

	config := old.cfg
	config.Self.Boot++
	successor := testkit.Must(Listen(config))
	t.Cleanup(successor.Close)
	successor.Prepare([]*fleet.Exit{{ID: 2, Addr: peer.listener.Addr().(*net.TCPAddr).AddrPort()}})
	old.Send(2, &standby.Message{Epoch: 1})
	if testkit.Receive(t, peer.got); peer.Peers()[0] != before {
		t.Fatalf("the link changed to %+v before the successor started", peer.Peers())
	}

	old.Yield()
	successor.Start()
	successor.Send(2, &standby.Message{Epoch: 2})
	for len(peer.got) == 0 {
		if len(peer.Peers()) != 1 {
			t.Fatal("the peer saw the exit as lost")
		}
	}
	if after := peer.Peers()[0]; after.Boot != config.Self.Boot || after.Link == before.Link {
		t.Errorf("the peer has %+v after %+v", after, before)
	}
}
