package relay

import (
	"errors"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// movesInADay counts the attempts of a relay that is burned all day.
func movesInADay(served bool, outcome error) (n int) {
	p, start := newPace(48), time.Now()
	for now := start; now.Sub(start) < 24*time.Hour; now = now.Add(time.Second) {
		if p.allow(now, served) == nil {
			p.tried(now, outcome)
			n++
		}
	}
	return n
}

func TestPaceSavesAddresses(t *testing.T) {
	if n := movesInADay(false, nil); n != 4 {
		t.Errorf("a relay that nobody can reach anywhere moves %d times in a day", n)
	}
	if n := movesInADay(true, nil); n < 48 || n > 48+12 {
		t.Errorf("a relay that is burned wherever it goes moves %d times in a day", n)
	}
	if n := movesInADay(true, errors.New("no")); n < 24 || n > 36 {
		t.Errorf("a failing hook is run %d times in a day", n)
	}
}

func TestPaceOutlivesItsProcess(t *testing.T) {
	dir, old, now := t.TempDir(), newPace(1), time.Now()
	testkit.Check(t, old.allow(now, true))
	old.tried(now, nil)
	testkit.Check(t, old.save(dir))
	for _, start := range []time.Time{now.Add(time.Hour), now.AddDate(-1, 0, 0)} { // the clock may have been set back
		p := newPace(1)
		testkit.Check(t, p.load(start, dir))
		if p.allow(start.Add(time.Hour), true) == nil || p.allow(start.Add(24*time.Hour), true) != nil {
			t.Errorf("from %v it has %+v", start, p)
		}
	}
}

func TestAFailedHookCostsNoMoveAfterARestart(t *testing.T) {
	dir, old, now := t.TempDir(), newPace(4), time.Now()
	old.tried(now, errors.New("the hook failed"))
	testkit.Check(t, old.save(dir))
	p := newPace(4)
	testkit.Check(t, p.load(now, dir))
	if later := now.Add(time.Minute); p.allow(now, true) == nil || p.allow(later, true) != nil || old.allow(later, true) == nil {
		t.Errorf("it had %+v, and has %+v", old, p)
	}
}
