package loop

import (
	"testing"
	"time"
)

func TestAHiccupAddsLittleToTheLoad(t *testing.T) {
	const ms = time.Millisecond
	l := newLoop(Config{Workers: 4})
	now := Time(0)
	work := func(workers int, d, of time.Duration) {
		for end := now + of; now < end; now += d {
			for range workers {
				l.load.note(now, now+d)
			}
		}
	}
	work(1, ms, 1800*ms)
	work(4, 200*ms, 200*ms)
	work(1, ms, 100*ms)
	if got := l.Load(); got < 25 || got > 40 {
		t.Errorf("one worker of four, and a stall of all for 200 ms, made a load of %d%%", got)
	}
	work(3, ms, 2000*ms)
	if got := l.Load(); got < 74 || got > 76 {
		t.Errorf("three workers of four made a load of %d%%", got)
	}
}
