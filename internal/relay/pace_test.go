package relay

import (
	"errors"
	"testing"
	"time"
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
