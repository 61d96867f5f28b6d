package egress

import (
	"io"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

func TestAnAccountLeavesPortsToADestination(t *testing.T) {
	const limit, hog, other = 4*ownPorts + 8, 1, 2
	e, popular, elsewhere := New(loopback), listenTCP(t), listenTCP(t)
	e.tcpPorts.quick = ownPorts + limit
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
			f.awaitConnection()
		}
	}

	admit(hog, ownPorts+limit*3/4)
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

func TestManyAccountsLeavePortsToADestination(t *testing.T) {
	const ports, hogs = 28_232, 1000
	p, site, taken := newTCPPorts(ports), somePeer(443), 0
	for range 2 * ownPorts {
		for account := range fleet.AccountID(hogs) {
			if p.take(portClaim{member{Holder: account}, site}) {
				taken++
			}
		}
	}
	for i := range 6 { // a browser's
		if taken >= ports || !p.take(portClaim{member{Holder: hogs}, site}) {
			t.Fatalf("with %d ports taken, another account got %d", taken, i)
		}
	}
}

func TestPortsInTimeWaitCountAgainstTheirAccount(t *testing.T) {
	e, site := New(loopback), listenTCP(t)
	e.tcpPorts, e.reusesTimeWait = newTCPPorts(16), func(netip.Addr) bool { return false }
	go func() {
		for c, err := site.Accept(); err == nil; c, err = site.Accept() {
			_, _ = io.Copy(io.Discard, c)
			c.Close()
		}
	}()
	visit := func(account fleet.AccountID) outcome {
		f := (&fakeTunnel{t: t, room: 1, dials: Dials{Account: account}}).connect(e, tcpAddr(site))
		f.send(nil, true)
		return f.outcome()
	}
	visits := 0
	for visits < 16 && visit(1).clean {
		visits++
	}
	if visits != 7 || !visit(2).clean {
		t.Errorf("one account left %d of 16 ports waiting, or shut another out", visits)
	}
	if stopClock(e)(timeWait); !visit(1).clean {
		t.Error("the ports did not come back")
	}
}

func TestAnAccountLacksPortsOnlyWhereTheyAreScarce(t *testing.T) {
	const ports = 28_232
	p := newTCPPorts(ports)
	takeAll := func(account fleet.AccountID, site uint16) (n int) {
		for p.take(portClaim{member{Holder: account}, somePeer(site)}) {
			n++
		}
		return n
	}
	first, elsewhere, second := takeAll(1, 443), takeAll(1, 444), takeAll(2, 443)
	if first < 10_500 || elsewhere != first {
		t.Errorf("an account got %d connections to one site, and then %d to another", first, elsewhere)
	}
	if second < 2000 || first+second > ports/2 {
		t.Errorf("beside those %d, another account got %d, and the search for a port is slow from %d", first, second, ports/2)
	}
}
