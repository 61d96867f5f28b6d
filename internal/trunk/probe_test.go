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
	addExit(t, r, p)
	p.narrow.Store(true)
	awaitTrunk(t, r, e, false)
	p.narrow.Store(false)
	awaitTrunk(t, r, e, true)
}

func TestATrunkThatPassesNoBurstIsFit(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r, p, e := startTapped(t)
	addExit(t, r, p)
	p.narrow.Store(true)
	awaitTrunk(t, r, e, false)
	p.policed.Store(true)
	p.narrow.Store(false)
	awaitTrunk(t, r, e, true)
}

func TestARelaysLastTrunkIsKeptHoweverPoor(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r, p, e := startTapped(t)
	other := addExit(t, r, p)
	p.narrow.Store(true)
	awaitTrunk(t, r, e, false)
	other.Close()
	awaitTrunk(t, r, e, true)
	for range 10 * (probeEvery + 2*trialRounds) {
		if use(r, e); e.Stats().Trunks == 0 {
			t.Fatal("the exit has given the trunk up again")
		}
		time.Sleep(tick)
	}
}

// addExit gives the relay of a tapped trunk a sound one besides.
func addExit(t *testing.T, r *testRelay, p *tap) *testExit {
	other := startExit(t, exitID+1)
	testkit.Check(t, r.SetExits([]Exit{exitAt(exitID, p.LocalAddr()), exitAt(exitID+1, other.Addr())}))
	return other
}

// use sends a packet on the trunk, and reports whether it was up.
func use(r *testRelay, e *testExit) bool {
	for len(e.packets) > 0 {
		<-e.packets
	}
	return r.send("up")
}

// awaitTrunk uses the trunk until both ends take it for up, or for down.
func awaitTrunk(t *testing.T, r *testRelay, e *testExit, up bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); use(r, e) != up || e.Isolated() == up; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("up: %v; isolated: %v", r.Up(exitID), e.Isolated())
		}
	}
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

func TestATrunkThatLosesMostIsLeftWithinFiveSeconds(t *testing.T) {
	testkit.KnownIssue(t, `it is given up after \d+ s|is unfit for only`, "streams stand for up to 20 s when an exit's trunks drop large packets, and a trunk that loses under 80% is kept")
	var trial trial
	trial.step(true)
	trial.hearEcho() // the fault begins just after this
	seconds := 0
	for !trial.unfit.Load() && seconds < 60 {
		seconds++
		trial.step(seconds%probeEvery == 0)
	}
	if seconds > 16 {
		t.Fatalf("a trunk that passes no probe is still in use after %d s", seconds-1)
	}
	if seconds > 4 { // the failover takes another second
		t.Errorf("if no probe passes, it is given up after %d s", seconds)
	}
	if s := unfitFor(0.3); s < 3400 {
		t.Errorf("one that loses 70%% is unfit for only %d s in an hour", s)
	}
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
