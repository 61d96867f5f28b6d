package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

func (w *world) tellOfSkipping(states ...carrier.Skipping) {
	for i, state := range states {
		w.Pilot.HandleSkipping(w.Clock(), w.Pilot.Links()[i].ID(), state)
	}
	w.Drive()
}

func TestANetworkThatRefusesSkippingIsRememberedAcrossARestart(t *testing.T) {
	w := newWorld(t, "tcp-only,loss=0", 1).settle()
	if w.tellOfSkipping(carrier.SkipProven, carrier.SkipRefused); !w.Pilot.MaySkip(w.Clock()) {
		t.Error("one relay's refusal was blamed on a network that lets another skip")
	}
	w.tellOfSkipping(carrier.SkipRefused)
	w.Run(10 * second)
	w.Restart()
	w.mustFetch(100, time.Minute)
	if w.Pilot.MaySkip(w.Clock()) || !w.Pilot.MaySkip(w.Clock()+25*time.Hour) {
		t.Error("the refusal was not remembered for a day")
	}
}

func TestCarriersThatFailAfterAskingToSkipMakeTheNextOnesRefrain(t *testing.T) {
	for first, may := range map[carrier.Skipping]bool{carrier.SkipAsked: true, carrier.SkipTesting: false, carrier.SkipProven: true} {
		w := newWorld(t, "tcp-only,loss=0", 1).settle()
		w.tellOfSkipping(first, carrier.SkipTesting, carrier.SkipTesting)
		w.fault("reset")
		w.mustFetch(100, 2*time.Minute)
		if w.Pilot.MaySkip(w.Clock()) != may {
			t.Errorf("with the first in state %d, a new carrier may ask: %t", first, !may)
		}
		if w.Run(11 * time.Minute); !w.Pilot.MaySkip(w.Clock()) {
			t.Error("the suspicion lasts")
		}
	}
}

func TestASessionSparesItsKernelsWindowOnANetworkThatRefusesSkipping(t *testing.T) {
	w := newWorld(t, "tcp-only,loss=0", 1).settle()
	if w.mustFetch(100, time.Minute); w.Pilot.Proxied() {
		t.Error("it did so before any refusal")
	}
	w.tellOfSkipping(carrier.SkipRefused)
	if w.mustFetch(100, time.Minute); !w.Pilot.Proxied() {
		t.Error("it did not after one")
	}
}

// cutSkippers has every carrier outlive a skipped hole, and resets them all after a while.
func (w *world) cutSkippers(after time.Duration) {
	for _, l := range w.Pilot.Links() {
		w.Pilot.HandleSkipping(w.Clock(), l.ID(), carrier.SkipProven)
	}
	w.Run(after)
	w.fault("reset")
	w.mustFetch(100, 2*time.Minute)
}

func TestCarriersThatKeepFailingSoonAfterTheirFirstHolesEndTheAsking(t *testing.T) {
	for after, may := range map[time.Duration]bool{2 * second: false, 70 * second: true} {
		w := newWorld(t, "tcp-only,loss=0", 1).settle()
		if w.cutSkippers(after); !w.Pilot.MaySkip(w.Clock()) {
			t.Error("one outage ended the asking")
		}
		if w.cutSkippers(after); w.Pilot.MaySkip(w.Clock()) != may {
			t.Errorf("when carriers fail after %v, they may ask: %t", after, !may)
		}
	}
}
