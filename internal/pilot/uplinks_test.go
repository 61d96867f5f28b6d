package pilot_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/dial"
)

func TestTwoUplinksWithOneAddressAreToldApart(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.Run(10 * second)
	leased := w.Pilot.Links()[0].Route().Source
	ways := []dial.Route{{Source: leased}, {Source: leased, Device: "mobile"}}
	routes := map[netip.Addr][]dial.Route{}
	for _, relay := range w.Pilot.Relays() {
		routes[relay] = ways
	}
	w.Pilot.SetRoutes(w.Clock(), routes, false)
	w.Pilot.Reroute(w.Pilot.Links()[3], ways[1])
	for range 2 {
		w.Pilot.SetRoutes(w.Clock(), routes, false)
	}
	var preferred []bool
	for _, l := range w.Pilot.Links() {
		preferred = append(preferred, w.Pilot.OnPreferredUplink(l))
	}
	if second := w.Pilot.Links()[3].Route(); second != ways[1] || !slices.Equal(preferred, []bool{true, true, true, false}) {
		t.Errorf("the last carrier leaves by %+v; on the preferred uplink: %v", second, preferred)
	}
}

func TestACarrierThatStandsByDoesNotBlameTheDefaultRoute(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.Run(10 * second)
	links := w.Pilot.Links()
	for i, l := range links {
		w.Pilot.Reroute(l, dial.Route{Source: l.Route().Source, Device: "mobile"})
		detail := w.Pilot.Status(w.Clock(), time.Time{}).Detail
		if isLast := i == len(links)-1; strings.Contains(detail, "leads nowhere") != isLast {
			t.Errorf("with %d of %d carriers on the second uplink: %s", i+1, len(links), detail)
		}
	}
}
