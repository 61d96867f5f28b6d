package pilot_test

import (
	"reflect"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// The takeover that these can cause takes a race which the simulator's TCP does not lose, so this counts the evidence itself.
func TestPongsThatTCPHeldThroughAnOutageAccuseNoExit(t *testing.T) {
	seeds(t, "clean,block-udp=true", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.fault("blackout dir=down for=50s")
		w.Run(49 * second)
		before, up := w.evidence(), w.count(report.CarrierUp)
		w.until(time.Minute, "a carrier", func() bool { return w.count(report.CarrierUp) > up })
		if w.Run(second / 20); w.evidence() > before {
			t.Errorf("%d pongs count against the exit before a round trip has passed", w.evidence()-before)
		}
		return w.goesOn(f)
	})
}

func TestPongsThatTCPDeliversTogetherCountAsOne(t *testing.T) {
	w := newWorld(t, "clean,block-udp=true", 1)
	w.busy()
	w.primary().Pause(10 * second)
	w.Run(second / 4)
	w.fault("hold dir=up for=1500ms")
	for range 3000 {
		before := w.evidence()
		if w.Run(time.Millisecond); w.evidence()-before > int64(len(w.Pilot.Links())) {
			t.Fatalf("%d pongs count against the exit at once", w.evidence()-before)
		}
	}
}

// evidence returns how many pongs the client has counted against silent exits.
func (w *world) evidence() int64 {
	return reflect.ValueOf(w.Pilot).Elem().FieldByName("sessions").Elem().FieldByName("answers").FieldByName("pongs").Int()
}
