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

func (w *world) adviseThatOnlyUDPFails(addr netip.AddrPort) {
	rating := advice.Rating{Kinds: advice.Verdicts{carrier.QUIC: advice.Blocked}, Weight: advice.EvenWeight}
	w.Pilot.Advise(w.Clock(), advice.Advice{{At: advice.TagOf(addr), Rating: rating}}.Marshal())
	w.Drive()
}

func (w *world) untilJoinedOverTCP(addr netip.AddrPort) time.Duration {
	return w.until(15*second, "join through it over TCP", func() bool {
		return slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool {
			return l.Addr() == addr && l.Kind() == carrier.TLS && w.Pilot.Joined(l)
		})
	})
}
