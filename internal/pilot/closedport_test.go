package pilot_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/pilot/ways"
)

func TestAClientThatFailedOverUDPTriesTCPBeforeTheRelayMoves(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.Run(3 * time.Minute)
		addr := w.Invite.Relays[slices.IndexFunc(w.Invite.Relays, func(r fleet.Relay) bool {
			return !slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool { return l.Addr() == r.Addr })
		})].Addr
		w.Pilot.Record().Note(w.Clock(), ways.Way{Addr: addr, Kind: carrier.QUIC}, dial.Unreachable)
		w.adviseThatOnlyUDPFails(addr)
		return w.untilJoinedOverTCP(addr)
	})
}

func TestAClientWithOneOtherRelayTriesTCPToo(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorldOf(t, "clean", seed, 2)
		w.busy()
		addr := w.Pilot.Links()[0].Addr()
		w.fault("freeze proto=udp relay=" + addr.String())
		w.until(15*second, "blame", func() bool { return w.Pilot.Record().Has(dial.Unreachable) })
		w.adviseThatOnlyUDPFails(addr)
		w.untilJoinedOverTCP(addr)
	}
}

// A new client is the slowest to try TCP. Its start has spent its dials, and it first tries UDP again if the relay is new too.
func TestANewClientTriesTCPWithinTheRelaysTrial(t *testing.T) {
	const handshake = 5 * second
	for _, profile := range []string{"clean", "lossy"} {
		complained := 0
		for seed := range uint64(20) {
			w := newWorldOf(t, profile, seed, 5)
			addr := w.Invite.Relays[seed%5].Addr
			w.fault("burn relay=" + addr.String()) // the same as a closed port, until TCP is tried
			w.fetch(endless)
			if !w.RunUntil(30*second, func() bool { return w.blamesUDP(addr) }) {
				continue // its start did not lead it there
			}
			complained++
			w.rate(addr, advice.Rating{Kinds: onlyUDPFails, Weight: advice.EvenWeight, Back: seed%2 == 0})
			w.until(advice.PortTrial-handshake, "dial over TCP", func() bool { return w.overTCP(addr) != nil })
		}
		if complained < 5 {
			t.Errorf("only %d clients on %s met the closed port", complained, profile)
		}
	}
}

func (w *world) overTCP(addr netip.AddrPort) *pilot.Link {
	for _, l := range w.Pilot.Links() {
		if l.Addr() == addr && l.Kind() == carrier.TLS {
			return l
		}
	}
	return nil
}

func (w *world) blamesUDP(addr netip.AddrPort) bool {
	return slices.ContainsFunc(w.Pilot.Record().Entries(), func(e ways.Entry) bool {
		return e.Addr == addr && e.Kind == carrier.QUIC && e.Outcome == dial.Unreachable
	})
}

var onlyUDPFails = advice.Verdicts{carrier.QUIC: advice.Blocked}

func (w *world) adviseThatOnlyUDPFails(addr netip.AddrPort) {
	w.rate(addr, advice.Rating{Kinds: onlyUDPFails, Weight: advice.EvenWeight})
}

func (w *world) rate(addr netip.AddrPort, rating advice.Rating) {
	w.Pilot.Advise(w.Clock(), advice.Advice{{At: advice.TagOf(addr), Rating: rating}}.Marshal())
	w.Drive()
}

func (w *world) untilJoinedOverTCP(addr netip.AddrPort) time.Duration {
	return w.until(15*second, "join through it over TCP", func() bool {
		l := w.overTCP(addr)
		return l != nil && w.Pilot.Joined(l)
	})
}
