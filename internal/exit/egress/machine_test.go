package egress

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/lease"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func TestAnAddressThatTheOperatorGaveAMachineIsRefusedAtEveryExit(t *testing.T) {
	outside := netip.MustParseAddr("11.22.33.9")
	e, other := New(Config{Machine: []netip.Addr{outside}}), New(Config{})
	other.SetMachines(e.Machine())
	if to := netip.AddrPortFrom(outside, 443); e.Permits(to) || other.Permits(to) {
		t.Errorf("permitted at its own exit: %v; at another: %v", e.Permits(to), other.Permits(to))
	}
}

func TestExitsOnOneMachineDivideThePortsOfItsCommonAddress(t *testing.T) {
	addrs := [2]netip.Addr{netip.MustParseAddr("2a0f:1::1"), netip.MustParseAddr("2a0f:1::2")}
	user := map[uint16]int{}
	for i, addr := range addrs {
		e := narrow(200, "")
		e.own.Store(&ownAddrs{addrs: addrs[:]})
		if !e.OnThisMachine(addr, nil) || e.OnThisMachine(addr.Next().Next(), nil) {
			t.Fatal("the exit is wrong about who is on its machine")
		}
		e.ports.bind = func(local netip.AddrPort) (*udpSocket, error) { return &udpSocket{local: local}, nil }
		e.ShareMachine(uint16(1+i), uint16(2-i), addrs[1-i])
		start(t, e, new(keeper))
		for n := range 60 {
			var p *port
			testkit.Eventually(t, "a port", func() bool {
				p, _ = e.ports.open(time.Now(), User{Account: 1}, netip.IPv4Unspecified(), somePeer(uint16(2000+n)))
				return p != nil
			})
			e.ports.quota.Release(1, 1)
			if earlier, used := user[p.local.Port()]; used && earlier != i {
				t.Fatalf("both exits sent from port %d", p.local.Port())
			}
			user[p.local.Port()] = i
		}
	}
}

func TestAFlowHearsOnlyTheAnswersToItsOwnQuestions(t *testing.T) {
	resolver := netip.AddrPortFrom(lease.For(t).Own().Addr(), resolverPort)
	f, _ := steppedFlow(t, start(t, New(loopback), new(keeper)))
	query := testkit.Must(dnsstub.Query("own.test", dnsmessage.TypeA))
	f.mappingFor(time.Second, resolver, dest.FromAddrPort(resolver)).close() // so nothing is sent
	f.Send(time.Second, dest.FromAddrPort(resolver), query)
	answer := func(name string, idChange byte) string {
		p := testkit.Must(dnsstub.Query(name, dnsmessage.TypeA))
		p[0], p[1], p[2] = query[0], query[1]+idChange, 0x80
		return string(p)
	}
	for p, want := range map[string]bool{
		answer("own.test", 0): false, answer("OWN.test", 0): false, "\xff\xff\xff another protocol on this port": false,
		answer("own.test", 1): true, answer("private.test", 0): true,
	} {
		if got := f.mappings[0].answersAnother(resolver, []byte(p)); got != want {
			t.Errorf("%q is dropped: %v", p, got)
		}
	}
}

func TestAnExitThatListensOnEveryAddressSendsFromItsOwn(t *testing.T) {
	cfg, server := loopback, listenUDP(t)
	cfg.Source, cfg.Public = netip.IPv4Unspecified(), loopback.Source
	e := New(cfg)
	f, _ := steppedFlow(t, start(t, e, new(keeper)))
	f.Send(time.Second, dest.FromAddrPort(udpAddr(server)), nil)
	if _, from := nextDatagram(t, server); from.Addr() != cfg.Public {
		t.Errorf("sent from %v, want %v", from, cfg.Public)
	}
}

func TestOneAccountGetsThirtyNewFlowsASecondToOneServer(t *testing.T) {
	expectThirtyFlowsASecond(t, New(Config{Descriptors: 1 << 20}))
}

func TestOneAccountGetsThirtyNewFlowsASecondWhereThreeExitsShareAnAddress(t *testing.T) {
	testkit.KnownIssue(t, `flow \d+ got no port`, "an exit with few ports advances none to an account")
	e := New(Config{Descriptors: 1 << 20})
	e.ShareAddress(1, 2)
	e.ShareAddress(1, 3)
	expectThirtyFlowsASecond(t, e)
}

func expectThirtyFlowsASecond(t *testing.T, e *Egress) {
	const fewest = 4000 // an exit that shares its address with two others gives about 4,700
	e.ports.bind = func(local netip.AddrPort) (*udpSocket, error) { return &udpSocket{local: local}, nil }
	start(t, e, new(keeper))
	for n := range 30 * 195 {
		var p *port
		testkit.Eventually(t, "a record of ports", func() bool {
			var g grant
			p, g = e.ports.open(e.ports.began.Add(time.Duration(n)*time.Second/30), User{Account: 1}, netip.IPv4Unspecified(), somePeer(2000))
			return g != delayed
		})
		if p == nil && n < fewest {
			t.Fatalf("the account got only %d flows", n)
		}
		if p == nil {
			t.Fatalf("flow %d got no port", n)
		}
		e.ports.quota.Release(1, 1)
	}
}
