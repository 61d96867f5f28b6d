package bench

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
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
	testkit.KnownIssue(t, testkit.MissedGoal, "behind a strict check of TCP's numbers, a loss of 30% stalls streams on tls for over 5 s")
	dir := t.TempDir()
	trial := tryPhone(t, "tcp-only,tcp-check=strict", dir)
	if trial.Error != "" && !onlyProgress.MatchString(trial.Error) {
		t.Fatal(trial.Error)
	}
	stall := longestStall(t, filepath.Join(dir, trial.String(), testbed.HistoryFile))
	testkit.Ceiling(t, "the longest stall", stall, 5*time.Second, 25*time.Second) // a fetch gives up after 30 s
}

// onlyProgress matches the error of a trial that broke no other clause.
var onlyProgress = regexp.MustCompile(`^broken: P4.progress ([^)]|\)[^,])*\)?\s*$`)

// longestStall returns the longest that any application in a history waited for a byte.
func longestStall(t *testing.T, file string) (longest time.Duration) {
	t.Helper()
	records := testkit.Must(os.Open(file))
	defer records.Close()
	testkit.Check(t, history.Read(records, func(r history.Record) {
		if r.Stream != nil && r.Stream.Side == history.App {
			for _, stall := range r.Stream.Stalls {
				longest = max(longest, stall.Length())
			}
		}
	}))
	return longest
}
