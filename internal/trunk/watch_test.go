package trunk

import (
	"testing"
	"time"
)

// live returns the watch of a trunk that has just been heard from.
func live() *watch {
	w := new(watch)
	w.established(0)
	w.step(false, true)
	return w
}

func TestDeathIsNoticedWithinASecondOfSending(t *testing.T) {
	w, pings := live(), 0
	var elapsed time.Duration
	for sent := true; w.up(); sent = false {
		if ping, _ := w.step(sent, false); ping {
			pings++
		}
		elapsed += tick
	}
	if elapsed > time.Second || pings < 8 {
		t.Errorf("dead after %v and %d pings, want at most 1s and at least 8", elapsed, pings)
	}
	if w.step(false, true); !w.up() {
		t.Error("an answer did not revive the trunk")
	}
}

func TestAbsentExitIsAskedEverySecondForEver(t *testing.T) {
	for _, w := range []*watch{{}, live()} {
		var gap time.Duration
		for range time.Hour / tick {
			if _, hello := w.step(true, false); hello {
				gap = 0
			}
			if gap += tick; gap >= time.Second {
				t.Fatalf("no Hello for %v in %+v", gap, w)
			}
		}
		if w.keyed {
			t.Error("keys were kept for an hour")
		}
	}
}

func TestIdleTrunkIsCheapAndStaysUp(t *testing.T) {
	w, pings, hellos := live(), 0, 0
	for answer, i := false, 0; i < int(time.Hour/tick); i++ {
		ping, hello := w.step(false, answer)
		if answer = ping || hello; ping {
			pings++
		}
		if hello {
			hellos++
			w.established(0)
		}
		if !w.up() || w.quiet > 10*currentSeconds/4 {
			t.Fatalf("at tick %d: %+v", i, w)
		}
	}
	if pings > 3600/5 || hellos != 5 {
		t.Errorf("%d pings and %d handshakes in an hour", pings, hellos)
	}
}
