package uptime

import (
	"testing"
	"time"
)

func TestSinceIsALowerBound(t *testing.T) {
	if Now() == 0 {
		t.Skip("this system's uptime is not known")
	}
	if got := Since(Now() - time.Second); got < time.Second || got > time.Minute {
		t.Errorf("a second ago was %v ago", got)
	}
	// A reading from the future was taken before a reboot.
	if got := Since(Now() + time.Hour); got <= 0 || got > Now() {
		t.Errorf("%v since a reboot %v ago", got, Now())
	}
}

func TestClockTellsSleepFromAStep(t *testing.T) {
	if Now() == 0 {
		t.Skip("this system's uptime is not known")
	}
	c := NewClock()
	c.skew = time.Hour // as if the wall clock had just been set back
	if now, woke := c.Read(); woke || now > time.Minute {
		t.Errorf("after a step: %v, woke %v", now, woke)
	}
	c.skew, c.boot = -time.Hour, c.boot-time.Hour // and as if it and the uptime had both jumped
	if now, woke := c.Read(); !woke || now < time.Hour-time.Second {
		t.Errorf("after sleep: %v, woke %v", now, woke)
	}
	if _, woke := c.Read(); woke {
		t.Error("one sleep was reported twice")
	}
}
