package pilot_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

// unknownKind is one that only a later release has.
const unknownKind carrier.Kind = 200

// elsewhere returns a second address for a relay.
func elsewhere(r fleet.Relay) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(r.ID), 1}), 443)
}

// offering gives every relay new endpoints, and restarts the client with a link that has them.
func (w *world) offering(endpoints func(fleet.Relay) fleet.Endpoints) {
	for _, r := range w.Invite.Relays {
		w.SetEndpoints(r.Addr, endpoints(r))
	}
	w.Run(70 * second)
	w.Restart()
	w.Events = nil
}

// expectDials fails the test for any dial that allowed does not accept.
func (w *world) expectDials(allowed func(kind string, addr netip.AddrPort) bool) {
	w.t.Helper()
	for _, e := range w.Events {
		if e.Name == report.Dial && !allowed(e.Kind, netip.MustParseAddrPort(e.Relay)) {
			w.t.Errorf("a %s dial to %s", e.Kind, e.Relay)
		}
	}
}

func (w *world) isOwn(addr netip.AddrPort) bool {
	return slices.ContainsFunc(w.Invite.Relays, func(r fleet.Relay) bool { return r.Addr == addr })
}

func TestEachKindIsDialledAtItsOwnAddress(t *testing.T) {
	w := newWorldOf(t, "clean,block-udp=true", 1, 4)
	w.offering(func(r fleet.Relay) fleet.Endpoints {
		return fleet.ListEndpoints(fleet.Endpoint{Kind: carrier.QUIC}, fleet.Endpoint{Kind: carrier.TLS, Addr: elsewhere(r)})
	})
	w.mustFetch(500_000, 60*second)
	w.expectDials(func(kind string, addr netip.AddrPort) bool { return w.isOwn(addr) == (kind == "quic") })
}

func TestEndpointsOfUnknownKindsAreNotDialled(t *testing.T) {
	w := newWorldOf(t, "clean", 1, 4)
	usable := w.Invite.Relays[3]
	w.offering(func(r fleet.Relay) fleet.Endpoints {
		unknown := fleet.Endpoint{Kind: unknownKind, Addr: elsewhere(r)}
		if r.ID == usable.ID {
			return fleet.ListEndpoints(unknown, fleet.Endpoint{Kind: carrier.TLS})
		}
		return fleet.ListEndpoints(unknown)
	})
	w.mustFetch(500_000, 60*second)
	w.expectDials(func(kind string, addr netip.AddrPort) bool { return kind == "tls" && addr == usable.Addr })
}

func TestAClientWhoseRelaysAllTurnToUnknownKindsDialsNothing(t *testing.T) {
	w := newWorldOf(t, "clean", 1, 4)
	w.open = `recovery\.steady` // which asks for dials, and there is nowhere to dial

	w.offering(func(fleet.Relay) fleet.Endpoints { return fleet.ListEndpoints(fleet.Endpoint{Kind: unknownKind}) })
	w.fetch(100)
	w.Run(400 * second)
	w.expect(report.Dial, 0)
}

// Package carrier's TestANewKindIsOneRow runs this with further rows in the table of kinds.
func TestAClientGetsThroughByAnyKindThatAloneIsLeft(t *testing.T) {
	for kind := range carrier.Kinds() {
		t.Run(kind.String(), func(t *testing.T) {
			w := newWorldOf(t, "clean", 1, 2)
			w.offering(func(r fleet.Relay) fleet.Endpoints {
				return fleet.ListEndpoints(fleet.Endpoint{Kind: carrier.QUIC}, fleet.Endpoint{Kind: carrier.TLS}, fleet.Endpoint{Kind: kind, Addr: elsewhere(r)})
			})
			for _, r := range w.Invite.Relays {
				w.fault(fmt.Sprint("burn relay=", r.Addr))
			}
			w.mustFetch(500_000, 120*second)
			if w.linksOf(kind) == 0 {
				t.Error("it has no carrier of that kind")
			}
		})
	}
}
