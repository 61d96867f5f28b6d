package egress

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

func TestAnAccountLeavesPortsToADestination(t *testing.T) {
	const limit, hog, other = 8, 1, 2
	e, popular, elsewhere := New(loopback), listenTCP(t), listenTCP(t)
	e.tcpPorts = newTCPPorts(limit)
	var open []*fakeTunnel
	dial := func(account fleet.AccountID) *fakeTunnel {
		return (&fakeTunnel{t: t, dials: Dials{Account: account}}).connect(e, tcpAddr(popular))
	}
	admit := func(account fleet.AccountID, n int) {
		for range n {
			open = append(open, dial(account))
			accept(t, popular)
		}
		for _, f := range open {
			testkit.Eventually(t, "the connection", func() (ok bool) { f.between(func() { ok = f.tcp.sock != nil }); return ok })
		}
	}

	admit(hog, ownPorts+limit/2)
	if got := dial(hog).outcome(); got.reason != session.ReasonBusy {
		t.Errorf("beyond its share, an account's dial ended in %+v", got)
	}
	admit(other, ownPorts+1)
	open = append(open, (&fakeTunnel{t: t, dials: Dials{Account: hog}}).connect(e, tcpAddr(elsewhere)))
	accept(t, elsewhere)
	admit(hog, 0)

	for _, f := range open {
		f.cut()
	}
	if held, extra := len(e.tcpPorts.held), e.tcpPorts.extra.Used(); held != 0 || extra != 0 {
		t.Errorf("with all closed, %d destinations and %d extra ports are still counted", held, extra)
	}
}
