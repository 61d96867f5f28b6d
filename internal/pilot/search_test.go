package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/sim"
)

func TestEveryExitIsAskedInTheEnd(t *testing.T) {
	for seed := range uint64(4) {
		stage, err := sim.NewStageOf("clean", seed, 12, 30, nil)
		if err != nil {
			t.Fatal(err)
		}
		w := &world{Stage: stage, t: t}
		for _, x := range w.Exits[:29] {
			x.Kill()
		}
		w.mustFetch(1000, time.Minute)
		for _, err := range w.Judge() {
			t.Error(err)
		}
	}
}

func TestAClientThatStopsAtOnceStillSendsWhatWasClosed(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.fetch(1000)
	w.Pilot.Stop(w.Clock())
	w.Drive()
	w.finish(f, 2*second)
	w.until(second, "stop", w.Pilot.Done)
}
