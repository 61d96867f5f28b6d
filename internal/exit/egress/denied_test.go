package egress

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/deny"
	"larchway.example/larchway/internal/session"
)

func TestARuleCoversANameAndWhatItResolvesTo(t *testing.T) {
	for _, host := range []string{"test", peerIP()} {
		f, tcp, denied, spared := talker(t, new(atomic.Pointer[netip.Addr])), listenTCP(t), listenUDP(t), listenUDP(t)
		setRule := func(text string) { f.egress.SetDenied(deny.NewList([]deny.Rule{testkit.Must(deny.Parse(text))})) }
		setRule(host)
		if got := connect(t, f.egress, dest.Addr{Name: "echo.test", Port: tcpAddr(tcp).Port}, 1<<20).outcome(); got.reason != session.ReasonForbidden {
			t.Errorf("%s, over TCP: %+v", host, got)
		}
		setRule(fmt.Sprint(host, ":", udpAddr(denied).Port()))
		f.Send(nameOf(denied), nil)
		f.Send(nameOf(spared), nil)
		hear(t, spared)
		testkit.Must(spared.WriteToUDPAddrPort(nil, udpAddr(denied))) // the flow's datagram would be ahead of this
		if from := hear(t, denied); from != udpAddr(spared) {
			t.Errorf("%s: a datagram came from %v", host, from)
		}
	}
}

func TestALookUpGivesOutNoAddressOfADeniedDomain(t *testing.T) {
	e := talker(t, new(atomic.Pointer[netip.Addr])).egress
	e.SetDenied(deny.NewList([]deny.Rule{testkit.Must(deny.Parse("test"))}))
	if found, err := e.find(t.Context(), "echo.test", new(Dials), 0); !found.Exists || found.IPv4 != nil {
		t.Errorf("%v, %v", found, err)
	}
}
