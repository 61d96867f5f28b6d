package trunk

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestATrunkThatDropsLongDatagramsIsDown(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r, p, e := startTapped(t)
	await := func(up bool) {
		t.Helper()
		for end := time.Now().Add(time.Minute); r.send("up") != up || e.Isolated() == up; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("up: %v; isolated: %v", r.Up(exitID), e.Isolated())
			}
			for len(e.packets) > 0 {
				<-e.packets
			}
		}
	}
	p.narrow.Store(true)
	await(false)
	p.narrow.Store(false)
	await(true)
}

// unfitFor returns for how many of an hour's seconds a trunk is unfit, if it brings back that share of its probes.
func unfitFor(share float64) (seconds int) {
	var t trial
	random := rand.New(rand.NewPCG(1, 2))
	for second := range 3600 {
		for range t.step(second%probeEvery == 0) {
			if random.Float64() < share {
				t.hearEcho()
			}
		}
		if t.unfit.Load() {
			seconds++
		}
	}
	return seconds
}

func TestOnlyATrunkThatLosesNearlyAllIsUnfit(t *testing.T) {
	if s := unfitFor(0.1); s < 3400 {
		t.Errorf("one that loses 90%% is unfit for only %d s in an hour", s)
	}
	for _, share := range []float64{1, 0.9, 0.7 * 0.7} {
		if s := unfitFor(share); s > 0 {
			t.Errorf("one that brings back %.0f%% is unfit for %d s in an hour", 100*share, s)
		}
	}
}
