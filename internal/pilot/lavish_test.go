package pilot_test

import (
	"testing"

	"larchway.example/larchway/client/report"
)

func TestOnlyARescueWhereNothingFreezesSendsMoreCopies(t *testing.T) {
	for profile, want := range map[string]bool{"lossy": true, "hostile,burn-every=0": false} {
		w := newWorld(t, profile, 1)
		w.fetch(endless)
		w.Run(150 * second)
		if w.LastDial.Lavish {
			t.Errorf("%s: a spare's dial was lavish", profile)
		}
		dials := w.count(report.Dial)
		for _, l := range w.Pilot.Links() {
			w.fault("burn relay=" + l.Addr().String())
		}
		w.until(40*second, "rescue", func() bool { return w.count(report.Dial) > dials })
		if got := w.LastDial; got.Lavish != want || !got.Patient || !got.Lossy {
			t.Errorf("%s: the rescue was %+v", profile, got)
		}
	}
}
