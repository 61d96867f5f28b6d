package routes

import (
	"bytes"
	"log"
	"net"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
)

const anHour = " valid_lft 3600 preferred_lft 3600"

// awaitMend returns once a mend has begun and ended. The first notice may be an old one, and each comes before its mend.
func awaitMend(t *testing.T, g *Guard) {
	for range 3 {
		g.signal()
		testkit.Receive(t, g.Checked())
	}
}

func TestANamedLANIsCarriedAndReachedThroughAShortBreak(t *testing.T) {
	if !isolate(t) {
		return
	}
	c := listenIn(t, leadOut(t, attachBoth(t, "home", 1, true)), ":0")
	_, client := serve(t, "home")
	sendUntilHeard(t, c, "192.0.2.1", int(ft.ServeUDP(t, ft.EchoUDP)), c)
	for _, args := range []string{"link set home down", "link set home up", "addr add 2001:db8:1::1/64 dev home nodad" + anHour} {
		ip(t, args)
		awaitMend(t, client.(crasher).guard)
	}
	awaitRoute(t, "2001:db8:1::2", "home")
}

// Through the tunnel, they would come back by the uplink in the clear.
func TestPacketsForAnUnnamedLANsPublicSubnetGoNowhere(t *testing.T) {
	if !isolate(t) {
		return
	}
	leadOut(t, attachBoth(t, "home", 1, true))
	serve(t)
	for _, from := range []string{":0", "[2001:db8:1::1]:53"} {
		if _, err := listenIn(t, nil, from).WriteTo([]byte("x"), &net.UDPAddr{IP: net.ParseIP("2001:db8:1::2"), Port: 5004}); err == nil {
			t.Errorf("a datagram from %s left", from)
		}
	}
}

func TestTheOwnerIsToldOnceOfAnUnnamedLAN(t *testing.T) {
	if !isolate(t) {
		return
	}
	homeNetwork(t)
	var logged bytes.Buffer
	_, guard, err := Capture(device.MTU, log.New(&logged, "", 0))
	testkit.Check(t, err)
	awaitMend(t, guard)
	testkit.Check(t, guard.Close())
	if strings.Count(logged.String(), "--lan") != 1 || !strings.Contains(logged.String(), "--lan br0") {
		t.Errorf("the log has %q", &logged)
	}
}

func TestANewGuestIsKnownBeforeTheNextMend(t *testing.T) {
	if !isolate(t) {
		return
	}
	guard := new(Guard) // which never mends
	guard.latest.Store(new(testkit.Must(interfaces())))
	guard.announced.Add(1)
	if guard.HasGuests() {
		t.Error("it has guests with no link for them")
	}
	attach(t, "box", 1)
	if !guard.HasGuests() {
		t.Error("it has no guests")
	}
}

// A stand-in that was given before the hotspot started could be guessed after.
func TestANamedLANCountsBeforeItIsUp(t *testing.T) {
	for want, lans := range map[bool]LANs{false: nil, true: {"hotspot"}} {
		guard := &Guard{lans: lans}
		guard.latest.Store(new(plan(lans, *newRouter())))
		if guard.HasGuests() != want {
			t.Errorf("with the LANs %v, it has guests: %t", lans, !want)
		}
	}
}
