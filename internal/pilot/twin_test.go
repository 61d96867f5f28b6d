package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/pilot"
)

// loneTLS returns a world with one relay and no UDP, in which a download has just lost its carrier.
func loneTLS(t *testing.T, fault string) *world {
	w := newWorldOf(t, "clean,block-udp=true", 1, 1)
	w.busy()
	w.fault(fault)
	dials := w.count(report.Dial)
	w.until(4*second, "dial", func() bool { return w.count(report.Dial) > dials })
	return w
}

func TestTheOnlyRelaysSilentTLSCarrierIsKeptBesideItsSuccessorsDial(t *testing.T) {
	w := loneTLS(t, "blackout for=3500ms")
	w.Stalls = w.Pilot.Links()[len(w.Pilot.Links())-1].ID()
	w.mustFetch(1000, 4*second)
	if w.expect(report.CarrierClosed, 0); len(w.Pilot.Links()) != 1 {
		t.Error("the dial went on")
	}
}

func TestTheOnlyRelaysFrozenTLSCarrierIsClosedOnceItsSuccessorIsUp(t *testing.T) {
	w := loneTLS(t, "freeze flow=busiest")
	w.mustFetch(1000, 1500*time.Millisecond)
	if w.expect(report.CarrierClosed, 1); len(w.Pilot.Links()) != 1 {
		t.Error("the relay has two carriers")
	}
}

func TestRelaysWithFrozenTLSCarriersAreDialledOnceAnotherHasFailed(t *testing.T) {
	for _, relays := range []int{2, 4} {
		for blocked := range relays {
			t.Run(fmt.Sprint(blocked, " of ", relays), func(t *testing.T) {
				t.Parallel()
				w := newWorldOf(t, "clean,block-udp=true", 1, relays)
				w.busy()
				w.fault(fmt.Sprint("burn relay=", w.Invite.Relays[blocked].Addr))
				w.fault("freeze")
				w.mustFetch(1000, 15*second)
			})
		}
	}
}

func TestRelaysWithFrozenTLSCarriersAreDialledSoonWhereOthersAreBlocked(t *testing.T) {
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		w.Run(10 * second)
		links := w.Pilot.Links()
		for _, r := range w.Invite.Relays {
			if !slices.ContainsFunc(links, func(l *pilot.Link) bool { return l.Addr() == r.Addr }) {
				w.fault(fmt.Sprint("burn relay=", r.Addr))
			}
		}
		w.Run(100 * second)
		w.fault("freeze")
		return w.mustFetch(1000, 45*second)
	})
}
