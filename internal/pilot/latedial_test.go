package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// Its first two dials repeat, and so may count twice. A fourth would leave no place for the one that is promised.
func TestAClientThatStartsInAnOutageIsOnlineSoonAfterIt(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "if a new client's first three dials go unanswered, its fourth waits 29 s")
	w := newWorld(t, "clean,loss=100%", 1)
	w.Run(12 * second)
	w.fault("set loss=0")
	w.fetchLate(10*second, 25*second)
}

func TestThePromisedDialsAreMadeOnASlowDisk(t *testing.T) {
	testkit.KnownIssue(t, `recovery.(first|steady)`, "a dial waits until it is recorded, so a disk that takes over a second makes an outage's dials late")
	w := newWorld(t, "clean", 1)
	w.busy()
	w.SlowDisk = 2 * second
	w.fault("blackout for=100s")
	began := w.Now
	w.Run(2 * time.Minute)
	last, ceiling := began, 5*second // for the first, of which 2 s go to noticing the outage
	ended := began + 100*second
	for _, at := range w.Dials {
		if at > began && last < ended {
			if at-last > ceiling {
				t.Errorf("no dial was made from %v to %v", last, at)
			}
			last, ceiling = at, 32*second
		}
	}
	if ended-last > ceiling {
		t.Errorf("no dial was made after %v", last)
	}
	w.mustFetch(1000, second)
}
