package pilot_test

import (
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
		rating := advice.Rating{Kinds: advice.Verdicts{carrier.QUIC: advice.Blocked}, Weight: advice.EvenWeight}
		w.Pilot.Advise(w.Clock(), advice.Advice{{At: advice.TagOf(addr), Rating: rating}}.Marshal())
		w.Drive()
		return w.until(15*second, "join through it over TCP", func() bool {
			return slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool {
				return l.Addr() == addr && l.Kind() == carrier.TLS && w.Pilot.Joined(l)
			})
		})
	})
}
