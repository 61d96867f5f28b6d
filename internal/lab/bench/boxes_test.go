package bench

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
)

// Without the box the median fetch takes 0.3 s, and VLESS's takes 0.4 s with it.
func TestFetchesAreQuickBehindABoxThatReassembles(t *testing.T) {
	needPhones(t)
	testkit.KnownIssue(t, `the median fetch took`, "behind a box that reassembles TCP, a loss of 3% can make the median fetch on tls take over 0.6 s")
	trial := lossyPhone(t, "tcp-only,loss=3%,tcp-reassemble=true")
	switch fetches := trial.Load.Waits[load.Fetch]; {
	case fetches.Count == 0 || fetches.P50 > load.Wait(3*time.Second):
		t.Fatalf("the fetches are far worse than the known issue's: %+v", fetches)
	case fetches.P50 > load.Wait(600*time.Millisecond):
		t.Fatalf("the median fetch took %v", fetches.P50)
	}
}

func TestStreamsMoveAtHeavyLossBehindAStrictCheck(t *testing.T) {
	needPhones(t)
	testkit.KnownIssue(t, `^broken: P4.progress ([^)]|\)[^,])*\)?\s*$`, "behind a strict check of TCP's numbers, a loss of 30% stalls streams on tls for over 5 s")
	lossyPhone(t, "tcp-only,tcp-check=strict")
}
