package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// Its first two dials repeat, and so may count twice. A fourth would leave no place for the one that is promised.
func TestAClientThatStartsInAnOutageIsOnlineSoonAfterIt(t *testing.T) {
	testkit.KnownIssue(t, `no end of a fetch`, "if a new client's first three dials go unanswered, its fourth waits 29 s")
	w := newWorld(t, "clean,loss=100%", 1)
	w.Run(12 * second)
	w.fault("set loss=0")
	w.mustFetch(1000, 10*second)
}

func TestThePromisedDialsAreMadeOnASlowDisk(t *testing.T) {
	testkit.KnownIssue(t, `recovery.(first|steady)`, "a dial waits until it is recorded, so a disk that takes over a second makes an outage's dials late")
	w := newWorld(t, "clean", 1)
	w.busy()
	w.SlowDisk = 2 * second
	w.fault("blackout for=100s")
	w.Run(2 * time.Minute)
}
